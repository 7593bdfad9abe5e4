#include "control/membership/last_copy_check.h"

#include "common/name_list.h"

namespace buddy {
namespace {

constexpr size_t kMaxListedVolumeCount = 10;

// Whether other servers hold every sequence of the copy on `disk`.
bool is_copy_redundant(const LeaderContext& context, const Volume& volume, const Disk& disk) {
  const IntactCopies intact_copies = context.monitor.get_intact_copies();
  // A commit in flight is about to cut the coverage of the member that it replaces.
  const IssuedGrant* grant = context.grants.find_valid_grant(volume.id);
  const bool is_committing = grant != nullptr && grant->is_committing();
  SequenceRanges kept_coverage;
  for (const Copy& copy : volume.copies) {
    const Disk& other = context.get_disk(copy.disk);
    const bool is_being_replaced = is_committing && volume.is_member(other.id) &&
                                   &other != grant->proposer && &other != grant->candidate;
    if (other.server != disk.server && intact_copies.can_replace(volume, copy, disk.id) &&
        context.monitor.is_alive(other) && !context.has_pending_change(other) &&
        !context.has_pending_damage(other) && !is_being_replaced) {
      kept_coverage.add(copy.coverage);
    }
  }
  return kept_coverage.contains(volume.find_copy(disk.id)->coverage);
}

bool has_unproven_partner(const LeaderContext& context, const Volume& volume, const Disk& disk) {
  if (!volume.is_member(disk.id)) return false;
  const Disk& partner = context.get_disk(volume.get_other_member(disk.id));
  return !partner.is_lost && volume.epoch < partner.start_epoch && !partner.is_vouched_for(volume);
}

}  // namespace

Result<> check_no_last_copy(const LeaderContext& context, const ServerRecord& server,
                            std::span<const DiskId> disks, bool is_replacement,
                            std::string_view remedy) {
  const ClusterState& state = context.state;
  std::vector<std::string> last_copy_names;
  std::vector<std::string> unproven_names;
  std::vector<std::string> diverged_names;
  for (const DiskId disk_id : disks) {
    const Disk& disk = context.get_disk(disk_id);
    for (const VolumeId id : disk.volumes) {
      const Volume& volume = *state.volumes.find(id);
      if (volume.is_unconfirmed || !volume.has_started()) continue;
      if (!is_copy_redundant(context, volume, disk)) {
        last_copy_names.push_back(volume.name);
      } else if (has_unproven_partner(context, volume, disk) &&
                 !(is_replacement && volume.epoch < disk.start_epoch)) {
        unproven_names.push_back(volume.name);
      }
    }
    for (const VolumeId id : state.diverged_volumes) {
      const Volume* volume = state.volumes.find(id);
      if (volume != nullptr && disk.has_diverged_copy(id)) diverged_names.push_back(volume->name);
    }
  }
  RETURN_IF_ERROR(refuse_for_volumes(server, "may hold the last copy of acknowledged data",
                                     last_copy_names, remedy));
  RETURN_IF_ERROR(refuse_for_volumes(
      server, "holds a diverged copy, the last copy of the lost writes", diverged_names,
      "save its store if they are needed; `buddy volume confirm` says how the copy is given up"));
  return refuse_for_volumes(
      server, "may hold the last copy of the latest writes", unproven_names,
      "the other member has restarted, so its disk may be old: start this server with its previous "
      "disk, or run `buddy vouch` if the restarted disk is current");
}

Result<> refuse_for_volumes(const ServerRecord& server, std::string_view holding,
                            const std::vector<std::string>& volume_names, std::string_view remedy) {
  if (volume_names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "server {} {} of {} volume(s): {}; {}",
                    server.name, holding, volume_names.size(),
                    format_names(volume_names, kMaxListedVolumeCount), remedy);
}

}  // namespace buddy
