#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "common/units.h"
#include "replication/request_size_limit.h"

namespace buddy {

// How much a stream of background requests may disturb the foreground.
struct BackgroundLimits {
  // The median delay without background work, or 0 if it is unknown, and how far the stream may
  // raise it.
  Duration base_delay{};
  Duration allowed_delay{};
  // The rate that the stream keeps behind a standing queue of up to 20 ms. Behind a longer one its
  // rate falls in proportion. If that queue also drops packets, the rate falls further, by up to
  // ten times.
  uint64_t min_bytes_per_second = 0;
  // It keeps that rate behind a queue of up to 200 ms, and despite losses.
  bool is_competing = false;
  // Above its floor, it seeks no higher rate than this, unless this is 0.
  uint64_t max_bytes_per_second = 0;
  // Below its ceiling, it may keep one request in flight for this share of the time.
  double min_request_share = 0;
  // Unless this is 0, the rate has a ceiling, which starts at this rate and never falls below it.
  uint64_t calm_bytes_per_second = 0;
  // Of the ceiling's logarithm. It is negative while the foreground is too slow.
  double ceiling_growth_per_second = 0;
};

// Delay-based congestion control for one stream of background requests, such as a fill flow.
//
// The window is the mean number of bytes in flight, which bounds the stream's part of any queue. It
// may be a fraction of a request, since thousands of streams share a zone link; requests are then
// several round trips apart. The rate is the window over the latest delay, so it falls as soon as a
// queue forms. The window itself seeks the size at which half of the delays exceed the target. A
// higher quantile would mostly measure the foreground's own bursts
// (journal/decisions/recopy-feedback.md).
//
// A median shows no queue until a resource is half busy, and by then the foreground's tail has
// doubled. So the rate also has a ceiling, which follows the foreground's own latency over seconds
// (journal/decisions/replay-ceiling.md).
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
  // Of a request without data, which has no other effect on the window.
  void record_empty_round_trip(Duration round_trip) {
    size_limit_.record_round_trip(0, round_trip);
  }
  // The network's part of a reply's delay, which reveals lost packets and the path's rate.
  // `has_retransmitted` covers the time since the previous reply.
  void record_round_trip(uint64_t size_bytes, Duration round_trip, bool has_retransmitted);
  // `delay` is how long the request of `size_bytes` took.
  void record_reply(uint64_t size_bytes, Duration delay, const BackgroundLimits& limits);

 private:
  static constexpr double kNoCeiling = std::numeric_limits<double>::infinity();

  // From the latest request to the next.
  Duration get_send_interval() const;
  // Sets rerouted_delay_ from latest_delay_.
  void detect_longer_path(Duration allowed_delay);
  bool is_below_floor(bool is_competing) const;
  void adjust_ceiling(uint64_t size_bytes, const BackgroundLimits& limits);

  double window_bytes_ = 0;
  // Of BackgroundLimits::min_bytes_per_second. Below 1 from a loss until it has recovered.
  double floor_share_ = 1;
  double min_rate_ = kMinBytesPerSecond;
  double ceiling_rate_ = kNoCeiling;
  // The window has delayed a request since it last grew, so a larger one would be used.
  bool is_limiting_ = false;
  uint64_t reply_count_ = 0;
  Duration latest_delay_{};
  std::array<Duration, 8> recent_delays_{};
  Duration latest_round_trip_{};
  RequestSizeLimit size_limit_;
  // Requests have at least this size, even in a smaller window.
  uint64_t efficient_bytes_ = 0;
  Duration min_delay_ = Duration::max();
  // The delay of a path that has become much longer than min_delay_, or 0, and the highest
  // delay that its jitter explains.
  Duration rerouted_delay_{};
  Duration max_rerouted_delay_{};
  // Of the latest replies, as long as all of them were that slow at the minimum rate.
  std::vector<Duration> long_delays_;
  // Of the first replies, which arrive while the rate is still low.
  Duration initial_mean_delay_{};
  Duration target_delay_{};
  // The part of the target delay that is this stream's own.
  double allowed_share_ = 0;
  MonotonicTime send_time_{};
  uint64_t sent_bytes_ = 0;
};

}  // namespace buddy
