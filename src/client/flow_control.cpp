#include "client/flow_control.h"

#include <algorithm>
#include <utility>

#include "health/stall_bound.h"

namespace buddy {
namespace {

// Bulk requests may queue for 1.5 times the network's base delay, within these limits.
constexpr Duration kMinBulkQueueDelay = 2500us;
constexpr Duration kMaxBulkQueueDelay = 20ms;
// Ordinary requests, bursts and re-copy keep such a queue by themselves. A volume below its demand
// would starve if it yielded to that.
constexpr Duration kQueueDelayBelowDemand = 40ms;
// At its demand alone, a volume would never clear a backlog.
constexpr double kDemandFactor = 2;
// Above the network's lowest delay.
constexpr Duration kOverloadQueueDelay = 100ms;
// The servers' queues are fair, so they may be this much longer, which does not yet count as a
// fault.
constexpr int kServerTimeDivisor = 8;
static_assert(2 * kServerTimeDivisor * kOverloadQueueDelay < kMaxDetectionTime);
constexpr Duration kOverdueLatency = 1s;
// An attempt that outlasts every failover may be in a queue that its repetitions would keep full.
constexpr Duration kLossLatency = kMaxDetectionTime;
// Above the rate that the window implies, so that the window stays the limit.
constexpr double kPacingGain = 1.25;
constexpr Duration kPacingBurst = 200us;
// A window that travels as one part leaves every link idle while the part is on another.
// A small window has fewer parts, because each costs processor time.
constexpr uint64_t kPartsPerCongestedWindow = 8;
// The queues of busy event loops empty too often to count as standing. So beside other volumes, a
// window exceeds this size only by what that rate needs for the path's base delay.
constexpr uint64_t kMaxContendedBytes = 768 * kKiB;
constexpr uint64_t kContendedBytesPerMicrosecond = kKiB;

// A smaller part costs a server more than half as much.
constexpr uint64_t kMinPartBytesOnBusyProcessor = 64 * kKiB;
constexpr Duration kAdviceLifetime = 1s;

// An attempt without data also takes a share of the windows.
uint64_t get_charge_bytes(const RequestPart& part) {
  return std::max(part.get_transfer_bytes(), kKiB);
}

// A shorter timeout than the stall bound shortens this in proportion. Otherwise every repetition of
// a request could time out at the same low rate.
Duration compute_max_send_duration(const VolumeRequest& request) {
  const Duration timeout = std::min(request.deadline - request.submit_time, kStallBound);
  return timeout * (kMaxDetectionTime / 1ms) / (kStallBound / 1ms);
}

}  // namespace

FlowControl::FlowControl(SharedState& shared) : shared_(shared) {
  ordinary_limiter_.set_rate(kMaxOrdinaryRequestsPerSecond);
}

bool FlowControl::check_window(const VolumeRequest& request, MonotonicTime now) {
  if (request.has_range() && shared_.path_delay.is_paused(reply_time_, now)) return false;
  apply_path_delay(now);
  if (overload_window_.compute_free_bytes(bytes_in_flight_ + overdue_write_bytes_, now) == 0 &&
      bytes_in_flight_ > 0) {
    return false;
  }
  if (is_ordinary(request, now)) return true;
  if (is_draining(now)) return bulk_bytes_in_flight_ == 0;
  return bulk_window_.compute_free_bytes(bulk_bytes_in_flight_, now) > 0;
}

Duration FlowControl::get_pacing_delay(const VolumeRequest& request, MonotonicTime now) const {
  return next_send_time_ <= now || is_ordinary(request, now) ? Duration::zero()
                                                             : next_send_time_ - now;
}

uint64_t FlowControl::get_part_bytes(const VolumeRequest& request, MonotonicTime now) {
  const uint64_t total_bytes = bytes_in_flight_ + overdue_write_bytes_;
  if (overload_window_.compute_free_bytes(total_bytes, now) == 0) return kBlockBytes;
  // A nearly full window is exceeded, which avoids tiny parts.
  const auto get_limit = [&](CongestionWindow& window, uint64_t used_bytes) {
    return std::max(window.compute_free_bytes(used_bytes, now), window.get_size_bytes() / 2);
  };
  uint64_t part_bytes = std::min(max_part_bytes_, get_limit(overload_window_, total_bytes));
  if (!is_ordinary(request, now)) {
    if (is_draining(now)) return kBlockBytes;
    const uint64_t window_bytes = bulk_window_.get_size_bytes();
    const uint64_t congested_bytes =
        std::max({window_bytes / kPartsPerCongestedWindow,
                  std::min(window_bytes / 2, kMaxOrdinaryRequestBytes),
                  now < busy_advice_expiry_ ? kMinPartBytesOnBusyProcessor : 0});
    part_bytes = std::min(part_bytes, bulk_window_.is_congested(now)
                                          ? congested_bytes
                                          : get_limit(bulk_window_, bulk_bytes_in_flight_));
  }
  return std::max<uint64_t>(part_bytes / kBlockBytes, 1) * kBlockBytes;
}

void FlowControl::add_attempt(RequestPart& part) {
  const MonotonicTime now = part.send_time;
  shared_.path_delay.record_attempt(reply_time_, now);
  part.charged_bytes = get_charge_bytes(part);
  bytes_in_flight_ += part.charged_bytes;
  overload_window_.add_attempt(part.charged_bytes, bytes_in_flight_, now);
  part.is_bulk = !is_ordinary(*part.request, now);
  if (!part.is_bulk) return ordinary_limiter_.consume(now, 1);
  if (part.offset_bytes <= part.request->offset_bytes) request_start_time_ = now;
  if (bulk_bytes_in_flight_ == 0)
    demand_.record_idle_time(part.request->submit_time - bulk_reply_time_);
  demand_.record_attempt(part.charged_bytes, now);
  bulk_bytes_in_flight_ += part.charged_bytes;
  bulk_window_.add_attempt(part.charged_bytes, bulk_bytes_in_flight_, now);
  if (!bulk_window_.is_congested(now)) return;
  const double share =
      static_cast<double>(part.charged_bytes) / static_cast<double>(bulk_window_.get_size_bytes());
  next_send_time_ = std::clamp(next_send_time_, now - kPacingBurst, now) +
                    from_seconds(to_seconds(mean_latency_) * std::min(share, 1.0) / kPacingGain);
}

void FlowControl::remove_attempt(RequestPart& part) {
  if (part.is_bulk) bulk_bytes_in_flight_ -= part.charged_bytes;
  bytes_in_flight_ -= std::exchange(part.charged_bytes, 0);
  overload_window_.remove_attempt(bytes_in_flight_);
  bulk_window_.remove_attempt(bulk_bytes_in_flight_);
}

void FlowControl::release_overdue_attempt(RequestPart& part, MonotonicTime now) {
  const Duration max_latency = shared_.path_delay.get_delay() + kOverdueLatency;
  if (part.charged_bytes == 0 || now <= part.send_time + max_latency) return;
  remove_attempt(part);
  overload_window_.handle_overdue_attempt();
  if (part.operation == Operation::kWrite) overdue_write_bytes_ += get_charge_bytes(part);
}

void FlowControl::finish_attempt(RequestPart& part, const ClientReply& reply) {
  if (part.charged_bytes != 0) {
    overdue_write_bytes_ = 0;
  } else if (part.operation == Operation::kWrite) {
    overdue_write_bytes_ -= std::min(overdue_write_bytes_, get_charge_bytes(part));
  }
  remove_attempt(part);
  const MonotonicTime now = shared_.runtime.get_time();
  // A primary that refuses over timely links has waited for a failover, not for a queue.
  const bool is_failover =
      reply.status != ReplyStatus::kOk &&
      std::max(now - part.send_time - reply.server_time, reply.buddy_round_trip) <= kMaxRoundTrip;
  if (now >= part.send_time + shared_.path_delay.get_delay() + kLossLatency && !is_failover)
    overload_window_.handle_loss(now);
}

void FlowControl::handle_reply(const RequestPart& part, const ClientReply& reply,
                               MonotonicTime now) {
  max_part_bytes_ = std::min<uint64_t>(reply.advice.max_part_bytes, kMaxRequestBytes);
  if (reply.advice.is_processor_busy != 0) busy_advice_expiry_ = now + kAdviceLifetime;
  const Duration latency = now - part.send_time;
  // A read's round trip to the buddy is outside its server_time, and a write's is inside.
  const Duration network_time =
      std::max(latency - reply.server_time, Duration::zero()) + reply.buddy_round_trip;
  reply_time_ = now;
  shared_.path_delay.add_sample(
      {.network_time = network_time,
       .send_time = part.send_time,
       .reply_time = now,
       .is_window_minimal = overload_window_.get_size_bytes() == kBlockBytes});
  apply_path_delay(now);
  // The upper limit forgets a pause at once.
  mean_latency_ = std::min(mean_latency_ + (latency - mean_latency_) / 8, 2 * latency);
  CongestionWindow::Sample sample{
      .size_bytes = get_charge_bytes(part),
      .send_time = part.send_time,
      .reply_time = now,
      .max_timely_delay = kOverloadQueueDelay,
      .path_delay = shared_.path_delay.get_delay(),
      .bytes_in_flight = bytes_in_flight_ + get_charge_bytes(part),
      .max_window_bytes = kMaxBytesInFlight,
      .is_request_overdue =
          part.is_bulk && now >= request_start_time_ + compute_max_send_duration(*part.request)};
  // A delay that remains at the minimum rate is the path's own.
  min_network_time_ = overload_window_.is_starved(sample)
                          ? network_time
                          : std::clamp(min_network_time_, sample.path_delay, network_time);
  sample.queue_delay = network_time - min_network_time_ + reply.server_time / kServerTimeDivisor;
  overload_window_.handle_sample(sample);

  const Duration base = base_delay_.add_sample(network_time, part.send_time, now, is_draining(now));
  if (!part.is_bulk) return;
  sample.bytes_in_flight = bulk_bytes_in_flight_ + sample.size_bytes;
  sample.queue_delay = network_time - base;
  sample.max_timely_delay = std::clamp(base * 3 / 2, kMinBulkQueueDelay, kMaxBulkQueueDelay);
  bulk_reply_time_ = now;
  if (static_cast<double>(bulk_window_.get_size_bytes()) <
      kDemandFactor * demand_.get_needed_bytes(mean_latency_)) {
    // A growing backlog would break the stall bound, so it yields only to an overload. A busy
    // event loop has no capacity for that.
    const bool has_backlog =
        now > part.request->submit_time + kOverdueLatency && now >= busy_advice_expiry_;
    sample.max_timely_delay = has_backlog ? kOverloadQueueDelay : kQueueDelayBelowDemand;
  }
  if (reply.advice.is_contended != 0) {
    sample.max_window_bytes = std::min(
        kMaxContendedBytes + kContendedBytesPerMicrosecond * (base / 1us), kMaxBytesInFlight);
  }
  bulk_window_.handle_sample(sample);
}

void FlowControl::apply_path_delay(MonotonicTime now) {
  const MonotonicTime increase_time = shared_.path_delay.get_increase_time();
  if (std::exchange(path_increase_time_, increase_time) != increase_time) restart_windows(now);
}

void FlowControl::restart_windows(MonotonicTime now) {
  base_delay_ = {};
  min_network_time_ = Duration::max();
  bulk_window_.restart_growth(now);
  overload_window_.restart_growth(now);
}

// Over a long path, growing from one block would take longer than the failover did. A write needs a
// second round trip for the buddy.
void FlowControl::handle_path_change(Duration round_trip) {
  base_delay_ = {};
  reply_time_ = MonotonicTime::min();
  if (round_trip > kMaxRoundTrip) return;
  const MonotonicTime now = shared_.runtime.get_time();
  restart_windows(now);
  overload_window_.handle_path_change(2 * round_trip, now);
}

bool FlowControl::is_draining(MonotonicTime now) const {
  return bulk_window_.is_congested(now) &&
         BaseDelay::is_drain_time(shared_.runtime.get_wall_time());
}

bool FlowControl::is_small(const VolumeRequest& request) {
  const bool has_data =
      request.operation == Operation::kRead || request.operation == Operation::kWrite;
  return !has_data || request.length_bytes <= kMaxOrdinaryRequestBytes;
}

bool FlowControl::is_ordinary(const VolumeRequest& request, MonotonicTime now) const {
  return is_small(request) && ordinary_limiter_.get_delay(now) == Duration::zero();
}

}  // namespace buddy
