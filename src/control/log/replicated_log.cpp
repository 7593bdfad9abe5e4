#include "control/log/replicated_log.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "control/restore/restore_guards.h"
#include "control/restore/restored_cluster.h"
#include "health/stall_bound.h"
#include "rpc/timing.h"

namespace buddy {
namespace {

constexpr Duration kRetryInterval = 20ms;
constexpr Duration kDamageRetryInterval = 1s;
constexpr Duration kAppendTimeout = kStallBound;
constexpr Duration kSnapshotSliceInterval = 2ms;
constexpr uint64_t kSnapshotIntervalBytes = 128 * kMiB;
// An epoch has 24 bits for its term, which a client key must not be able to exhaust.
constexpr uint64_t kMaxClientTerm = uint64_t{1} << 22;

}  // namespace

ReplicatedLog::ReplicatedLog(Runtime& runtime, const ControllerOptions& options,
                             std::unique_ptr<DurableLog> log, std::unique_ptr<File> position_file,
                             Handlers handlers)
    : runtime_(runtime),
      options_(options),
      log_(std::move(log)),
      handlers_(std::move(handlers)),
      queue_([this] {
        if (is_leader_ && !append_) timer_->start(0s);
      }),
      takeover_policy_(runtime.get_time()),
      timer_(runtime.create_timer([this] { handle_timer(); })),
      heartbeat_timer_(runtime.create_timer([this] { send_heartbeat(); })),
      step_down_timer_(runtime.create_timer([this] { step_down(step_down_reason_); })),
      snapshot_timer_(runtime.create_timer([this] { write_snapshot_slice(); })),
      position_file_(runtime, std::move(position_file), [this] { read_records(); }) {}

bool ReplicatedLog::is_leadership_confirmed() const {
  return is_leader_ &&
         add_drift_margin(runtime_.get_time() - confirmation_time_) < kLeadershipTimeout;
}

bool ReplicatedLog::is_slow() const {
  return is_leader_ && success_time_ - timely_success_time_ >= kStallBound;
}

bool ReplicatedLog::check_position(const proto::LogPosition& position) {
  if (contains_position(get_state(), position)) return true;
  const proto::LogPosition& seen_position = position_file_.get_position();
  if (contains_position(get_state(), seen_position) || is_later_position(position, seen_position)) {
    position_file_.set_position(position);
  }
  if (!contains_seen_position()) schedule_step_down("a server saw a later position");
  return false;
}

void ReplicatedLog::record_followed_term(DiskId disk, uint64_t term) {
  highest_followed_term_ = std::max(highest_followed_term_, term);
  const ClusterState& state = get_state();
  if (state.cluster_version < runtime_.get_versions().min && state.disks.find(disk) != nullptr)
    upgraded_disks_.insert(disk);
  if (term <= state.term) return;
  const bool is_own_disk =
      state.disks.find(disk) != nullptr && !is_omitted_from_restore(state, disk);
  if (is_own_disk) cluster_followed_term_ = std::max(cluster_followed_term_, term);
  if (is_leader_ && (is_own_disk || state.is_restore_unconfirmed)) {
    schedule_step_down("a server followed a later term");
  }
}

void ReplicatedLog::record_client_term(uint64_t term) {
  const ClusterState& state = get_state();
  if ((state.cluster_id == 0 || state.is_restore_unconfirmed) && term <= kMaxClientTerm)
    record_followed_term(DiskId{}, term);
}

void ReplicatedLog::discard_empty_cluster() {
  should_discard_cluster_ = true;
  schedule_step_down("a backup replaces the empty cluster");
}

void ReplicatedLog::schedule_step_down(std::string_view reason) {
  step_down_reason_ = reason;
  step_down_timer_->start(0s);
}

void ReplicatedLog::take_snapshot(std::function<void(const std::string&)> callback) {
  if (callback) snapshot_callbacks_.push_back(std::move(callback));
  if (snapshot_writer_ || machine_.has_partial_entry()) return;
  snapshot_writer_.emplace(get_state());
  machine_.set_volume_observer(
      [this](const Volume& volume) { snapshot_writer_->preserve_volume(volume); });
  snapshot_timer_->start(0s);
}

void ReplicatedLog::handle_timer() {
  const MonotonicTime now = runtime_.get_time();
  // Only a read tells a later term from a rollback of the log.
  const bool may_skip_read = std::exchange(may_skip_read_, false) &&
                             min_read_term_ == cluster_followed_term_ && contains_seen_position();
  if (append_) {
    read_back_append();
  } else if (is_leader_) {
    append_if_due();
  } else if (takeover_policy_.may_postpone_read(now, summarize_heartbeats())) {
    timer_->start(kLogPollInterval);
  } else if (may_skip_read && takeover_policy_.is_leader_silent(now, summarize_heartbeats()) &&
             should_take_over(now)) {
    take_over(/*is_truncated=*/false);
  } else {
    read_records();
  }
}

template <typename Value>
DurableLog::Callback<Value> ReplicatedLog::bind_callback(
    std::function<void(Result<Value>)> callback) {
  return [this, count = step_down_count_, callback = std::move(callback)](Result<Value> result) {
    const Duration previous_busy_time = std::exchange(answer_busy_time_, runtime_.get_busy_time());
    if (append_ && result) {
      takeover_policy_.record_busy_time(answer_busy_time_ - previous_busy_time);
    }
    if (count == step_down_count_) callback(std::move(result));
  };
}

// ---- Standby ----

void ReplicatedLog::record_leader_heartbeat(uint64_t term) {
  if (term == get_state().term) takeover_policy_.record_heartbeat(runtime_.get_time());
}

std::string ReplicatedLog::describe_read_failure() const {
  if (position_file_.is_unreadable()) return "its log_position is unreadable; see its log";
  if (!version_error_.empty()) return version_error_;
  if (is_log_of_other_cell()) {
    return fmt::format("it is configured for cell {}, but its etcd has the log of cell {}",
                       options_.cell, get_state().get_cell());
  }
  if (awaits_upgraded_servers()) {
    return fmt::format(
        "it converts the log of an earlier release once over half of the {} disks run this "
        "release, and {} do",
        leader_disk_count_, upgraded_disks_.size());
  }
  if (!read_failure_time_ || runtime_.get_time() - *read_failure_time_ < kStallBound) return "";
  return "it cannot read the control log: " + read_error_;
}

void ReplicatedLog::read_records() {
  min_read_term_ = cluster_followed_term_;
  log_->read(get_state().log_index + 1,
             bind_callback<LogPage>([this, start_time = runtime_.get_time()](const auto& page) {
               if (page) return handle_page(*page, start_time);
               read_failure_time_ = read_failure_time_.value_or(start_time);
               read_error_ = page.error().message;
               timer_->start(kRetryInterval);
             }));
}

void ReplicatedLog::handle_page(const LogPage& page, MonotonicTime start_time) {
  const ClusterState& state = get_state();
  read_failure_time_.reset();
  snapshot_index_ = page.snapshot_index;
  if (page.records.empty() && page.snapshot_index > state.log_index) return read_snapshot();

  Result<> result;
  proto::LogRecord record;
  for (const std::string& bytes : page.records) {
    result = record.ParseFromString(bytes) ? apply_record(record)
                                           : make_error(ErrorCode::kDamaged, "malformed record");
    if (!result) break;
    bytes_since_snapshot_ += bytes.size();
  }
  if (result && page.head.last_index <= state.log_index &&
      page.head != LogHead{state.term, state.log_index, page.head.is_truncated}) {
    result = make_error(ErrorCode::kDamaged, "the log now ends at index {} of term {}",
                        page.head.last_index, page.head.term);
  }
  if (!result) {
    log_event(LogLevel::kError, "control_log_diverged", "index={} error=\"{}\"", state.log_index,
              result.error().message);
    if (result.error().code == ErrorCode::kFailedPrecondition)
      version_error_ = result.error().message;
    replace_state(StateMachine(runtime_.get_versions().max));
    return timer_->start(kDamageRetryInterval);
  }
  if (state.log_index < page.head.last_index) {
    return timer_->start(page.records.empty() ? kRetryInterval : 0s);
  }
  version_error_.clear();
  // No leader can append to a truncated log, and its restore continues above every seen position.
  if ((page.head.is_truncated && !is_log_of_other_cell()) || should_take_over(start_time)) {
    return take_over(page.head.is_truncated);
  }
  may_skip_read_ = runtime_.get_time() - start_time > kSlowLogLatency;
  timer_->start(takeover_policy_.get_poll_interval(runtime_.get_time()));
}

void ReplicatedLog::read_snapshot() {
  log_->read_snapshot(bind_callback<LogSnapshot>([this](const auto& snapshot) {
    if (!snapshot) return timer_->start(kLogPollInterval);
    Result<StateMachine> machine = load_snapshot(snapshot->data, runtime_.get_versions().max);
    if (!machine) {
      if (machine.error().code == ErrorCode::kFailedPrecondition)
        version_error_ = machine.error().message;
      log_event(LogLevel::kError, "control_snapshot_unusable", "index={} error=\"{}\"",
                snapshot->index, machine.error().message);
      return timer_->start(kDamageRetryInterval);
    }
    replace_state(std::move(*machine));
    timer_->start(0s);
  }));
}

void ReplicatedLog::replace_state(StateMachine machine) {
  machine_ = std::move(machine);
  bytes_since_snapshot_ = 0;
  takeover_policy_.restart_timeout(runtime_.get_time());
  handlers_.on_state_changed(nullptr);
}

Result<> ReplicatedLog::apply_record(const proto::LogRecord& record) {
  const Result<StateChanges> changes = machine_.apply_record(record);
  if (!changes) return tl::unexpected(changes.error());
  const ClusterState& state = get_state();
  leader_disk_count_ = record.reachable_disk_count();
  if (record.has_takeover()) {
    is_leader_duplicate_ = record.takeover().leader_name() == options_.name &&
                           last_led_term_ != 0 && record.term() > last_led_term_ &&
                           std::ranges::count(takeover_nonces_, record.takeover().nonce()) == 0;
  }
  // Takeovers that are replayed from the past say nothing about the present.
  const bool is_takeover = record.has_takeover() && state.term > get_highest_seen_term();
  takeover_policy_.record_append(runtime_.get_time(), is_takeover, state.volumes.size());
  if (contains_position(state, position_file_.get_position())) {
    position_file_.set_position(get_log_position(state));
  }
  // The next record is stored while the changes of this one are announced.
  if (is_leader_ && queue_.get_record_count() > 0 && state.term > state.restored_term) {
    begin_append(queue_.take_record(), state.term);
  }
  handlers_.on_state_changed(&*changes);
  return {};
}

bool ReplicatedLog::should_take_over(MonotonicTime read_start_time) {
  const ClusterState& state = get_state();
  const bool lacks_followed_term =
      state.cluster_id != 0 && min_read_term_ > std::max(state.term, state.restored_term);
  const bool was_rolled_back =
      std::exchange(is_rolled_back_, (lacks_followed_term || !contains_seen_position()) &&
                                         !is_restored_term_too_low());
  if (is_rolled_back_) {
    if (!was_rolled_back) {
      log_event(LogLevel::kError, "control_log_rolled_back",
                "term={} index={} seen_term={} seen_index={} action=\"restore a backup\"",
                state.term, state.log_index, get_highest_seen_term(),
                position_file_.get_position().index());
    }
    return false;
  }
  if (awaits_upgraded_servers() || is_log_of_other_cell()) return false;
  const bool has_no_other_leader =
      state.log_index == 0 ? options_.index == 0
                           : state.leader_name == options_.name && !is_leader_duplicate_;
  return has_no_other_leader ||
         takeover_policy_.should_take_over(read_start_time, summarize_heartbeats());
}

bool ReplicatedLog::awaits_upgraded_servers() const {
  const ClusterState& state = get_state();
  return state.cluster_id != 0 && state.cluster_version < runtime_.get_versions().min &&
         !state.disks_by_index.empty() && 2 * upgraded_disks_.size() <= leader_disk_count_;
}

bool ReplicatedLog::is_log_of_other_cell() const {
  return get_state().cluster_id != 0 && get_state().get_cell() != options_.cell;
}

HeartbeatSummary ReplicatedLog::summarize_heartbeats() const {
  return {.leader_disk_count = leader_disk_count_,
          .own_disk_count = handlers_.get_reachable_disk_count(),
          .is_leader_needed = handlers_.is_leader_needed(),
          .has_silent_zone = handlers_.has_silent_zone(),
          .has_unanswered_report = handlers_.has_unanswered_report()};
}

bool ReplicatedLog::contains_seen_position() const {
  const ClusterState& state = get_state();
  const bool is_awaiting_backup =
      state.cluster_id == 0 && (options_.is_restore_mode || state.log_index > 0);
  return is_awaiting_backup || contains_position(state, position_file_.get_position());
}

// A term of this history that the state lacks makes the takeover's append fail.
bool ReplicatedLog::is_restored_term_too_low() const {
  const ClusterState& state = get_state();
  return state.is_restore_unconfirmed &&
         (!contains_seen_position() ||
          highest_followed_term_ > std::max(state.term, state.restored_term));
}

void ReplicatedLog::take_over(bool is_truncated) {
  const ClusterState& state = get_state();
  is_rolled_back_ = false;
  log_event(LogLevel::kInfo, "takeover_started", "silence_ms={} disks={} leader_disks={}",
            std::max(takeover_policy_.get_silence(), 0ns) / 1ms,
            handlers_.get_reachable_disk_count(), leader_disk_count_);
  RecordQueue::QueuedRecord queued;
  queued.record.mutable_takeover()->set_leader_name(options_.name);
  queued.record.mutable_takeover()->set_nonce(runtime_.generate_random());
  takeover_nonces_.push_back(queued.record.takeover().nonce());
  uint64_t term = std::max({state.term, state.restored_term, get_highest_seen_term()}) + 1;
  const bool is_discarded =
      std::exchange(should_discard_cluster_, false) && state.disks_by_index.empty();
  if (state.log_index == 0 && !options_.is_restore_mode && !is_truncated) {
    proto::ClusterEntry& cluster = *queued.record.add_entries()->mutable_put_cluster();
    cluster.set_cluster_id(runtime_.generate_random() | 1);
    *cluster.mutable_settings() = options_.initial_settings;
    if (options_.cell_count > 1 || options_.cell != kRootCell) cluster.set_zone_share(0);
    cluster.set_last_volume_id(to_integer(make_volume_id(options_.cell, 0)));
    // A new cell follows the root, which may not have finalized this release.
    const VersionRange versions = runtime_.get_versions();
    queued.record.add_entries()->set_raise_cluster_version(
        options_.cell == kRootCell ? versions.max : versions.min);
  } else if (state.cluster_id == 0 || is_discarded) {
    queued.record.add_entries()->mutable_clear_cluster();
  } else if (is_truncated || is_restored_term_too_low()) {
    proto::ClusterEntry cluster = make_restored_cluster(
        state, get_highest_known_term(), options_.cell_count, runtime_.generate_random());
    term = cluster.restored_term() + 1;
    // It takes effect with the takeover, so it cannot be stored as fragments.
    proto::LogEntry& entry = *queued.record.add_entries();
    if (cluster.ByteSizeLong() <= kMaxWholeEntryBytes) {
      *entry.mutable_restore_cluster() = std::move(cluster);
    } else {
      cluster.clear_unrecorded_volume_ids();
      *entry.mutable_repeat_restore() = std::move(cluster);
    }
    queued.callbacks.emplace_back([&state, is_truncated] {
      log_event(LogLevel::kWarning, "log_restored", "volumes={} restored_term={} cause=\"{}\"",
                state.volumes.size(), state.restored_term,
                is_truncated ? "the log is a sole survivor's" : "a server has seen a lost term");
    });
  }
  if (state.cluster_id != 0 && state.cluster_version < runtime_.get_versions().min)
    queued.record.add_entries()->set_raise_cluster_version(runtime_.get_versions().min);
  success_time_ = runtime_.get_time();
  begin_append(std::move(queued), term, is_truncated);
}

// ---- Leader ----

void ReplicatedLog::send_heartbeat() {
  heartbeat_timer_->start(kLogPollInterval);
  handlers_.send_heartbeat();
}

void ReplicatedLog::append_if_due() {
  const Duration idle_time = runtime_.get_time() - confirmation_time_;
  if (queue_.get_record_count() > 0 || idle_time >= kIdleAppendInterval ||
      (idle_time >= kLivenessInterval && handlers_.is_leader_needed())) {
    return begin_append(queue_.take_record(), get_state().term);
  }
  timer_->start(std::min(kLogPollInterval, kIdleAppendInterval - idle_time));
}

void ReplicatedLog::begin_append(RecordQueue::QueuedRecord queued, uint64_t term,
                                 bool is_truncated) {
  const ClusterState& state = get_state();
  queued.record.set_format_version(kLogFormatVersion);
  queued.record.set_term(term);
  queued.record.set_previous_nonce(get_log_position(state).term_nonce());
  queued.record.set_reachable_disk_count(handlers_.get_reachable_disk_count());
  std::string bytes = queued.record.SerializeAsString();
  CHECK_LE(bytes.size(), kMaxLogRecordBytes);
  append_ = {std::move(queued),
             {state.term, state.log_index, is_truncated},
             std::move(bytes),
             runtime_.get_time()};
  send_append();
}

void ReplicatedLog::send_append() {
  log_->append(append_->expected, append_->queued.record.term(), append_->bytes,
               bind_callback<bool>([this](const Result<bool>& is_stored) {
                 if (is_stored && *is_stored) return finish_append();
                 // A failed comparison may be due to an earlier attempt that was applied late.
                 read_back_append();
               }));
}

void ReplicatedLog::read_back_append() {
  if (runtime_.get_time() - success_time_ > kAppendTimeout) return step_down("appends time out");
  min_read_term_ = cluster_followed_term_;
  log_->read(append_->expected.last_index + 1,
             bind_callback<LogPage>([this, start_time = runtime_.get_time()](const auto& page) {
               if (!page) return timer_->start(kRetryInterval);
               if (page->head == append_->expected) return send_append();
               const bool is_stored = page->head.term == append_->queued.record.term() &&
                                      page->records.size() == 1 &&
                                      page->records[0] == append_->bytes;
               if (is_stored) return finish_append();
               CHECK_EQ(append_->expected.last_index, get_state().log_index);
               step_down("the log has another head");
               // This is the page that a standby would read first.
               timer_->stop();
               handle_page(*page, start_time);
             }));
}

void ReplicatedLog::finish_append() {
  const ClusterState& state = get_state();
  confirmation_time_ = append_->start_time;
  success_time_ = runtime_.get_time();
  if (!is_leader_ || success_time_ - confirmation_time_ <= kSlowLogLatency)
    timely_success_time_ = success_time_;
  bytes_since_snapshot_ += append_->bytes.size();
  ++append_count_;
  const RecordQueue::QueuedRecord stored = std::move(append_->queued);
  append_.reset();
  const Result<> result = apply_record(stored.record);
  if (!result) fail_check(__FILE__, __LINE__, result.error().message);
  for (const auto& callback : stored.callbacks) callback();
  if (state.term <= state.restored_term) return step_down("the restored state needs a higher term");

  if (!std::exchange(is_leader_, true)) {
    last_led_term_ = state.term;
    takeover_nonces_.clear();
    takeover_policy_.record_leadership(runtime_.get_time());
    queue_.reset(state.log_index + 1);
    heartbeat_timer_->start(kLogPollInterval);
    log_event(LogLevel::kInfo, "leadership_acquired", "term={} index={} volumes={}", state.term,
              state.log_index, state.volumes.size());
    handlers_.on_leadership_changed();
  }
  const bool is_snapshot_due =
      state.log_index >= snapshot_index_ + options_.snapshot_interval_records ||
      bytes_since_snapshot_ >= kSnapshotIntervalBytes ||
      machine_.get_incompatible_index() > snapshot_index_;
  if ((is_snapshot_due && !is_storing_snapshot_ && state.cluster_id != 0) ||
      !snapshot_callbacks_.empty()) {
    take_snapshot({});
  }
  if (append_) return;
  const Duration idle_delay = confirmation_time_ + kLivenessInterval - runtime_.get_time();
  timer_->start(queue_.get_record_count() > 0 ? 0s : std::max<Duration>(idle_delay, 0s));
}

void ReplicatedLog::step_down(std::string_view reason) {
  ++step_down_count_;
  append_.reset();
  queue_.reset(0);
  machine_.set_volume_observer({});
  snapshot_writer_.reset();
  snapshot_callbacks_.clear();
  snapshot_timer_->stop();
  heartbeat_timer_->stop();
  step_down_timer_->stop();
  takeover_policy_.restart_timeout(runtime_.get_time());
  timer_->start(0s);
  if (!std::exchange(is_leader_, false)) return;
  log_event(LogLevel::kWarning, "leadership_lost", "term={} reason=\"{}\"", get_state().term,
            reason);
  handlers_.on_leadership_changed();
}

void ReplicatedLog::write_snapshot_slice() {
  std::optional<std::string> data = snapshot_writer_->write_slice();
  if (!data) return snapshot_timer_->start(kSnapshotSliceInterval);
  const uint64_t index = snapshot_writer_->get_log_index();
  machine_.set_volume_observer({});
  snapshot_writer_.reset();
  for (const auto& callback : std::exchange(snapshot_callbacks_, {})) callback(*data);
  if (std::exchange(is_storing_snapshot_, true)) return;

  // After a failure, the next attempt follows a whole interval later, unless version 7 awaits it.
  const uint64_t previous_index = std::exchange(snapshot_index_, index);
  bytes_since_snapshot_ = 0;
  log_->write_snapshot({index, std::move(*data)}, [=, this](const Result<>& result) {
    is_storing_snapshot_ = false;
    if (result) return;
    if (machine_.get_incompatible_index() > previous_index) snapshot_index_ = previous_index;
    log_event(LogLevel::kWarning, "control_snapshot_failed", "index={} error=\"{}\"", index,
              result.error().message);
  });
}

}  // namespace buddy
