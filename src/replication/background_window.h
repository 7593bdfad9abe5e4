#pragma once

#include <cstdint>

#include "common/units.h"

namespace buddy {

// How much a stream of background requests may disturb the foreground.
struct BackgroundLimits {
  // The median delay without background work, or 0 if it is unknown, and how far the stream may
  // raise it.
  Duration base_delay{};
  Duration allowed_delay{};
  // The rate that the stream keeps behind a queue of up to 20 ms. Behind a longer one it keeps the
  // same window, so its rate falls in proportion. If that queue also drops packets, the rate
  // falls further, by up to ten times.
  uint64_t min_bytes_per_second = 0;
  // It keeps that rate behind a queue of up to 200 ms, and despite losses.
  bool is_competing = false;
  // Above its floor, it seeks no higher rate than this, unless this is 0.
  uint64_t max_bytes_per_second = 0;
};

// Delay-based congestion control for one stream of background requests, such as a fill flow.
//
// The window is the mean number of bytes in flight, which bounds the stream's part of any queue. It
// may be a fraction of a request, since thousands of streams share a zone link; requests are then
// several round trips apart. The rate is the window over the latest delay, so it falls as soon as a
// queue forms. The window itself seeks the size at which half of the delays exceed the target. A
// higher quantile would mostly measure the foreground's own bursts
// (journal/decisions/recopy-feedback.md).
class BackgroundWindow {
 public:
  // The rate that every stream keeps whatever the delay, if one block per round trip allows it.
  static constexpr uint64_t kMinBytesPerSecond = 16 * kKiB;

  // The block data to put in one request.
  uint64_t get_request_bytes() const;

  // Returns zero if a request may be sent, and otherwise how long to wait before asking again.
  // Duration::max() waits for a reply.
  Duration get_send_delay(uint64_t unanswered_bytes, MonotonicTime now);
  void record_send(uint64_t size_bytes, MonotonicTime now);
  // The network's part of a reply's delay, which reveals lost packets and the path's rate.
  void record_round_trip(uint64_t size_bytes, Duration round_trip);
  // `delay` is how long the request of `size_bytes` took.
  void record_reply(uint64_t size_bytes, Duration delay, const BackgroundLimits& limits);

 private:
  // From the latest request to the next.
  Duration get_send_interval() const;
  // Sets rerouted_delay_ from latest_delay_.
  void detect_longer_path(Duration allowed_delay);

  double window_bytes_ = 0;
  // Of BackgroundLimits::min_bytes_per_second. Below 1 from a loss until it has recovered.
  double floor_share_ = 1;
  double min_rate_ = kMinBytesPerSecond;
  // The window has delayed a request since it last grew, so a larger one would be used.
  bool is_limiting_ = false;
  uint64_t reply_count_ = 0;
  Duration latest_delay_{};
  Duration latest_round_trip_{};
  Duration min_round_trip_ = 1h;
  // A lower bound of the path's rate: the most that one request has achieved.
  double path_bytes_per_second_ = 0;
  Duration min_delay_ = Duration::max();
  // The delay of a path that has become much longer than min_delay_, or 0.
  Duration rerouted_delay_{};
  // Of the latest replies that had the same long delay at the minimum rate.
  Duration steady_delay_{};
  uint64_t steady_reply_count_ = 0;
  // Of the first replies, which arrive while the rate is still low.
  Duration initial_mean_delay_{};
  Duration target_delay_{};
  // The part of the target delay that is this stream's own.
  double allowed_share_ = 0;
  MonotonicTime send_time_{};
  uint64_t sent_bytes_ = 0;
};

}  // namespace buddy
