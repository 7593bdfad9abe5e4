#include "control/space/space_warnings.h"

#include "common/quantities.h"
#include "control/admin/disk_warnings.h"
#include "control/lineage/lineage_queries.h"

namespace buddy {
namespace {

// A file system is nearly full once its free space is below this share of the stored data.
constexpr uint64_t kMinFreePercentOfData = 25;

uint64_t compute_percent(uint64_t size_bytes, const Disk& disk) {
  return (size_bytes * 100 + disk.capacity_bytes / 2) / std::max<uint64_t>(disk.capacity_bytes, 1);
}

// One warning per volume that would fit on a server outside its pair, but not with its snapshots.
std::vector<std::string> list_rebuild_warnings(const ClusterState& state,
                                               const LedgerSource& get_ledger) {
  struct Target {
    uint64_t reservable_bytes;
    const ServerRecord* server;
  };
  std::vector<Target> targets;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost || disk->server->mode != proto::MODE_ACTIVE) continue;
    targets.push_back(
        {get_ledger(*disk).get_reservable_bytes({CopyPurpose::kRebuild}), disk->server});
  }
  std::ranges::sort(targets, std::greater(), &Target::reservable_bytes);
  std::vector<std::string> warnings;
  state.volumes.visit_values([&](const Volume& volume) {
    const uint64_t reserved_bytes = volume.get_reserved_bytes();
    if (reserved_bytes == volume.size_bytes) return;
    const auto best = std::ranges::find_if(targets, [&](const Target& target) {
      return std::ranges::none_of(target.server->disks,
                                  [&](DiskId id) { return volume.is_member(id); });
    });
    if (best == targets.end() || best->reservable_bytes < volume.size_bytes ||
        best->reservable_bytes >= reserved_bytes) {
      return;
    }
    warnings.push_back(
        fmt::format("volume {} needs {} with its snapshots, but no other server has more than {} "
                    "to rebuild it: delete snapshots or add servers",
                    volume.name, format_size(reserved_bytes), format_size(best->reservable_bytes)));
  });
  return warnings;
}

}  // namespace

void describe_snapshot_space(const ClusterState& state, const LedgerSource& get_ledger,
                             proto::ClusterStatus& status) {
  add_warnings("snapshot_space_low", list_rebuild_warnings(state, get_ledger), status);
  std::vector<std::string> warnings;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost) continue;
    const uint64_t reservable_bytes = get_ledger(*disk).get_reservable_bytes();
    bool is_low = get_ledger(*disk).is_nearly_full();
    if (!is_low && disk->snapshot_bytes < reservable_bytes) continue;
    std::pair<uint64_t, std::string_view> largest;
    for (const VolumeId id : disk->volumes) {
      const Volume& volume = *state.volumes.find(id);
      const uint64_t bytes = volume.get_lineage().snapshot_bytes();
      if (bytes == 0 || !volume.find_copy(disk->id)->is_reserved) continue;
      is_low |= estimate_new_snapshot_bytes(volume, volume.get_lineage().held_bytes()) >=
                reservable_bytes;
      largest = std::max(largest, {bytes, volume.name});
    }
    if (!is_low || disk->snapshot_bytes == 0) continue;
    warnings.push_back(fmt::format(
        "server {} is nearly full, and snapshots reserve {} there, most for volume {} ({}): delete "
        "snapshots (see `buddy snapshot list`) or add servers",
        disk->server->name, format_size(disk->snapshot_bytes), largest.second,
        format_size(largest.first)));
  }
  add_warnings("snapshot_space_low", warnings, status);
}

void describe_quarantined_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                                const LedgerSource& get_ledger, proto::ClusterStatus& status) {
  const bool lacks_space =
      std::ranges::count(status.findings(), "recovery_lacks_space", &proto::Finding::code) > 0;
  std::vector<std::string> warnings;
  for (const auto& [name, server] : state.servers) {
    uint64_t quarantined_bytes = 0;
    bool is_low = false;
    for (const DiskId id : server.disks) {
      const Disk& disk = *state.disks.find(id);
      if (!monitor.is_alive(disk)) continue;
      quarantined_bytes += monitor.get_status(disk).quarantined_bytes;
      is_low |= get_ledger(disk).is_nearly_full() || lacks_space;
    }
    if (!is_low || quarantined_bytes == 0) continue;
    warnings.push_back(fmt::format(
        "quarantined stores occupy {} of the capacity of server {}: move its `*.quarantined-*` "
        "files to another file system, or delete them if every volume is healthy",
        format_size(quarantined_bytes), name));
  }
  add_warnings("quarantine_space_low", warnings, status);
}

void describe_overcommitted_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                                  const LedgerSource& get_ledger, proto::ClusterStatus& status) {
  std::vector<const Disk*> disks;
  for (const Disk* disk : state.disks_by_index) {
    if (monitor.is_alive(*disk) && get_ledger(*disk).is_filling()) disks.push_back(disk);
  }
  std::ranges::stable_sort(disks, std::greater(), [&](const Disk* disk) {
    return compute_percent(monitor.get_status(*disk).used_bytes, *disk);
  });
  std::vector<std::string> warnings;
  for (const Disk* disk : disks) {
    const DiskStatus& disk_status = monitor.get_status(*disk);
    const std::string outlook =
        disk_status.is_exhausted
            ? "so its writes wait or move to other servers"
            : fmt::format("and about {}% in an hour",
                          compute_percent(get_ledger(*disk).get_forecast_bytes(), *disk));
    warnings.push_back(fmt::format(
        "server {} has reserved {}% of its capacity and stores {}%, {}; a zone's outage needs the "
        "space above {}%: add servers, or trim or delete volumes",
        disk->server->name, compute_percent(disk->reserved_bytes, *disk),
        compute_percent(disk_status.used_bytes, *disk), outlook,
        compute_percent(get_ledger(*disk).get_limit_bytes(/*is_rebuild=*/false), *disk)));
  }
  add_warnings("overcommitted_space_low", warnings, status);
}

void describe_file_system_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                                proto::ClusterStatus& status) {
  std::vector<std::string> warnings;
  for (const auto& [name, server] : state.servers) {
    uint64_t free_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t capacity_bytes = 0;
    for (const DiskId id : server.disks) {
      const Disk& disk = *state.disks.find(id);
      if (!monitor.is_alive(disk)) continue;
      const DiskStatus& disk_status = monitor.get_status(disk);
      free_bytes += std::min(disk_status.file_system_free_bytes, disk.capacity_bytes);
      used_bytes += disk_status.used_bytes;
      capacity_bytes += disk.capacity_bytes;
    }
    if (used_bytes + free_bytes >= capacity_bytes ||
        free_bytes >= used_bytes / 100 * kMinFreePercentOfData) {
      continue;
    }
    warnings.push_back(fmt::format(
        "the file system of server {} has only {} free, although its volumes use {} of a capacity "
        "of {}: free or add space there, or delete volumes, before writes fail",
        name, format_size(free_bytes), format_size(used_bytes), format_size(capacity_bytes)));
  }
  add_warnings("file_system_space_low", warnings, status);
}

}  // namespace buddy
