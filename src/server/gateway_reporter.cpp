#include "server/gateway_reporter.h"

#include "rpc/timing.h"

namespace buddy {
namespace {

// Bounds the time for which a call occupies the event loop.
constexpr size_t kMaxScannedReplicas = 4096;

}  // namespace

void GatewayReporter::send_reports_if_due() {
  Runtime& runtime = host_.get_runtime();
  if (std::exchange(session_, host_.get_control_session()) != host_.get_control_session()) {
    reported_epochs_.clear();
    next_volume_ = {};
    next_scan_time_ = runtime.get_time() + add_jitter(runtime, kFirstReportDelay);
  }
  if (session_ == 0 || runtime.get_time() < next_scan_time_ || host_.is_mass_failover()) return;
  const auto& replicas = replicas_.get_replicas();
  auto entry = replicas.lower_bound(next_volume_);
  for (size_t count = 0; entry != replicas.end() && count < kMaxScannedReplicas; ++entry, ++count) {
    const auto& [volume, replica] = *entry;
    const Epoch epoch = replica.get_view().epoch;
    if (!replica.is_primary() || std::exchange(reported_epochs_[volume], epoch) == epoch) continue;
    const AttachmentState& state = host_.get_store().find_copy(volume)->attachment;
    report_gateways(host_, volume, decode_table(state.table).value());
  }
  next_volume_ = entry == replicas.end() ? VolumeId{} : entry->first;
  if (entry != replicas.end()) return;
  std::erase_if(reported_epochs_,
                [&](const auto& reported) { return !replicas.contains(reported.first); });
  next_scan_time_ = runtime.get_time() + kReportInterval;
}

}  // namespace buddy
