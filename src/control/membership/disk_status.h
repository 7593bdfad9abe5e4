#pragma once

#include <optional>
#include <vector>

#include "common/units.h"
#include "rpc/control.pb.h"

namespace buddy {

// What heartbeats say about a disk. Standbys track it too, so it is valid from a term's start.
struct DiskStatus {
  // Heard within kFailureTimeout, over a connection that is still open, and not lost.
  bool is_reachable = false;
  // When is_reachable last changed, or this process first learned of the disk.
  MonotonicTime change_time{};
  // When it last became unreachable, at most 8 times, in that order. MonotonicTime::min() stands
  // for a loss that does not count as flapping.
  std::vector<MonotonicTime> loss_times;
  // When this process last saw the server's maintenance end, which restarts the wait for it.
  MonotonicTime maintenance_end_time = MonotonicTime::min();
  proto::ServerCondition condition = proto::CONDITION_HEALTHY;
  bool is_lagging = false;
  MonotonicTime last_lag_time = MonotonicTime::min();
  MonotonicTime last_slow_time = MonotonicTime::min();  // Of CONDITION_SLOW_DISK.
  // Its host or its network is slow, so further connections would only add to its queues.
  bool is_network_slow = false;
  // A disk that was slow or hung gets no whole copy and starts no hold-down before this time.
  MonotonicTime placement_exclusion_deadline = MonotonicTime::min();
  // Its server is much slower than its peers. Only the leader sets it: see OutlierService.
  bool is_suspect = false;
  std::optional<proto::Deviation> suspicion;  // See Heartbeat.
  uint64_t load = 0;                          // See Heartbeat.
  uint64_t used_bytes = 0;
  bool lacks_spare_space = false;  // See replication/spare_space.h.
  bool is_exhausted = false;       // See SpaceShortage::kExhausted.
  uint64_t unreserved_bytes = 0;   // The part of used_bytes without a reservation.
  uint64_t quarantined_bytes = 0;  // The part of the capacity that quarantined stores occupy.
  uint64_t claimed_bytes = 0;      // What the copies have reserved or filled.
  uint64_t file_system_free_bytes = UINT64_MAX;  // This disk's share.
  uint64_t rate_lease_number = 0;
  // Heartbeat::sent_time, on the server's own clock.
  int64_t heartbeat_sent_time = 0;

  // It stays true while the disk is absent.
  bool has_failed() const { return condition == proto::CONDITION_FAILED_DISK; }
};

}  // namespace buddy
