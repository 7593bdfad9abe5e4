#pragma once

// Limits the bytes that one volume has in flight, so that its backlog waits in the client and not
// in network queues that it shares with other volumes. The servers' DiskScheduler shares the disks.
//
// The requests of an ordinary guest, which are small and few enough, yield only to an overload.
// All others are bulk, and also yield to a short queue. See journal/client-window.md.

#include "client/base_delay.h"
#include "client/congestion_window.h"
#include "client/rate_limiter.h"
#include "client/request.h"

namespace buddy {

class FlowControl {
 public:
  static constexpr uint64_t kMaxOrdinaryRequestBytes = 16 * kKiB;
  // With slack for the random arrivals of a guest that sends 3,000 per second.
  static constexpr uint64_t kMaxOrdinaryRequestsPerSecond = 4000;

  // At the minimum rate, a guest's 128 one-block requests take 2 s of the stall bound.
  static constexpr CongestionWindow::Limits kOverloadLimits{
      .min_bytes_per_second = 256 * kKiB, .initial_bytes = 32 * kKiB, .client_burst_bytes = kMiB};
  static constexpr CongestionWindow::Limits kBulkLimits{.min_bytes_per_second = 128 * kKiB,
                                                        .initial_bytes = 16 * kKiB,
                                                        .client_burst_bytes = 256 * kKiB};

  // Of all volumes of one client.
  struct SharedState {
    Runtime& runtime;
    uint64_t overload_excess_bytes = 0;
    uint64_t bulk_excess_bytes = 0;
  };

  explicit FlowControl(SharedState& shared);

  // Whether a part of `request` may be sent now.
  bool check_window(const VolumeRequest& request, MonotonicTime now);
  // How long a part that fits the windows must still wait.
  Duration get_pacing_delay(MonotonicTime now) const {
    return std::max(next_send_time_ - now, Duration::zero());
  }
  // The longest part into which `request` is split.
  uint64_t get_part_bytes(const VolumeRequest& request, MonotonicTime now);

  // `part` has its send_time.
  void add_attempt(RequestPart& part);
  // The attempt no longer counts as in flight. The call may be repeated.
  void remove_attempt(RequestPart& part);
  // Follows remove_attempt.
  void handle_success(const RequestPart& part, const ClientReply& reply, MonotonicTime now);
  // The channel has timed out with attempts in flight.
  void handle_loss(MonotonicTime now) { overload_window_.handle_loss(now); }

 private:
  bool is_ordinary(const VolumeRequest& request, MonotonicTime now) const;
  bool is_draining(MonotonicTime now) const;

  SharedState& shared_;
  CongestionWindow overload_window_{kOverloadLimits, shared_.overload_excess_bytes};
  CongestionWindow bulk_window_{kBulkLimits, shared_.bulk_excess_bytes};
  RateLimiter ordinary_limiter_;
  BaseDelay base_delay_;
  Duration min_network_time_ = Duration::max();
  Duration mean_latency_{};
  MonotonicTime next_send_time_{};
  uint64_t bytes_in_flight_ = 0;
  uint64_t max_part_bytes_ = kMaxRequestBytes;
};

}  // namespace buddy
