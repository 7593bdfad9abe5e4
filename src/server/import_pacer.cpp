#include "server/import_pacer.h"

namespace buddy {
namespace {

// Those of a read's reply or of an Append, with the request that causes it.
constexpr uint64_t kHeaderBytes = 256;

}  // namespace

void ImportPacer::handle_message(const proto::ControllerMessage& message) {
  if (message.has_import_order()) order_ = message.import_order();
  const proto::RateLease& lease = message.rate_lease();
  if (!message.has_rate_lease() || lease.number() < lease_number_) return;
  lease_number_ = lease.number();
  const auto flow = std::ranges::find(lease.flows(), to_integer(disk_), &proto::FlowRate::target);
  pacer_.set_lease(
      flow != lease.flows().end() ? flow->bytes_per_second() : 0,
      MonotonicTime(Duration(lease.heartbeat_time())) + 1ms * lease.duration_milliseconds(),
      runtime_.get_time());
}

std::unique_ptr<SnapshotClient> ImportPacer::create_source_client() {
  const auto& addresses = order_.source_controllers();
  return create_snapshot_client(runtime_,
                                {.controller_addresses = {addresses.begin(), addresses.end()},
                                 .credential = options_.credential});
}

Duration ImportPacer::try_consume(uint64_t size_bytes) {
  return pacer_.try_consume(compute_frame_cost(size_bytes + kHeaderBytes), runtime_.get_time());
}

}  // namespace buddy
