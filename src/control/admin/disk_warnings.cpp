#include "control/admin/disk_warnings.h"

#include "common/name_list.h"
#include "control/admin/verdict.h"
#include "control/admin/volume_health.h"
#include "control/restore/reported_volume.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr size_t kMaxWarningCount = 10;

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

}  // namespace

void add_warnings(const char* code, const std::vector<std::string>& warnings,
                  proto::ClusterStatus& status) {
  for (size_t index = 0; index < std::min(warnings.size(), kMaxWarningCount); ++index) {
    add_finding(status, proto::VERDICT_WARNING, code, warnings[index]);
  }
  if (warnings.size() <= kMaxWarningCount) return;
  add_finding(status, proto::VERDICT_WARNING, code,
              fmt::format("and {} more like the last", warnings.size() - kMaxWarningCount));
}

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
  report_volumes(
      state.volumes_with_saved_tail, proto::VERDICT_WARNING, "writes_possibly_lost",
      "volumes continued without their last writes, which were acknowledged if a vouched disk was "
      "old, or if the volume's writer has been fenced for their loss: {}; check each one's data, "
      "attach a fenced writer again, and run `buddy vouch --clear-report`");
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

void describe_refusals(const Registrar& registrar, proto::ClusterStatus& status) {
  std::vector<std::string> warnings;
  for (const auto& [name, reason] : registrar.list_refusals()) {
    warnings.push_back(fmt::format("server {} is refused: {}", quote_text(name), reason));
  }
  add_warnings("server_refused", warnings, status);
}

}  // namespace buddy
