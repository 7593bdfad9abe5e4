#pragma once

// Limits the bytes that one volume has in flight, so that its backlog waits in the client and not
// in network queues that it shares with other volumes. The servers' DiskScheduler shares the disks.
//
// The requests of an ordinary guest, which are small and few enough, yield only to an overload.
// All others are bulk, and also yield to a short queue. See journal/decisions/client-window.md.

#include "client/base_delay.h"
#include "client/congestion_window.h"
#include "client/demand_estimator.h"
#include "client/path_delay.h"
#include "client/rate_limiter.h"
#include "client/request.h"

namespace buddy {

class FlowControl {
 public:
  static constexpr uint64_t kMaxOrdinaryRequestBytes = 16 * kKiB;
  // With slack for the random arrivals of a guest that sends 3,000 per second.
  static constexpr uint64_t kMaxOrdinaryRequestsPerSecond = 4000;

  // Busy machines are slow for some hundred milliseconds at a time, which is no overload. At the
  // minimum rate, a guest's 128 one-block requests take 2 s of the stall bound.
  static constexpr CongestionWindow::Limits kOverloadLimits{.min_late_duration = 1s,
                                                            .min_bytes_per_second = 256 * kKiB,
                                                            .restart_bytes = 64 * kKiB,
                                                            .initial_bytes = 32 * kKiB,
                                                            .client_burst_bytes = kMiB,
                                                            .headroom_bytes = 2 * kMiB};
  static constexpr CongestionWindow::Limits kBulkLimits{.min_late_duration = 100ms,
                                                        .min_bytes_per_second = 128 * kKiB,
                                                        .initial_bytes = 16 * kKiB,
                                                        .client_burst_bytes = 256 * kKiB};

  // Of all volumes of one client.
  struct SharedState {
    Runtime& runtime;
    uint64_t overload_excess_bytes = 0;
    uint64_t bulk_excess_bytes = 0;
    PathDelay path_delay;
  };

  explicit FlowControl(SharedState& shared);

  static bool is_small(const VolumeRequest& request);

  // Whether a part of `request` may be sent now.
  bool check_window(const VolumeRequest& request, MonotonicTime now);
  // How long a part that fits the windows must still wait.
  Duration get_pacing_delay(const VolumeRequest& request, MonotonicTime now) const;
  // The longest part into which `request` is split.
  uint64_t get_part_bytes(const VolumeRequest& request, MonotonicTime now);

  // `part` has its send_time.
  void add_attempt(RequestPart& part);
  // An attempt that the server holds, as for a repair, must not block the other requests.
  void release_overdue_attempt(RequestPart& part, MonotonicTime now);
  // The attempt has been answered or abandoned.
  void finish_attempt(RequestPart& part, const ClientReply& reply = {});
  // Follows finish_attempt.
  void handle_reply(const RequestPart& part, const ClientReply& reply, MonotonicTime now);
  // A new epoch has begun, and the link to its primary has that `round_trip`.
  void handle_path_change(Duration round_trip);

 private:
  bool is_ordinary(const VolumeRequest& request, MonotonicTime now) const;
  void remove_attempt(RequestPart& part);
  bool is_draining(MonotonicTime now) const;
  void apply_path_delay(MonotonicTime now);
  // The path has changed, so its former delays say nothing about a queue.
  void restart_windows(MonotonicTime now);

  SharedState& shared_;
  CongestionWindow overload_window_{kOverloadLimits, shared_.overload_excess_bytes};
  CongestionWindow bulk_window_{kBulkLimits, shared_.bulk_excess_bytes};
  RateLimiter ordinary_limiter_;
  BaseDelay base_delay_;
  DemandEstimator demand_;
  MonotonicTime reply_time_ = MonotonicTime::min();  // In this epoch.
  MonotonicTime bulk_reply_time_{};
  MonotonicTime path_increase_time_ = MonotonicTime::min();  // As last applied.
  Duration min_network_time_ = Duration::max();
  Duration mean_latency_{};
  MonotonicTime next_send_time_{};
  MonotonicTime request_start_time_{};  // When the latest first part of a request was sent.
  uint64_t bytes_in_flight_ = 0;
  uint64_t bulk_bytes_in_flight_ = 0;
  // Of released writes that no later attempt has overtaken. They may be in a network queue, so they
  // still fill the overload window, except for one block at a time.
  uint64_t overdue_write_bytes_ = 0;
  uint64_t max_part_bytes_ = kMaxRequestBytes;
  // Of ServerAdvice::is_processor_busy. Only the replies to writes have the buddy's advice.
  MonotonicTime busy_advice_expiry_{};
};

}  // namespace buddy
