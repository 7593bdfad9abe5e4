#include "control/admin/retirement_check.h"

#include "control/membership/last_copy_check.h"

namespace buddy {
namespace {

// Whether `server` may have data of the unconfirmed `volume` that no other server has shown. The
// records may be outdated, so only reports count. A copy that has been reported may have writes of
// a configuration that no view records.
bool is_needed_for_confirmation(const LeaderContext& context, const ServerRecord& server,
                                const Volume& volume, const ReportedVolume& reports) {
  const auto is_reported_elsewhere = [&](const Copy& copy) {
    const Disk* disk = context.state.disks.find(copy.disk);
    return disk != nullptr && disk->server != &server && context.monitor.is_alive(*disk) &&
           reports.is_copy_intact(volume, copy.disk);
  };
  return std::ranges::any_of(server.disks, [&](DiskId disk) {
    if (reports.has_report(disk)) return reports.has_copy(disk);
    return (volume.is_member(disk) || volume.find_copy(disk) != nullptr) &&
           !is_history_covered(volume, is_reported_elsewhere);
  });
}

Result<> check_no_unconfirmed_copy(const LeaderContext& context, const VolumeConfirmer& confirmer,
                                   const ServerRecord& server) {
  if (context.state.restored_term == 0) return {};
  std::vector<std::string> names;
  bool has_unconfirmed_volume = false;
  confirmer.visit_unconfirmed_volumes([&](const Volume& volume, const ReportedVolume& reports) {
    has_unconfirmed_volume = true;
    if (is_needed_for_confirmation(context, server, volume, reports)) names.push_back(volume.name);
  });
  RETURN_IF_ERROR(refuse_for_volumes(
      server, "may hold the last copy", names,
      "they are unconfirmed after a restore, and `buddy volume confirm` says what each waits for"));
  for (const DiskId id : server.disks) {
    if ((has_unconfirmed_volume || context.state.is_restore_unconfirmed) &&
        context.monitor.is_alive(context.get_disk(id)) && !confirmer.has_all_reports(id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "server {} has not yet reported its copies since the restore", server.name);
    }
  }
  return {};
}

Result<> check_no_saved_tail(const LeaderContext& context, const ServerRecord& server) {
  std::vector<std::string> names;
  for (const DiskId disk : server.disks) {
    for (const VolumeId id : context.get_disk(disk).saved_tail_volumes) {
      if (const Volume* volume = context.state.volumes.find(id)) names.push_back(volume->name);
    }
  }
  return refuse_for_volumes(server, "holds the last copy of possibly lost writes", names,
                            "copy its *.tail-* files unless every vouched disk was current, then "
                            "run `buddy vouch --clear-report`");
}

}  // namespace

Result<> check_removal(const LeaderContext& context, const VolumeConfirmer& confirmer,
                       const ServerRecord& server) {
  RETURN_IF_ERROR(
      check_no_last_copy(context, server, server.disks, /*is_replacement=*/false,
                         "drain it or wait for their other copies; --force discards its copies"));
  RETURN_IF_ERROR(check_no_unconfirmed_copy(context, confirmer, server));
  return check_no_saved_tail(context, server);
}

Result<> check_drained(const LeaderContext& context, const VolumeConfirmer& confirmer,
                       const ServerRecord& server) {
  RETURN_IF_ERROR(check_removal(context, confirmer, server));
  const ClusterState& state = context.state;
  std::vector<std::string> names;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->server != &server || disk->is_placeholder) continue;
    if (state.is_restore_unconfirmed && !disk->is_lost && !confirmer.has_all_reports(disk->id)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "server {} is absent, and may have copies that the backup lacks",
                        server.name);
    }
    for (const VolumeId id : disk->lost_volumes) names.push_back(state.volumes.find(id)->name);
  }
  return refuse_for_volumes(server, "has lost a disk with a copy", names,
                            "they are not rebuilt yet, so keep that disk");
}

}  // namespace buddy
