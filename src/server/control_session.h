#pragma once

#include <functional>
#include <memory>

#include "replication/repair/scrubber.h"
#include "rpc/control.pb.h"
#include "rpc/controller_connection.h"
#include "server/batch_timer.h"
#include "server/server_options.h"
#include "storage/store.h"

namespace buddy {

// What becomes of a store that this process may no longer use.
enum class StoreDisposal { kReopen, kConvert, kQuarantine };

// A server's session with the controllers: registration, heartbeats and outgoing batches. It
// also remembers, durably, the cluster and the highest control-log position that it has seen.
class ControlSession {
 public:
  struct Handlers {
    // A session began. Orders and leases of the previous one are void.
    std::function<void()> on_session_started;
    std::function<void(const proto::ControllerMessage&)> on_message;
    // Any controller has found the zone of this peer silent.
    std::function<void(DiskId, size_t controller_index)> on_silent_zone_disk;
    std::function<void(StoreDisposal, const std::string& reason)> on_rejected;
    // Adds the server's state to a heartbeat, and to a batch that is about to leave.
    std::function<void(proto::Heartbeat&)> complete_heartbeat;
    std::function<void(proto::ServerMessage&)> complete_batch;
    std::function<void(const proto::KeyRecords&)> on_revocations;
  };

  ControlSession(Runtime& runtime, const ServerOptions& options, Store& store, Handlers handlers);

  // Until a controller has checked that the disk is not old, the store must not change.
  bool is_accepted() const { return is_accepted_; }
  uint64_t get_incarnation() const { return incarnation_; }
  // 0 until a leader has first accepted the store.
  uint64_t get_cluster_id() const { return record_.cluster_id; }
  // See ReplicaHost::get_cluster_version.
  ClusterVersion get_cluster_version() const {
    return static_cast<ClusterVersion>(record_.cluster_version);
  }
  // 0 without a session, or before the first acceptance.
  uint64_t get_session() const;

  // Leaves at the end of this loop iteration, or later in a mass failover.
  proto::ServerMessage& get_batch();
  // Ends that delay for the current batch.
  void expedite_batch();
  bool is_mass_failover() const { return batch_timer_.is_mass_failover(); }
  // See BatchTimer::get_round_trip.
  Duration get_round_trip() const { return batch_timer_.get_round_trip(); }
  // Call every kHeartbeatInterval, and when the heartbeat's content has changed urgently.
  void send_heartbeat();
  void send_revocations(const proto::KeyRecords& records) {
    connection_->send_to_leader(FrameType::kRevocations, records);
  }

  // The owner record has room for this, too. Saving it requires is_accepted().
  ScrubPosition get_scrub_position() const { return record_.scrub_position; }
  void save_scrub_position(ScrubPosition position);
  // The ServerOptions::capacity_bytes with which `store` was last accepted, or 0 if unknown.
  static uint64_t load_capacity_bytes(const Store& store) {
    return load_record(store).capacity_bytes;
  }

 private:
  // The format of the store's owner record. Fields that a shorter record lacks are 0.
  struct DurableRecord {
    uint64_t format_version = 1;
    uint64_t cluster_id = 0;
    uint64_t term = 0;
    uint64_t index = 0;
    uint64_t term_nonce = 0;
    uint64_t incarnation = 0;
    ScrubPosition scrub_position;
    uint64_t capacity_bytes = 0;
    uint64_t is_empty_start = 0;  // See RegisterReply.
    uint64_t cluster_version = 0;
  };

  static DurableRecord load_record(const Store& store);
  void fill_heartbeat(proto::Heartbeat& heartbeat);
  void start_session();
  void send_registration();
  void send_batch();
  void handle_frame(const Frame& frame);
  void handle_standby_frame(const Frame& frame);
  void handle_revocations(uint64_t cluster_id, const proto::KeyRecords& records) const;
  void handle_register_reply(const proto::RegisterReply& reply);
  void enable_cluster_version(ClusterVersion version);
  void remember_position(const proto::ControllerMessage& message);
  void remember_announced_index();
  proto::LogPosition get_seen_position() const;
  void save_record();

  Runtime& runtime_;
  const ServerOptions& options_;
  Store& store_;
  Handlers handlers_;
  const uint64_t incarnation_;
  bool is_accepted_ = false;
  bool is_refused_ = false;
  uint64_t start_epoch_ = 0;  // See RegisterReply.
  uint64_t session_count_ = 0;
  DurableRecord record_;
  bool is_position_saved_ = true;
  MonotonicTime next_save_time_ = MonotonicTime::min();
  proto::ServerMessage batch_;
  BatchTimer batch_timer_;
  std::unique_ptr<Timer> registration_timer_;
  std::unique_ptr<ControllerConnection> connection_;
};

}  // namespace buddy
