#include "control/admin/disk_warnings.h"

#include "control/admin/verdict.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr size_t kMaxWarningCount = 10;

void add_warnings(const char* code, const std::vector<std::string>& warnings,
                  proto::ClusterStatus& status) {
  for (size_t index = 0; index < std::min(warnings.size(), kMaxWarningCount); ++index) {
    add_finding(status, proto::VERDICT_WARNING, code, warnings[index]);
  }
  if (warnings.size() <= kMaxWarningCount) return;
  add_finding(status, proto::VERDICT_WARNING, code,
              fmt::format("and {} more like the last", warnings.size() - kMaxWarningCount));
}

}  // namespace

void describe_damage(const ClusterState& state, proto::ClusterStatus& status) {
  std::vector<std::string> warnings;
  uint64_t total_count = 0;
  for (const Disk* disk : state.disks_by_index) {
    uint64_t block_count = 0;
    std::vector<VolumeId> volumes;
    for (const proto::CopyDamage& damage : disk->damage.copies()) {
      if (!disk->volumes.contains(VolumeId{damage.volume()})) continue;
      block_count += damage.block_count();
      volumes.push_back(VolumeId{damage.volume()});
    }
    if (volumes.empty()) continue;
    total_count += block_count;
    warnings.push_back(fmt::format("server {} has {} damaged block(s) in {} volume(s), such as {}",
                                   disk->server->name, block_count, volumes.size(),
                                   state.volumes.find(volumes.front())->name));
  }
  status.mutable_traffic()->set_damaged_block_count(total_count);
  add_warnings("blocks_damaged", warnings, status);
}

void describe_refusals(const LeaderContext& context, proto::ClusterStatus& status) {
  std::vector<std::string> warnings;
  for (const auto& [name, refusal] : context.registration_refusals) {
    if (context.runtime.get_time() >= refusal.expiry_time) continue;
    warnings.push_back(fmt::format("server {} is refused: {}", quote_text(name), refusal.reason));
  }
  add_warnings("server_refused", warnings, status);
}

}  // namespace buddy
