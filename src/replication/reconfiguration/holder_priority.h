#pragma once

#include <array>
#include <optional>
#include <utility>

#include <boost/container/small_vector.hpp>

#include "attachment/attachment_table.h"
#include "health/stall_bound.h"
#include "replication/replica_host.h"
#include "rpc/pair_report.h"

namespace buddy {

// A buddy forgets a client's Operation::kHandover after this time.
inline constexpr Duration kHandoverLifetime = 2 * kHandoverInterval;

// Makes the paths of a volume's writers count in the choice of its pair. The controller knows no
// writer, so a member delays each report that could move the volume away from them, and reports
// whether one reaches it. Every delay is bounded, because the writers may be dead, and other
// clients need service too.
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
  // partner whose link is silent. That partner goes first unless a writer reaches this member.
  // Without a writer, the primary goes first if its readers reach it. A waiting client shortens a
  // delay only if it could use this member.
  // Returns when the delay ends, or a time that has passed if the member may report. A client's
  // answer to a probe causes a poll before that.
  MonotonicTime delay_report(std::optional<Duration> detection_time, bool has_waiting_request,
                             bool is_primary);

  // For Directive::should_probe_writers. A repeated directive continues the probe.
  void start_directed_probe();
  void end_directed_probe() { directed_probe_time_.reset(); }
  // The result for the silence that delay_report has last seen, or else for a directive.
  WriterPath probe_writer_path(bool is_directed);

 private:
  using ClientList = boost::container::small_vector<ClientId, 2>;

  proto::AttachmentTable decode_newest_table() const;
  // The clients that have an attachment open with which they write, or else with which they may.
  static ClientList list_writers(const proto::AttachmentTable& table);
  ClientPath probe_clients(const ClientList& clients, MonotonicTime start_time, bool accepts_write);
  void move_to_front(ClientId client);
  // These return the delay that the clients' paths require, counted from silence_start_time_.
  Duration probe_writers(const ClientList& writers, Duration detection_time, bool is_slow);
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
  std::optional<MonotonicTime> directed_probe_time_;
  WriterPath writer_path_ = WriterPath::kUnknown;  // In the current silence.
  // The delay of the current silence has ended.
  bool may_report_ = false;
  bool is_pair_slow_ = false;
};

}  // namespace buddy
