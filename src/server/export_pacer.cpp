#include "server/export_pacer.h"

#include "common/seeded_bug.h"
#include "rpc/rights.h"

namespace buddy {
namespace {

// The leader forgets a demand after kRateLeaseDuration.
constexpr Duration kDemandInterval = 500ms;

}  // namespace

ExportPacer::ExportPacer(ReplicaHost& host, ClientSessions& clients)
    : host_(host),
      clients_(clients),
      send_timer_(host.get_runtime().create_timer([this] { send_replies(); })) {}

bool ExportPacer::is_export(const PendingRequest& request, const ClientReply& reply) {
  return (request.header.flags & kImportFlag) != 0 && is_query(request.header.operation) &&
         reply.status == ReplyStatus::kOk && has_right(*request.peer, Right::kActAsServer) &&
         !is_bug_seeded("export_ignores_its_rate");
}

void ExportPacer::add_reply(const PendingRequest& request, const ClientReply& reply,
                            Buffer payload) {
  replies_.push_back({request.session, request.header.operation, reply, std::move(payload),
                      host_.get_runtime().get_time()});
  update_demand();
  if (!send_timer_->is_started()) send_replies();
}

void ExportPacer::apply_lease(const proto::RateLease& lease) {
  pacer_.apply_lease(lease, host_.get_runtime().get_time());
  send_replies();
}

void ExportPacer::update_demand() {
  const MonotonicTime now = host_.get_runtime().get_time();
  if (now < next_demand_time_) return;
  std::erase_if(replies_, [this](const auto& held) { return !clients_.has_session(held.session); });
  if (replies_.empty() || host_.get_control_session() == 0) return;
  next_demand_time_ = now + kDemandInterval;
  host_.get_control_batch().set_has_export_demand(true);
}

void ExportPacer::send_replies() {
  const MonotonicTime now = host_.get_runtime().get_time();
  const uint64_t rate = pacer_.get_rate(now);
  const uint64_t burst_bytes = std::max(compute_window_bytes(rate), kBlockBytes);
  for (; rate > 0 && !replies_.empty(); replies_.pop_front()) {
    HeldReply& held = replies_.front();
    // Any non-empty prefix is a valid answer.
    if (held.operation == Operation::kBlockStatus && held.payload.size() > burst_bytes)
      held.payload = held.payload.slice(0, burst_bytes / sizeof(StatusRun) * sizeof(StatusRun));
    const uint64_t size_bytes = held.payload.size();
    const FillCost cost = compute_frame_cost(sizeof(ClientReply) + size_bytes);
    if (const Duration delay = pacer_.try_consume(cost, now); delay > 0s)
      return send_timer_->start(delay);
    // The importer sizes a read by its own rate. The allocator leaves room for one burst only, so
    // the rest of a larger reply also delays the next one.
    const uint64_t excess_bytes = size_bytes - std::min(size_bytes, burst_bytes);
    pacer_.charge_traffic({cost.forward_bytes + excess_bytes, cost.reverse_bytes}, {}, now);
    held.reply.server_time += now - held.hold_start_time;
    clients_.send_reply(held.session, held.reply, std::move(held.payload));
  }
}

}  // namespace buddy
