#include "server/fill_flow.h"

#include <algorithm>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

constexpr uint32_t kUnavailableVolumePriority = 0;
// Such a fill ends an outage, so it may delay other volumes, but heartbeats must stay timely.
constexpr Duration kUrgentAllowedDelay = 40ms;
// Between idle servers, which have no write latency to learn a slow or noisy disk from.
constexpr Duration kIdleAllowedDelay = 20ms;
// The window grows with each reply, so it would take seconds to leave the usual floor.
constexpr uint64_t kIdleMinBytesPerSecond = 256 * kKiB;
// A server's flows together may always keep this share of one block in flight at the usual write
// latency. That delays no guest, and ends a small fill although another cause has raised all
// delays. Below their ceilings, they may keep that share of a whole frame in flight.
constexpr double kMinBlockShare = 0.05;
constexpr size_t kMaxOpenFills = 4;
constexpr Duration kReconnectDelay = 500ms;
constexpr Duration kMinRateRequestInterval = 500ms;
constexpr Duration kReplyTimeout = 5s;
// Exceeds a lease and the delay of a reply together.
constexpr Duration kMaxTargetClockLag = 2 * kReplyTimeout;

}  // namespace

FillFlow::FillFlow(FlowContext& context, DiskId target)
    : context_(context),
      runtime_(context.host.get_runtime()),
      target_(target),
      advance_timer_(runtime_.create_timer([this] { advance_flow(); })) {}

bool FillFlow::is_idle() const {
  return fills_.empty() && repairs_.empty() && !connection_ &&
         pacer_.get_rate(runtime_.get_time()) == 0;
}

void FillFlow::add_order(const proto::FillOrder& order) {
  const FillKey key{order.priority(), Epoch{order.number()}};
  if (fills_.contains(key)) return;
  cancel_orders_through(VolumeId{order.volume()}, key.second);
  fills_[key].order = order;
  schedule_advance();
}

void FillFlow::cancel_order(Epoch number) {
  const auto is_cancelled = [&](const auto& entry) { return entry.first.second == number; };
  if (std::erase_if(fills_, is_cancelled) > 0) schedule_advance();
}

void FillFlow::cancel_orders_through(VolumeId volume, Epoch number) {
  const auto is_cancelled = [&](const auto& entry) {
    return VolumeId{entry.second.order.volume()} == volume && entry.first.second <= number;
  };
  if (std::erase_if(fills_, is_cancelled) > 0) schedule_advance();
}

void FillFlow::add_repair_reply(const std::shared_ptr<PeerLink>& link,
                                const BackgroundBlockRequest& message, Buffer data) {
  const MonotonicTime now = runtime_.get_time();
  if (MonotonicTime(Duration(message.target_time)) >= target_expiry_) {
    pacer_.set_lease(0, pacer_.get_expiry(), now);
  }
  repairs_.drop_expired_replies(now);
  repairs_.add_reply(link, message.request.request_id, std::move(data), now);
  request_repair_rate();
  schedule_advance();
}

void FillFlow::request_repair_rate() {
  const MonotonicTime now = runtime_.get_time();
  if (repairs_.empty() || now < next_rate_request_time_ || context_.host.get_control_session() == 0)
    return;
  next_rate_request_time_ = now + kMinRateRequestInterval;
  context_.host.get_control_batch().add_repair_targets(to_integer(target_));
}

void FillFlow::set_lease(const proto::FlowRate& rate, MonotonicTime expiry,
                         MonotonicTime target_expiry) {
  lease_ = rate;
  pacer_.set_lease(rate.bytes_per_second(), expiry, runtime_.get_time());
  target_expiry_ = target_expiry;
  check_target_expiry();
  schedule_advance();
}

void FillFlow::check_target_expiry() {
  if (target_time_ >= target_expiry_ && !is_bug_seeded("lease_ignores_target_clock")) {
    pacer_.set_lease(0, pacer_.get_expiry(), runtime_.get_time());
  }
}

void FillFlow::record_delay(const SentFrame& sent, const FillReply& reply) {
  const Duration reply_delay = runtime_.get_time() - sent.send_time;
  // The source's disk and the path to the target's disk each delay other foreground requests.
  const Duration delay = std::max(sent.read_delay, reply_delay);
  BackgroundLimits limits = context_.baseline.get_limits();
  const Duration usual_delay =
      std::max<Duration>(context_.baseline.get_median().value_or(delay), 1us);
  const bool is_replay = !fills_.empty() && !fills_.begin()->second.order.is_full_copy();
  // A busy event loop may have no capacity for that floor.
  const bool has_replay_floor =
      is_replay && context_.host.get_advice(VolumeId{}, runtime_.get_time()).is_processor_busy == 0;
  const auto server_floor =
      std::max(static_cast<uint64_t>(kMinBlockShare * kBlockBytes / to_seconds(usual_delay)),
               has_replay_floor ? context_.baseline.get_replay_floor() : 0);
  const size_t flow_count = std::max<size_t>(context_.leased_flow_count, 1);
  limits.min_bytes_per_second = std::max(lease_.min_bytes_per_second(), server_floor / flow_count);
  limits.min_request_share = kMinBlockShare / static_cast<double>(flow_count);
  limits.is_competing = lease_.is_rebuild();
  const bool is_idle = reply.is_idle != 0 && context_.statistics.is_idle(runtime_.get_time());
  if (is_idle) {
    limits.allowed_delay = std::max(limits.allowed_delay, kIdleAllowedDelay);
    limits.min_bytes_per_second = std::max(limits.min_bytes_per_second, kIdleMinBytesPerSecond);
  } else {
    limits.max_bytes_per_second = lease_.sufficient_bytes_per_second();
  }
  limits.calm_bytes_per_second =
      is_idle || is_urgent_ ? 0 : limits.calm_bytes_per_second / flow_count;
  if (is_urgent_) limits.allowed_delay = std::max(limits.allowed_delay, kUrgentAllowedDelay);
  // A fill reads one chunk at a time, so a slow read must be large enough for the floor.
  const double floor_bytes =
      static_cast<double>(lease_.min_bytes_per_second()) * to_seconds(sent.read_delay);
  min_chunk_bytes_ =
      lease_.is_rebuild() ? (3 * min_chunk_bytes_ + static_cast<uint64_t>(floor_bytes)) / 4 : 0;
  const uint32_t retransmitted_count =
      connection_->get_channel().count_segments().value_or(SegmentCounts{}).retransmitted;
  window_.record_round_trip(
      sent.window_bytes, reply_delay - 1us * reply.hold_microseconds,
      std::exchange(retransmitted_count_, retransmitted_count) != retransmitted_count);
  window_.record_reply(sent.window_bytes, delay, limits);
}

uint64_t FillFlow::get_chunk_bytes() const {
  const uint64_t paced_bytes = pacer_.get_chunk_bytes(runtime_.get_time());
  const uint64_t window_bytes = std::max(window_.get_request_bytes(), min_chunk_bytes_);
  return context_.is_feedback_enabled ? std::min(paced_bytes, window_bytes) : paced_bytes;
}

void FillFlow::report_progress() {
  const MonotonicTime now = runtime_.get_time();
  request_repair_rate();
  // Feedback may have been disabled.
  schedule_advance();
  for (const auto& [key, fill] : fills_) {
    if (fill.is_opened || fill.delivered_bytes > 0) report_fill(fill, false);
  }
  if (!connection_ || now <= connection_->get_channel().get_last_receive_time() + kReplyTimeout) {
    return;
  }
  const bool is_reply_overdue =
      !unanswered_frames_.empty() && now > unanswered_frames_.front().send_time + kReplyTimeout;
  // Without a lease, nothing would pay for TCP's keepalive probes.
  if (is_reply_overdue || pacer_.get_rate(now) == 0) close_connection();
}

// The first frames leave only now, and the handshake is no part of their round trip.
void FillFlow::handle_ready(Connection& /*connection*/) {
  for (SentFrame& sent : unanswered_frames_) sent.send_time = runtime_.get_time();
}

void FillFlow::handle_frame(Connection& /*connection*/, Frame& frame) {
  FillReply reply;
  if (frame.type != FrameType::kFillReply || !frame.decode_header(reply) ||
      unanswered_frames_.empty() || unanswered_frames_.front().key.second != reply.number) {
    log_event(LogLevel::kWarning, "fill_reply_invalid", "target={:016x}", target_);
    return close_connection();
  }
  target_time_ = MonotonicTime(Duration(reply.target_time));
  // A reboot has set the target's clock back, so it cannot time this lease.
  if (target_time_ + kMaxTargetClockLag < target_expiry_) target_expiry_ = target_time_;
  check_target_expiry();
  const SentFrame sent = unanswered_frames_.front();
  unanswered_frames_.pop_front();
  unanswered_bytes_ -= sent.window_bytes;
  unanswered_cost_.forward_bytes -= sent.cost.forward_bytes;
  unanswered_cost_.reverse_bytes -= sent.cost.reverse_bytes;
  if (sent.is_open) {
    window_.record_empty_round_trip(runtime_.get_time() - sent.send_time -
                                    1us * reply.hold_microseconds);
  } else {
    record_delay(sent, reply);
  }
  schedule_advance();

  const auto found = fills_.find(sent.key);
  if (found == fills_.end()) return;
  Fill& fill = found->second;
  if (reply.is_refused != 0 || (!sent.is_open && reply.next_block == kMaxVolumeBlocks)) {
    if (reply.is_refused != 0) report_fill(fill, true);
    fills_.erase(found);
  } else if (sent.is_open) {
    for (const SentChunk& chunk : std::exchange(fill.unanswered_chunks, {})) {
      if (chunk.first_block < reply.next_block) fill.delivered_bytes += chunk.payload_bytes;
    }
    fill.source =
        std::make_unique<FillSource>(context_.host, fill.order, reply.next_block, [this, &fill] {
          fill.read_delay = runtime_.get_time() - fill.read_start_time;
          schedule_advance();
        });
  } else {
    fill.delivered_bytes += sent.chunk.payload_bytes;
  }
}

void FillFlow::handle_close(Connection& /*connection*/, const Error& /*error*/) {
  close_connection();
}

void FillFlow::charge_traffic() {
  const auto traffic = connection_ ? connection_->get_channel().measure_traffic() : std::nullopt;
  if (!traffic) return;
  const StreamTraffic previous = std::exchange(charged_traffic_, *traffic);
  pacer_.charge_traffic(
      {traffic->sent_bytes - std::min(previous.sent_bytes, traffic->sent_bytes),
       traffic->received_bytes - std::min(previous.received_bytes, traffic->received_bytes)},
      {unanswered_cost_.forward_bytes + kConnectionCost.forward_bytes,
       unanswered_cost_.reverse_bytes + kConnectionCost.reverse_bytes},
      runtime_.get_time());
}

void FillFlow::close_connection() {
  charge_traffic();
  connection_.reset();
  charged_traffic_ = {};
  retransmitted_count_ = 0;
  unanswered_cost_ = {};
  target_time_ = MonotonicTime::min();
  for (const SentFrame& sent : std::exchange(unanswered_frames_, {})) {
    const auto fill = fills_.find(sent.key);
    if (fill != fills_.end() && !sent.is_open) fill->second.unanswered_chunks.push_back(sent.chunk);
  }
  unanswered_bytes_ = 0;
  for (auto& [key, fill] : fills_) {
    fill.is_opened = false;
    fill.source.reset();
  }
  next_connect_time_ = runtime_.get_time() + add_jitter(runtime_, kReconnectDelay);
  schedule_advance();
}

void FillFlow::schedule_advance(Duration delay) {
  advance_timer_->start(delay);
}

void FillFlow::advance_flow() {
  const MonotonicTime now = runtime_.get_time();
  charge_traffic();
  repairs_.drop_expired_replies(now);
  if (pacer_.get_rate(now) == 0) return;
  if (!std::exchange(is_fill_turn_, false) && !repairs_.empty()) {
    if (!try_pay(RepairReplyQueue::compute_reply_cost(), /*is_repair=*/true)) return;
    repairs_.send_reply(now);
  }
  advance_fills();
  if (!is_fill_turn_ && !repairs_.empty()) schedule_advance();
}

void FillFlow::advance_fills() {
  const MonotonicTime now = runtime_.get_time();
  if (fills_.empty()) return;
  const bool is_urgent = fills_.begin()->second.order.priority() == kUnavailableVolumePriority;
  if (std::exchange(is_urgent_, is_urgent) != is_urgent) window_ = {};
  if (!connection_) {
    if (now < next_connect_time_) return schedule_advance(next_connect_time_ - now);
    if (!try_pay(kConnectionCost)) return;
    Connection::Handler& handler = *this;
    connection_ = std::make_unique<Connection>(
        runtime_, context_.addresses.get(target_).fill_address(), context_.credential, handler);
    connection_->get_channel().set_low_priority();
  }
  // A slow connect, a closed window or a pause must not delay bytes beyond the lease.
  if (!is_bug_seeded("fill_source_sends_after_its_lease")) {
    connection_->get_channel().set_send_deadline(pacer_.get_expiry());
  }
  bool can_send = true;
  size_t open_count = 0;
  for (auto& [key, fill] : fills_) {
    can_send = can_send && advance_fill(key, fill);
    if (fill.source && fill.source->can_read()) {
      fill.read_start_time = now;
      fill.source->read_chunk(get_chunk_bytes(), get_fill_class(lease_.is_rebuild()));
    }
    const bool is_finished = fill.source && fill.source->is_finished();
    if (!is_finished && ++open_count == kMaxOpenFills) break;
  }
}

bool FillFlow::advance_fill(const FillKey& key, Fill& fill) {
  if (!fill.is_opened) {
    fill.is_opened = try_send(key, fill,
                              FillOpen{VolumeId{fill.order.volume()}, key.second, target_,
                                       decode_restore_point(fill.order)},
                              FillSource::encode_ranges(fill.order));
    return fill.is_opened;
  }
  if (!fill.source) return true;
  const auto& chunk = fill.source->get_chunk();
  if (!chunk) return true;
  // The rate has fallen since the chunk was read, and it would now exceed a burst. Or the frames
  // have grown, and a second read costs less than a further frame.
  const uint64_t chunk_bytes = get_chunk_bytes();
  if (chunk->is_oversized(chunk_bytes) || chunk->is_undersized(chunk_bytes)) {
    fill.source->discard_chunk();
    return true;
  }
  FillData header = chunk->header;
  header.is_rebuild = lease_.is_rebuild() ? 1 : 0;
  if (!try_send(key, fill, header, chunk->payload)) return false;
  unanswered_frames_.back().chunk = {header.first_block, chunk->payload.size()};
  context_.statistics.record_fill(chunk->data_bytes, fill.order.is_full_copy());
  fill.source->advance();
  return true;
}

bool FillFlow::try_pay(FillCost cost, bool is_repair) {
  const Duration delay = pacer_.try_consume(cost, runtime_.get_time());
  if (delay > Duration::zero()) {
    is_fill_turn_ = !is_repair && has_repair_paid_last_;
    schedule_advance(delay);
    return false;
  }
  has_repair_paid_last_ = is_repair;
  return true;
}

template <typename Header>
bool FillFlow::try_send(const FillKey& key, const Fill& fill, const Header& header,
                        const Buffer& payload) {
  const MonotonicTime now = runtime_.get_time();
  const uint64_t rate = pacer_.get_rate(now);
  if (rate == 0 || unanswered_bytes_ >= compute_window_bytes(rate)) return false;
  constexpr bool kIsOpen = std::is_same_v<Header, FillOpen>;
  if (context_.is_feedback_enabled && !kIsOpen) {
    const Duration delay = window_.get_send_delay(unanswered_bytes_, now);
    if (delay != Duration::max() && delay > Duration::zero()) schedule_advance(delay);
    if (delay > Duration::zero()) return false;
  }
  const FillCost cost = compute_frame_cost(sizeof(Header) + payload.size());
  if (!try_pay(cost)) return false;
  connection_->get_channel().send(header, payload);
  // A slow disk releases all outstanding replies at once, so the window bounds those too.
  const uint64_t used_bytes =
      std::max(cost.forward_bytes,
               static_cast<uint64_t>(static_cast<double>(cost.reverse_bytes) / kMaxReverseShare));
  unanswered_frames_.push_back({key, kIsOpen, used_bytes, now, fill.read_delay, cost});
  unanswered_cost_.forward_bytes += cost.forward_bytes;
  unanswered_cost_.reverse_bytes += cost.reverse_bytes;
  if (!kIsOpen) window_.record_send(used_bytes, now);
  unanswered_bytes_ += used_bytes;
  return true;
}

void FillFlow::report_fill(const Fill& fill, bool has_failed) {
  proto::FillReport& report = *context_.host.get_control_batch().add_fill_reports();
  report.set_volume(fill.order.volume());
  report.set_number(fill.order.number());
  report.set_sent_bytes(fill.delivered_bytes);
  report.set_has_failed(has_failed);
}

}  // namespace buddy
