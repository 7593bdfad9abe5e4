#include "server/fill_sender.h"

#include <algorithm>
#include <limits>

#include "replication/repair/block_repairer.h"

namespace buddy {

FillSender::FillSender(FlowContext context) : context_(context) {
  context_.host.get_repairer().set_background_sender([this](const std::shared_ptr<PeerLink>& link,
                                                            const BackgroundBlockRequest& message,
                                                            Buffer data) {
    get_flow(link->get_peer()).add_repair_reply(link, message, std::move(data));
  });
}

bool FillSender::has_orders() const {
  return std::ranges::any_of(flows_, [](const auto& entry) { return entry.second.has_orders(); });
}

void FillSender::add_order(const proto::FillOrder& order) {
  if (FillSource::accept_order(context_.host, order)) {
    return get_flow(DiskId{order.target()}).add_order(order);
  }
  proto::FillReport& report = *context_.host.get_control_batch().add_fill_reports();
  report.set_volume(order.volume());
  report.set_number(order.number());
  report.set_has_failed(true);
}

void FillSender::cancel_order(Epoch number) {
  for (auto& [target, flow] : flows_) flow.cancel_order(number);
}

void FillSender::cancel_volume_orders(VolumeId volume) {
  constexpr Epoch kMaxNumber{std::numeric_limits<uint64_t>::max()};
  for (auto& [target, flow] : flows_) flow.cancel_orders_through(volume, kMaxNumber);
}

void FillSender::cancel_all_orders() {
  flows_.clear();
  leased_rates_.clear();
}

bool FillSender::apply_lease(const proto::RateLease& lease) {
  if (lease.number() < lease_number_) return false;
  lease_number_ = lease.number();
  const auto compute_expiry = [&lease](int64_t heartbeat_time) {
    return MonotonicTime(Duration(heartbeat_time)) + 1ms * lease.duration_milliseconds();
  };
  const MonotonicTime expiry = compute_expiry(lease.heartbeat_time());
  std::map<DiskId, uint64_t> rates;
  for (const proto::FlowRate& flow : lease.flows()) {
    rates[DiskId{flow.target()}] = flow.bytes_per_second();
    get_flow(DiskId{flow.target()})
        .set_lease(flow, expiry, compute_expiry(flow.target_heartbeat_time()));
  }
  bool has_rate_fallen = false;
  for (const auto& [target, previous_rate] : leased_rates_) {
    const auto found = rates.find(target);
    if (found == rates.end()) get_flow(target).set_lease({}, expiry, {});
    has_rate_fallen |= found == rates.end() || found->second < previous_rate;
  }
  leased_rates_ = std::move(rates);
  context_.leased_flow_count = leased_rates_.size();
  return has_rate_fallen;
}

void FillSender::update_flows() {
  std::erase_if(flows_, [](const auto& entry) { return entry.second.is_idle(); });
  for (auto& [target, flow] : flows_) flow.report_progress();
}

FillFlow& FillSender::get_flow(DiskId target) {
  return flows_.try_emplace(target, context_, target).first->second;
}

}  // namespace buddy
