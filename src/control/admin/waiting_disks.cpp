#include "control/admin/waiting_disks.h"

namespace buddy {

const Disk* find_waiting_member(const ClusterState& state, const DiskPresence& disks,
                                const Volume& volume) {
  if (!volume.has_started() || volume.is_unconfirmed) return nullptr;
  for (const DiskId id : {volume.primary, volume.buddy}) {
    const Disk& member = *state.disks.find(id);
    const Disk& partner = *state.disks.find(volume.get_other_member(id));
    const bool needs_partner =
        (volume.epoch < member.start_epoch && !partner.is_lost) || member.is_truncated(volume);
    // A disconnected partner cannot propose, and the member would have renewed the pair by itself
    // if that partner had accepted.
    const bool has_partner =
        disks.get_presence(partner) == Presence::kUp && disks.is_running(partner) &&
        !member.may_share_loss(partner, volume) &&
        !(member.is_truncated(volume) && partner.find_damage(volume.id) != nullptr);
    if (needs_partner && disks.is_running(member) && !has_partner) return &member;
  }
  return nullptr;
}

proto::WaitingDisks list_waiting_disks(const ClusterState& state, const DiskPresence& disks,
                                       const VolumeConfirmer& confirmer) {
  std::vector<uint64_t> volume_counts(state.disks.size());
  std::vector<uint64_t> truncated_counts(state.disks.size());
  const auto count_volume = [&](const Disk& disk, const Volume& volume) {
    if (!disk.is_vouched_for(volume)) ++volume_counts[disk.index];
    if (disk.is_truncated(volume)) ++truncated_counts[disk.index];
  };
  state.volumes.visit_values([&](const Volume& volume) {
    if (const Disk* disk = find_waiting_member(state, disks, volume)) count_volume(*disk, volume);
    if (!volume.is_unconfirmed) return;
    for (const Disk* disk : confirmer.list_restarted_proposers(volume)) {
      if (disks.is_running(*disk)) count_volume(*disk, volume);
    }
  });
  proto::WaitingDisks list;
  for (const Disk* disk : state.disks_by_index) {
    if (volume_counts[disk->index] == 0) continue;
    proto::WaitingDisk& entry = *list.add_disks();
    entry.set_server_name(disk->server->name);
    entry.set_loop_index(disk->loop_index);
    entry.set_disk(to_integer(disk->id));
    entry.set_incarnation(disk->incarnation);
    entry.set_volume_count(volume_counts[disk->index]);
    entry.set_truncated_volume_count(truncated_counts[disk->index]);
  }
  return list;
}

Result<proto::VouchEntry> make_vouch_entry(LeaderContext& context,
                                           const proto::WaitingDisks& disks) {
  proto::VouchEntry entry;
  entry.set_is_forced(disks.is_forced());
  for (const proto::WaitingDisk& named : disks.disks()) {
    const Disk* disk = context.state.disks.find(DiskId{named.disk()});
    if (disk == nullptr) {
      return make_error(ErrorCode::kNotFound, "disk {:016x} does not exist", named.disk());
    }
    if (disk->incarnation != named.incarnation() || disk->is_lost ||
        context.has_pending_change(*disk)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "server {} has restarted or lost its disk since it was listed, so no disk "
                        "was vouched for",
                        disk->server->name);
    }
    entry.add_disks(disk->index);
  }
  return entry;
}

}  // namespace buddy
