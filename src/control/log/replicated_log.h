#pragma once

// Keeps the state in step with the DurableLog, as a standby that tails it or as the leader that
// appends to it.
//
// - The state holds durable records only, so a deposed leader continues as a standby at once.
// - One log operation is in flight. An append of unknown outcome is resolved by reading it back.
// - A takeover appends at the head that it has applied, so a leader knows the whole log.
// - A controller never leads on a log that lacks a position that it or a server has seen.
// - A controller never leads on a cluster version that it does not support. It raises a lower one,
//   which cannot be undone, only once most of the servers run its release.
// - A log that may lack committed records continues only as a restore of its own state.

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "control/controller_options.h"
#include "control/log/durable_log.h"
#include "control/log/position_file.h"
#include "control/log/record_queue.h"
#include "control/log/takeover_policy.h"
#include "control/state/snapshot.h"

namespace buddy {

class ReplicatedLog {
 public:
  struct Handlers {
    std::function<void()> on_leadership_changed;
    // After each record. Null after the whole state was replaced, which only a standby does.
    std::function<void(const StateChanges*)> on_state_changed;
    std::function<uint32_t()> get_reachable_disk_count;
    std::function<bool()> is_leader_needed;
    std::function<bool()> has_silent_zone;
    std::function<bool()> has_unanswered_report;
    // To the standbys, which call record_leader_heartbeat.
    std::function<void()> send_heartbeat;
  };

  ReplicatedLog(Runtime& runtime, const ControllerOptions& options, std::unique_ptr<DurableLog> log,
                std::unique_ptr<File> position_file, Handlers handlers);

  const ClusterState& get_state() const { return machine_.get_state(); }
  const ControllerOptions& get_options() const { return options_; }
  bool is_leader() const { return is_leader_; }
  // Whether an append that began within kLeadershipTimeout has succeeded.
  bool is_leadership_confirmed() const;
  // Whether every append of this leader's last kStallBound has exceeded kSlowLogLatency.
  bool is_slow() const;
  // Whether the log lacks a position that was seen, so that this controller refuses to lead.
  bool is_rolled_back() const { return is_rolled_back_; }
  // Why this controller does not follow the log, or "".
  std::string describe_read_failure() const;
  // Its term is 0 until the position file or the log has been read.
  const proto::LogPosition& get_seen_position() const { return position_file_.get_position(); }
  uint64_t get_highest_seen_term() const { return get_seen_position().term(); }
  // Also includes the terms of record_followed_term.
  uint64_t get_highest_known_term() const {
    return std::max({get_state().term, get_highest_seen_term(), highest_followed_term_});
  }
  uint64_t get_append_count() const { return append_count_; }
  HeartbeatSummary summarize_heartbeats() const;

  // See HeartbeatMonitor's `on_outage`.
  void set_outage(bool is_likely) { log_->set_urgent(is_likely); }
  void record_leader_heartbeat(uint64_t term);
  // Whether this standby has missed the leader's last heartbeat.
  bool is_leader_heartbeat_late() const {
    return !is_leader_ && takeover_policy_.is_heartbeat_late(runtime_.get_time());
  }
  // A server has followed a leader of `term`, and ignores those of lower terms. So it never
  // registers with a leader on a rolled-back log, and this is the only evidence of the rollback.
  void record_followed_term(DiskId disk, uint64_t term);
  // The same for a client. That proves no rollback, but a restore continues above `term`.
  void record_client_term(uint64_t term);

  // For the leader.
  RecordQueue& get_queue() { return queue_; }
  // Takes note of a position that a server has seen. If the log lacks it, returns false and steps
  // down after this loop iteration.
  bool check_position(const proto::LogPosition& position);
  // Steps down after this loop iteration. If the cluster still has no disk then, the next takeover
  // discards it, so that a backup can be restored.
  void discard_empty_cluster();
  // Calls back with a snapshot of a recent state, unless the term ends first.
  void take_snapshot(std::function<void(const std::string&)> callback);

 private:
  struct Append {
    RecordQueue::QueuedRecord queued;
    LogHead expected;
    std::string bytes;
    MonotonicTime start_time;
  };

  void handle_timer();
  // Wraps a log callback so that it is dropped if this controller has stepped down since.
  template <typename Value>
  DurableLog::Callback<Value> bind_callback(std::function<void(Result<Value>)> callback);

  void read_records();
  void handle_page(const LogPage& page, MonotonicTime start_time);
  void read_snapshot();
  void replace_state(StateMachine machine);
  Result<> apply_record(const proto::LogRecord& record);
  bool should_take_over(MonotonicTime read_start_time);
  bool awaits_upgraded_servers() const;
  bool is_log_of_other_cell() const;
  bool contains_seen_position() const;
  // Whether the lost history has used the terms in which an unconfirmed restore continues.
  bool is_restored_term_too_low() const;
  void take_over(bool is_truncated);
  void schedule_step_down(std::string_view reason);

  void send_heartbeat();
  // Appends the queued records at once, and otherwise an empty one when that is due.
  void append_if_due();
  void begin_append(RecordQueue::QueuedRecord queued, uint64_t term, bool is_truncated = false);
  void send_append();
  void read_back_append();
  void finish_append();
  void step_down(std::string_view reason);
  void write_snapshot_slice();

  Runtime& runtime_;
  const ControllerOptions& options_;
  std::unique_ptr<DurableLog> log_;
  Handlers handlers_;
  StateMachine machine_{runtime_.get_versions().max};
  RecordQueue queue_;
  TakeoverPolicy takeover_policy_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> heartbeat_timer_;
  std::unique_ptr<Timer> step_down_timer_;
  std::unique_ptr<Timer> snapshot_timer_;
  PositionFile position_file_;

  bool is_leader_ = false;
  // The last term that this process led, and the nonces of its takeover attempts since then.
  uint64_t last_led_term_ = 0;
  std::vector<uint64_t> takeover_nonces_;
  // Another process with this controller's name began the current term, after `last_led_term_`.
  bool is_leader_duplicate_ = false;
  bool is_rolled_back_ = false;
  bool should_discard_cluster_ = false;
  // The last read was slow, and reached the head. A takeover then replaces the next read, because
  // its append fails if that read would find a record.
  bool may_skip_read_ = false;
  uint64_t highest_followed_term_ = 0;
  // The same for the disks of this cluster only, now and when the last read began.
  uint64_t cluster_followed_term_ = 0;
  uint64_t min_read_term_ = 0;
  // Of the first in a series of failed reads.
  std::optional<MonotonicTime> read_failure_time_;
  std::string read_error_;
  // Why the log's cluster version is too high, until a read reaches the head.
  std::string version_error_;
  // The cluster's disks that were heard while its version was too low.
  std::set<DiskId> upgraded_disks_;
  std::string_view step_down_reason_;
  uint64_t step_down_count_ = 0;
  uint32_t leader_disk_count_ = 0;
  std::optional<Append> append_;
  uint64_t append_count_ = 0;
  // When the last successful append began and ended.
  MonotonicTime confirmation_time_{};
  MonotonicTime success_time_{};
  // When the takeover, or the last append within kSlowLogLatency, ended.
  MonotonicTime timely_success_time_{};
  // Runtime::get_busy_time at the log's last answer.
  Duration answer_busy_time_{};

  std::optional<SnapshotWriter> snapshot_writer_;
  std::vector<std::function<void(const std::string&)>> snapshot_callbacks_;
  uint64_t snapshot_index_ = 0;
  uint64_t bytes_since_snapshot_ = 0;
  bool is_storing_snapshot_ = false;
};

}  // namespace buddy
