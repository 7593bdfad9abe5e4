#include "server/import_pacer.h"

namespace buddy {
namespace {

// Those of a read's reply or of an Append, with the request that causes it.
constexpr uint64_t kHeaderBytes = 256;
// The source holds each reply until its own lease has paid for it.
constexpr Duration kSourceTimeout = 30s;

}  // namespace

void ImportPacer::handle_message(const proto::ControllerMessage& message) {
  if (message.has_import_order()) order_ = message.import_order();
  if (message.has_rate_lease()) pacer_.apply_lease(message.rate_lease(), runtime_.get_time());
}

std::unique_ptr<SnapshotClient> ImportPacer::create_source_client() {
  const auto& addresses = order_.source_controllers();
  return create_snapshot_client(runtime_,
                                {.controller_addresses = {addresses.begin(), addresses.end()},
                                 .credential = options_.credential,
                                 .io_timeout = kSourceTimeout});
}

Duration ImportPacer::try_consume(uint64_t size_bytes) {
  return pacer_.try_consume(compute_frame_cost(size_bytes + kHeaderBytes), runtime_.get_time());
}

}  // namespace buddy
