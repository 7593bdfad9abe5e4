#include "fleet/model_flow.h"

#include "fleet/model_server.h"

namespace buddy::fleet {
namespace {

// A leased rate includes each block's version and checksum, and the frame headers.
constexpr double kFramingFactor = 1.008;
// The reverse link's bytes per byte of the stream.
constexpr double kAcknowledgementFactor = double{kPacketHeaderBytes} / (2 * kSegmentBytes);
// Opening and finishing a fill.
constexpr double kFillOverheadBytes = 256;

}  // namespace

ModelFlow::ModelFlow(FleetModel& model, DiskId source, DiskId target)
    : model_(model),
      source_(source),
      target_(target),
      path_(model.get_load().get_path(get_server_index(source), get_server_index(target))),
      completion_event_(model.get_world(), nullptr, [this] { update_progress(); }) {}

MonotonicTime ModelFlow::get_source_time() const {
  return model_.get_server(source_).get_host().get_time();
}

void ModelFlow::add_order(const proto::FillOrder& order) {
  update_progress();
  std::erase_if(orders_, [&](const auto& entry) {
    return entry.second.volume->id == VolumeId{order.volume()} &&
           entry.first.second <= order.number();
  });
  ModelVolume& volume = model_.get_volume(order.volume());
  volume.advance_log(model_.get_world().get_time());
  const SequenceRange range = {order.ranges(0).after(), order.ranges(0).through()};
  ModelCopy& copy = model_.add_copy(volume, target_);
  if (std::exchange(copy.fill_range, range) != range) copy.fill_range_bytes = 0;
  const double size_bytes = std::max(0.0, volume.count_range_bytes(range) - copy.fill_range_bytes);
  orders_[{order.priority(), order.number()}] = {&volume, range, order.is_full_copy(),
                                                 size_bytes + kFillOverheadBytes};
  update_progress();
}

void ModelFlow::cancel_order(uint64_t number) {
  update_progress();
  std::erase_if(orders_, [&](const auto& entry) { return entry.first.second == number; });
}

void ModelFlow::set_lease(uint64_t bytes_per_second, MonotonicTime expiry) {
  pacer_.set_lease(bytes_per_second, expiry, get_source_time());
  update_progress();
  lease_expiry_ = expiry;
}

double ModelFlow::get_paced_rate() const {
  if (orders_.empty() || !model_.is_connected(source_, target_)) return 0;
  return static_cast<double>(pacer_.get_rate(get_source_time())) / kFramingFactor;
}

void ModelFlow::offer_load() {
  update_progress();
  offered_rate_ = get_paced_rate();
  model_.get_load().offer_fill(path_, offered_rate_);
}

void ModelFlow::apply_load() {
  bytes_per_second_ = model_.get_load().get_fill_rate(path_, offered_rate_);
  update_progress();
  if (has_orders()) report_progress(*orders_.begin());
}

void ModelFlow::update_progress() {
  const MonotonicTime now = get_source_time();
  const Duration elapsed = std::min(now, lease_expiry_) - std::exchange(progress_time_, now);
  double available_bytes = bytes_per_second_ * std::max(0.0, to_seconds(elapsed));
  while (available_bytes > 0 && !orders_.empty()) {
    Order& order = orders_.begin()->second;
    const double size_bytes = std::min(available_bytes, order.remaining_bytes);
    available_bytes -= size_bytes;
    send_bytes(order, size_bytes);
    if (order.remaining_bytes <= 0) finish_first_order();
  }
  bytes_per_second_ =
      model_.get_load().change_fill_rate(path_, bytes_per_second_, get_paced_rate());
  // The update in every second reaches later completions.
  if (bytes_per_second_ > 0 && orders_.begin()->second.remaining_bytes < bytes_per_second_) {
    completion_event_.start(
        from_seconds(orders_.begin()->second.remaining_bytes / bytes_per_second_) + 1us);
  }
}

void ModelFlow::send_bytes(Order& order, double size_bytes) {
  FleetCounters& counters = model_.get_counters();
  for (const uint32_t link : path_) {
    counters.link_bytes[link] += size_bytes * kFramingFactor * kHeaderFactor;
    counters.link_bytes[BudgetLinks::get_reverse_link(link)] += size_bytes * kAcknowledgementFactor;
  }
  const double data_bytes = std::clamp(order.remaining_bytes - kFillOverheadBytes, 0.0, size_bytes);
  order.remaining_bytes -= size_bytes;
  order.sent_bytes += data_bytes;
  (order.is_full_copy ? counters.full_copy_bytes : counters.replay_bytes) += data_bytes;
  model_.get_server(source_).count_sent_bytes(order.is_full_copy, data_bytes);
  if (ModelCopy* copy = order.volume->find_copy(target_)) {
    copy->fill_range_bytes += data_bytes;
    copy->filled_bytes += data_bytes;
  }
}

void ModelFlow::report_progress(const OrderMap::value_type& order) {
  proto::FillReport& report = *model_.get_server(source_).get_control_batch().add_fill_reports();
  report.set_volume(to_integer(order.second.volume->id));
  report.set_number(order.first.second);
  report.set_sent_bytes(static_cast<uint64_t>(order.second.sent_bytes));
}

void ModelFlow::finish_first_order() {
  const auto& order = *orders_.begin();
  proto::FillResult result;
  result.set_volume(to_integer(order.second.volume->id));
  result.set_number(order.first.second);
  result.set_received_bytes(static_cast<uint64_t>(order.second.sent_bytes));
  model_.get_server(target_).get_fill_results().add_result(std::move(result));
  orders_.erase(orders_.begin());
}

}  // namespace buddy::fleet
