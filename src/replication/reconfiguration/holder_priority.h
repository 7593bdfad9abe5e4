#pragma once

#include <array>
#include <optional>
#include <utility>

#include "attachment/attachment_table.h"
#include "health/stall_bound.h"
#include "replication/replica_host.h"

namespace buddy {

// A buddy forgets a client's Operation::kHandover after this time.
inline constexpr Duration kHandoverLifetime = 2 * kHandoverInterval;

// Makes the path of a volume's holder count in the choice of its pair. The controller knows no
// holder, so a member delays each report that could move the volume away from it. Every delay is
// bounded, because the holder may be dead, and other clients need service too.
class HolderPriority {
 public:
  HolderPriority(ReplicaHost& host, VolumeId volume) : host_(host), volume_(volume) {}

  void record_request(ClientId client) {
    if (client != recent_clients_.front()) move_to_front(client);
  }
  // Returns whether the member should report this Operation::kHandover. That of another client
  // neither replaces the holder's, nor reverses a swap of the roles at once.
  bool accept_handover(const PendingRequest& request);
  // This member was the primary, and is now the buddy.
  void record_demotion();
  // Whether the link to the partner is slow, or a request has waited for all of the detection time.
  // It holds until the next call.
  void set_slow_pair(bool is_slow) {
    if (std::exchange(is_pair_slow_, is_slow) || is_slow)
      slow_pair_expiry_ = host_.get_runtime().get_time() + kStallBound;
  }

  // Call it at each poll. `detection_time` is set while the member could only replace a complete
  // partner whose link is silent. That partner goes first unless the holder reaches this member.
  // Without a holder, the primary goes first if its readers reach it. A waiting client shortens a
  // delay only if it could use this member.
  // Returns when the delay ends, or a time that has passed if the member may report. A client's
  // answer to a probe causes a poll before that.
  MonotonicTime delay_report(std::optional<Duration> detection_time, bool has_waiting_request,
                             bool is_primary);

 private:
  proto::AttachmentTable decode_newest_table() const;
  // The client that has the writer's attachment open, or 0.
  ClientId find_holder() const;
  void move_to_front(ClientId client);
  // These return the delay that the clients' paths require, counted from silence_start_time_.
  Duration probe_holder(ClientId holder, Duration detection_time, bool is_slow);
  Duration probe_other_clients(ClientId holder, Duration detection_time, bool is_slow);

  ReplicaHost& host_;
  const VolumeId volume_;
  std::array<ClientId, 4> recent_clients_{};  // Of the latest requests, newest first.
  MonotonicTime holder_complaint_expiry_ = MonotonicTime::min();
  MonotonicTime hold_down_end_time_ = MonotonicTime::min();
  MonotonicTime slow_pair_expiry_ = MonotonicTime::min();
  std::optional<MonotonicTime> silence_start_time_;
  // When probe_other_clients first ran in the current silence.
  std::optional<MonotonicTime> probe_start_time_;
  // The delay of the current silence has ended.
  bool may_report_ = false;
  bool is_pair_slow_ = false;
};

}  // namespace buddy
