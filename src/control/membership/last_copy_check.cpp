#include "control/membership/last_copy_check.h"

#include <algorithm>

namespace buddy {
namespace {

constexpr size_t kMaxListedVolumeCount = 10;

}  // namespace

Result<> check_no_last_copy(LeaderContext& context, const ServerRecord& server,
                            std::span<const DiskId> disks, std::string_view remedy) {
  const HeartbeatMonitor& monitor = context.monitor;
  std::vector<std::string_view> names;
  for (const DiskId disk_id : disks) {
    // A live server's data is discarded only if it is reachable elsewhere.
    const bool is_alive = monitor.is_alive(context.get_disk(disk_id));
    const auto is_remaining = [&](const Copy& copy) {
      const Disk& disk = context.get_disk(copy.disk);
      return disk.server != &server && (!is_alive || monitor.is_alive(disk)) &&
             !context.has_pending_change(disk);
    };
    for (const VolumeId id : context.get_disk(disk_id).volumes) {
      const Volume& volume = *context.state.volumes.find(id);
      // Its record may be outdated, and a lost disk can return until the confirmation.
      if (volume.is_unconfirmed) continue;
      const bool is_intact = is_history_covered(volume, [](const Copy&) { return true; });
      // A commit in flight is about to cut the coverage of the member that it replaces.
      const IssuedGrant* grant = context.grants.find_valid_grant(id);
      const bool is_committing = grant != nullptr && grant->is_committing();
      const auto is_kept = [&](const Copy& copy) {
        return is_remaining(copy) && !context.state.awaits_repair(volume, copy.disk, disk_id) &&
               (!is_committing || !volume.is_member(copy.disk) ||
                copy.disk == grant->proposer->id || copy.disk == grant->candidate->id);
      };
      if (volume.has_started() && is_intact && !is_history_covered(volume, is_kept)) {
        names.push_back(volume.name);
      }
    }
  }
  if (names.empty()) return {};
  const size_t volume_count = names.size();
  names.resize(std::min(volume_count, kMaxListedVolumeCount));
  return make_error(ErrorCode::kFailedPrecondition,
                    "server {} holds the last copy of acknowledged data of {} volume(s): {}{}; {}",
                    server.name, volume_count, fmt::join(names, ", "),
                    volume_count > names.size() ? ", ..." : "", remedy);
}

}  // namespace buddy
