#include "client/congestion_window.h"

#include <algorithm>
#include <cmath>

namespace buddy {
namespace {

// For a window of one block. Larger windows tolerate less, so they shrink first.
constexpr Duration kSmallWindowTolerance = 1ms;
constexpr Duration kMinNetworkTolerance = 100us;
constexpr Duration kMaxDiskTimeTolerance = 2ms;
constexpr Duration kUncontendedTolerance = 20ms;
// With this multiple of the jitter as the tolerance, most replies on an empty path are timely.
constexpr int kJitterFactor = 12;
// The transfer times of a volume's own requests cause about this much.
constexpr Duration kIgnoredJitter = 150us;
constexpr Duration kMaxJitterTolerance = 30ms;
// The server's queues are fair, so they need a bound but not a short one.
constexpr Duration kServerTolerance = 30ms;
constexpr uint64_t kMinServerLimitedBytes = 128 * kKiB;

// The mean latency is high above twice the base delays plus this.
constexpr Duration kMeanLatencyTolerance = 800us;

// A client's only busy volume keeps this rate, within a window of that size, whatever its delays.
constexpr double kMinSoleBytesPerSecond = 2 * kMiB;
constexpr uint64_t kMaxSoleBytes = 64 * kKiB;

// Late replies show a standing queue if they last this long, and are that many or that late.
constexpr Duration kMinLateDuration = 50ms;
constexpr uint32_t kMinLateCount = 4;
constexpr Duration kSevereExcess = 20ms;

constexpr double kMinDecreaseShare = 0.15;
constexpr double kMaxDecreaseShare = 0.75;
// The increase per round trip is the geometric mean of this and the window.
constexpr double kIncreaseScaleBytes = 32;
// It is added once more for every this many round trips without a decrease.
constexpr double kRoundsPerAcceleration = 8;
// A longer round trip counts as several, so that the time to recover does not grow with it.
constexpr Duration kMaxRoundDuration = 20ms;

// Without pacing and short parts, a window travels as one burst and leaves the links idle between.
constexpr uint64_t kPacedPartCount = 8;
constexpr Duration kPacingBurst = 100us;

constexpr Duration kMinBasePeriod = 200ms;
constexpr int kMinRoundTripsPerBasePeriod = 4;
constexpr Duration kValidationInterval = 1s;

uint64_t round_down_to_blocks(uint64_t size_bytes) {
  return std::max<uint64_t>(size_bytes / kBlockBytes, 1) * kBlockBytes;
}

}  // namespace

uint64_t CongestionWindow::get_size_bytes(uint64_t other_bytes) const {
  if (!is_contended_) return std::max(size_bytes_, kMinUncontendedBytes);
  const bool may_burst = bottleneck_ == Bottleneck::kNone && size_bytes_ >= kInitialBytes &&
                         other_bytes < kClientBurstBytes;
  return round_down_to_blocks(
      std::max(size_bytes_, may_burst ? kClientBurstBytes - other_bytes : 0));
}

uint64_t CongestionWindow::get_part_bytes(uint64_t other_bytes) const {
  const uint64_t part_bytes = get_size_bytes(other_bytes) / (is_paced() ? kPacedPartCount : 1);
  return round_down_to_blocks(std::min(part_bytes, max_part_bytes_));
}

void CongestionWindow::validate_size(MonotonicTime now) {
  if (now < validation_time_) return;
  if (now > limit_time_ + kValidationInterval) {
    const bool is_peak_recent = now < validation_time_ + kValidationInterval;
    size_bytes_ =
        std::max(is_peak_recent ? std::min(size_bytes_, 2 * peak_bytes_) : 0, kInitialBytes);
    bottleneck_ = Bottleneck::kNone;
  }
  validation_time_ = now + kValidationInterval;
  peak_bytes_ = 0;
}

void CongestionWindow::record_attempt(MonotonicTime now, uint64_t size_bytes,
                                      uint64_t bytes_in_flight) {
  bytes_in_flight_ = bytes_in_flight;
  peak_bytes_ = std::max(peak_bytes_, bytes_in_flight);
  if (!is_paced()) return;
  const auto share = static_cast<int64_t>(std::min(size_bytes, size_bytes_));
  next_send_time_ = std::max(next_send_time_, now - kPacingBurst) +
                    pacing_latency_ * share / static_cast<int64_t>(size_bytes_);
}

void CongestionWindow::handle_sample(const Sample& sample) {
  is_contended_ = sample.advice.is_contended != 0;
  max_part_bytes_ = std::min<uint64_t>(sample.advice.max_part_bytes, kMaxRequestBytes);
  const Duration latency = sample.get_latency();
  mean_latency_ += (latency - mean_latency_) / 8;
  pacing_latency_ = std::min(pacing_latency_ + (latency - pacing_latency_) / 8, 2 * latency);
  const auto sole_bytes = static_cast<uint64_t>(to_seconds(mean_latency_) * kMinSoleBytesPerSecond);
  min_bytes_ = sample.is_sole ? std::clamp(sole_bytes, kBlockBytes, kMaxSoleBytes) : kBlockBytes;
  if (limit_time_ >= sample.send_time) size_bytes_ = std::max(size_bytes_, min_bytes_);
  const Duration disk_time = sample.server_time - sample.buddy_round_trip.value_or(0s);
  mean_disk_time_ +=
      (std::clamp<Duration>(disk_time, 0s, kMaxDiskTimeTolerance) - mean_disk_time_) / 16;

  const MonotonicTime now = sample.reply_time;
  Duration network_excess = add_delay(kClientNetwork, sample, latency - sample.server_time);
  if (sample.buddy_round_trip) {
    network_excess =
        std::max(network_excess, add_delay(kBuddyNetwork, sample, *sample.buddy_round_trip));
  }
  const Duration excess = std::max(network_excess, add_delay(kServer, sample, sample.server_time));
  const Bottleneck bottleneck = network_excess > 0s ? Bottleneck::kNetwork
                                : excess > 0s       ? Bottleneck::kServer
                                                    : Bottleneck::kNone;
  update_bases(sample, get_min_bytes(bottleneck));

  const bool is_queueing =
      is_contended_ && size_bytes_ >= kMaxQueueingBytes && is_mean_latency_high();
  if (is_queueing) size_bytes_ = std::max(size_bytes_ - sample.size_bytes / 4, kMaxQueueingBytes);

  // An earlier attempt does not show the effect of the last decrease.
  if (sample.send_time < decrease_time_) return;
  if (bottleneck == Bottleneck::kNone) {
    late_count_ = 0;
    if (limit_time_ >= sample.send_time && !is_queueing) increase_size(sample);
    return;
  }
  if (late_count_++ == 0) {
    late_start_ = now;
    late_excess_ = excess;
  }
  late_excess_ = std::min(late_excess_, excess);
  if (sample.send_time >= late_start_ && now >= late_start_ + kMinLateDuration &&
      (late_count_ >= kMinLateCount || late_excess_ > kSevereExcess)) {
    late_count_ = 0;
    if (is_busy_since(sample.send_time)) decrease_size(sample, bottleneck);
  }
}

void CongestionWindow::handle_loss() {
  size_bytes_ = kBlockBytes;
  bottleneck_ = Bottleneck::kNone;
  is_contended_ = true;
}

bool CongestionWindow::is_busy_since(MonotonicTime time) const {
  return limit_time_ >= time || bytes_in_flight_ > kInitialBytes;
}

uint64_t CongestionWindow::get_min_bytes(Bottleneck bottleneck) const {
  if (!is_contended_) return kMinUncontendedBytes;
  return bottleneck == Bottleneck::kServer ? kMinServerLimitedBytes : min_bytes_;
}

// A queue matters in proportion to the rest of a request's latency. The disk's time also rises when
// the processors are short, which delays the network stages although no link is full.
Duration CongestionWindow::get_network_tolerance() const {
  if (!is_contended_) return kUncontendedTolerance;
  const double block_count = static_cast<double>(size_bytes_) / kBlockBytes;
  return kMinNetworkTolerance + mean_disk_time_ +
         from_seconds(to_seconds(kSmallWindowTolerance) / std::sqrt(block_count));
}

bool CongestionWindow::is_mean_latency_high() const {
  Duration limit = kMeanLatencyTolerance;
  for (const PathDelay& stage : stages_) limit += 2 * stage.get_base();
  return mean_latency_ > limit;
}

Duration CongestionWindow::add_delay(Stage stage, const Sample& sample, Duration delay) {
  PathDelay& path = stages_[stage];
  // Otherwise the changes of a queue that busy volumes cause would raise their own tolerance.
  const bool is_path_unloaded =
      size_bytes_ <= min_bytes_ || !is_busy_since(sample.send_time) ||
      (bytes_in_flight_ <= kInitialBytes && sample.other_bytes <= 4 * kInitialBytes);
  if (is_path_unloaded) path.update_jitter(sample.send_time, sample.reply_time, delay);
  const Duration queue_delay = path.add_sample(sample.reply_time, delay);
  const Duration tolerance = stage == kServer ? kServerTolerance : get_network_tolerance();
  // On a path with much jitter, a smaller window would make a large request time out.
  const Duration max_jitter_tolerance =
      size_bytes_ < kInitialBytes ? Duration::max() : kMaxJitterTolerance;
  return queue_delay -
         std::max(tolerance, std::min(kJitterFactor * (path.get_jitter() - kIgnoredJitter),
                                      max_jitter_tolerance));
}

void CongestionWindow::update_bases(const Sample& sample, uint64_t min_bytes) {
  if (size_bytes_ <= min_bytes || !is_busy_since(period_start_)) {
    const Duration period =
        std::max(kMinBasePeriod, kMinRoundTripsPerBasePeriod * sample.get_latency());
    if (sample.reply_time < period_start_ + period) return;
    std::ranges::for_each(stages_, &PathDelay::raise_base);
  }
  period_start_ = sample.reply_time;
  std::ranges::for_each(stages_, &PathDelay::start_period);
}

// Until the first decrease, the window doubles per round trip. Later a small one grows by a larger
// share than a large one, so that competing volumes converge.
void CongestionWindow::increase_size(const Sample& sample) {
  const bool is_starting = bottleneck_ == Bottleneck::kNone;
  size_bytes_ = std::max({size_bytes_, get_size_bytes(kClientBurstBytes),
                          is_starting ? std::min(bytes_in_flight_, kClientBurstBytes) : 0});
  const auto size_bytes = static_cast<double>(size_bytes_);
  const double round_share = std::min(static_cast<double>(sample.size_bytes) / size_bytes, 1.0);
  timely_round_count_ += round_share;
  const double step_bytes =
      std::sqrt(size_bytes * kIncreaseScaleBytes) *
      (1 + timely_round_count_ / kRoundsPerAcceleration) *
      std::max(1.0, to_seconds(sample.get_latency()) / to_seconds(kMaxRoundDuration));
  const double increase_bytes =
      std::ceil(round_share * (is_starting ? size_bytes : std::min(step_bytes, size_bytes)));
  size_bytes_ = std::min(size_bytes_ + static_cast<uint64_t>(increase_bytes), kMaxBytesInFlight);
}

// By the share of the latency that is excess.
void CongestionWindow::decrease_size(const Sample& sample, Bottleneck bottleneck) {
  const double share = std::clamp(to_seconds(late_excess_) / to_seconds(sample.get_latency()),
                                  kMinDecreaseShare, kMaxDecreaseShare);
  const auto used_bytes = static_cast<double>(std::min(size_bytes_, bytes_in_flight_));
  size_bytes_ = std::max(static_cast<uint64_t>(used_bytes * (1 - share)),
                         std::min(size_bytes_, get_min_bytes(bottleneck)));
  bottleneck_ = bottleneck;
  decrease_time_ = sample.reply_time;
  timely_round_count_ = 0;
  std::ranges::for_each(stages_, &PathDelay::handle_congestion);
}

}  // namespace buddy
