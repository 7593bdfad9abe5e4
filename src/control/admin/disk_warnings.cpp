#include "control/admin/disk_warnings.h"

#include "common/name_list.h"
#include "common/quantities.h"
#include "control/admin/verdict.h"
#include "control/admin/volume_health.h"
#include "control/lineage/lineage_queries.h"
#include "control/placement/placement.h"
#include "control/restore/reported_volume.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr size_t kMaxWarningCount = 10;
// A file system is nearly full once its free space is below this share of the stored data.
constexpr uint64_t kMinFreePercentOfData = 25;

void add_warnings(const char* code, const std::vector<std::string>& warnings,
                  proto::ClusterStatus& status) {
  for (size_t index = 0; index < std::min(warnings.size(), kMaxWarningCount); ++index) {
    add_finding(status, proto::VERDICT_WARNING, code, warnings[index]);
  }
  if (warnings.size() <= kMaxWarningCount) return;
  add_finding(status, proto::VERDICT_WARNING, code,
              fmt::format("and {} more like the last", warnings.size() - kMaxWarningCount));
}

std::string choose_remedy(const ClusterState& state, const Volume& volume, bool is_snapshot) {
  for (const Copy& copy : volume.copies) {
    if (copy.disk != volume.primary && state.awaits_repair(volume, volume.primary, copy.disk)) {
      return fmt::format(
          "make server {} reachable and its disk readable, which may have the blocks intact",
          state.disks.find(copy.disk)->server->name);
    }
  }
  return is_snapshot ? "copy what is needed from the snapshot and delete it; no write repairs it"
                     : "if a read of these 4 KiB still fails, overwrite them";
}

// One warning per volume that would fit on a server outside its pair, but not with its snapshots.
std::vector<std::string> list_rebuild_warnings(const ClusterState& state,
                                               const HeartbeatMonitor& monitor) {
  struct Target {
    uint64_t reservable_bytes;
    const ServerRecord* server;
  };
  std::vector<Target> targets;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost || disk->server->mode != proto::MODE_ACTIVE) continue;
    targets.push_back({compute_reservable_bytes(state.settings, *disk, monitor.get_status(*disk),
                                                /*is_repair=*/true),
                       disk->server});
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

void describe_damaged_exports(const ClusterState& state, const Volume& volume,
                              proto::VolumeDescription& description) {
  const proto::CopyDamage* damage = state.disks.find(volume.primary)->find_damage(volume.id);
  if (damage == nullptr || !volume.is_complete(volume.primary)) return;
  for (const proto::VisibleDamage& visible : damage->visible_damage()) {
    const auto add_export = [&](const std::string& name) {
      proto::DamagedExport& damaged = *description.add_damaged_exports();
      damaged.set_name(name);
      damaged.set_block_count(visible.block_count());
      damaged.set_first_offset_bytes(visible.first_block() * kBlockBytes);
      damaged.set_remedy(choose_remedy(state, volume, name != volume.name));
    };
    if (visible.snapshot_sequence() == kMaxSequence) add_export(volume.name);
    for (const proto::VolumeSnapshot& snapshot : volume.get_lineage().snapshots()) {
      if (snapshot.sequence() != visible.snapshot_sequence()) continue;
      add_export(volume.name + "@" + snapshot.name());
    }
  }
}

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
    const Volume& volume = *state.volumes.find(volumes.front());
    proto::VolumeDescription description;
    describe_damaged_exports(state, volume, description);
    const auto& exports = description.damaged_exports();
    warnings.push_back(
        fmt::format("server {} has {} damaged block(s) in {} volume(s), such as {}; `buddy volume "
                    "show` has the remedy",
                    disk->server->name, block_count, volumes.size(),
                    exports.empty() ? volume.name : exports.rbegin()->name()));
  }
  status.mutable_traffic()->set_damaged_block_count(total_count);
  add_warnings("blocks_damaged", warnings, status);
}

void describe_restarts(const ClusterState& state, const std::set<std::string>& awaited_servers,
                       proto::ClusterStatus& status) {
  for (const proto::ReasonCount& reason : status.reasons()) {
    if (reason.reason() == kTruncatedMemberReason) {
      add_finding(status, proto::VERDICT_CRITICAL, "truncated_copies_wait",
                  fmt::format("restarted servers have dropped the torn or damaged last writes of "
                              "{} volume(s), which may have been acknowledged: start the absent "
                              "partners, repair disks with read errors, or give up those writes "
                              "with `buddy vouch --force`",
                              reason.volume_count()));
    }
    if (reason.reason() != kWaitingMemberReason) continue;
    add_finding(status, proto::VERDICT_CRITICAL, "restarted_servers_wait",
                fmt::format("restarted servers wait for the absent partners of {} volume(s): start "
                            "{}, or run `buddy vouch` if no restarted disk is an old copy",
                            reason.volume_count(),
                            format_names({awaited_servers.begin(), awaited_servers.end()},
                                         kMaxWarningCount)));
  }
  if (state.is_restore_unconfirmed) {
    add_finding(status, proto::VERDICT_WARNING, "restore_unconfirmed",
                fmt::format("the backup may lack servers, so new connections, changes of volumes "
                            "and the volumes of restarted servers wait; {}",
                            kRestoreRemedy));
  }
  const auto report_volumes = [&](const std::set<VolumeId>& ids, proto::Verdict severity,
                                  const char* code, fmt::format_string<std::string> format) {
    std::vector<std::string> names;
    for (const VolumeId id : ids) {
      if (const Volume* volume = state.volumes.find(id)) names.push_back(volume->name);
    }
    if (names.empty()) return;
    add_finding(status, severity, code, fmt::format(format, format_names(names, kMaxWarningCount)));
  };
  report_volumes(state.diverged_volumes, proto::VERDICT_CRITICAL, "volumes_diverged",
                 "volumes continued from an old disk and lost writes: {}; check each one's data; "
                 "`buddy volume confirm` names the copy that has those writes");
  report_volumes(state.volumes_with_saved_tail, proto::VERDICT_WARNING, "writes_possibly_lost",
                 "volumes continued without their last writes, which were acknowledged only if a "
                 "vouched disk was old: {}; check that, then run `buddy vouch --clear-report`");
}

void describe_blocked_volumes(proto::ClusterStatus& status) {
  for (const proto::ReasonCount& reason : status.reasons()) {
    if (reason.reason() == kPausedRecopyReason) {
      add_finding(status, proto::VERDICT_CRITICAL, "volumes_wait_for_budget",
                  fmt::format("a budget of 0 keeps {} volume(s) from serving, such as {}: run "
                              "`buddy budget set` with a rate above 0, or bring back their "
                              "complete copies",
                              reason.volume_count(), reason.example_volume()));
    } else if (reason.reason() == kDivergedSpareReason) {
      add_finding(status, proto::VERDICT_CRITICAL, "volumes_wait_for_spare",
                  fmt::format("{0} volume(s) need a buddy, such as {1}, but each spare server "
                              "holds a diverged copy: start or add another server, or save the "
                              "store that `buddy volume confirm {1}` names and then run `buddy "
                              "volume confirm {1} --force`",
                              reason.volume_count(), reason.example_volume()));
    }
  }
}

void describe_snapshot_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                             proto::ClusterStatus& status) {
  add_warnings("snapshot_space_low", list_rebuild_warnings(state, monitor), status);
  std::vector<std::string> warnings;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost) continue;
    const DiskStatus& disk_status = monitor.get_status(*disk);
    const uint64_t reservable_bytes = compute_reservable_bytes(state.settings, *disk, disk_status);
    bool is_low = is_nearly_full(state.settings, *disk, disk_status);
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
                                proto::ClusterStatus& status) {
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
      is_low |= is_nearly_full(state.settings, disk, monitor.get_status(disk)) || lacks_space;
    }
    if (!is_low || quarantined_bytes == 0) continue;
    warnings.push_back(fmt::format(
        "quarantined stores occupy {} of the capacity of server {}: move its `*.quarantined-*` "
        "files to another file system, or delete them if every volume is healthy",
        format_size(quarantined_bytes), name));
  }
  add_warnings("quarantine_space_low", warnings, status);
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

void describe_refusals(const Registrar& registrar, proto::ClusterStatus& status) {
  std::vector<std::string> warnings;
  for (const auto& [name, reason] : registrar.list_refusals()) {
    warnings.push_back(fmt::format("server {} is refused: {}", quote_text(name), reason));
  }
  add_warnings("server_refused", warnings, status);
}

}  // namespace buddy
