#include "control/admin/volume_health.h"

#include "control/admin/waiting_disks.h"
#include "control/lineage/lineage_queries.h"
#include "control/state/settings.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

constexpr std::string_view kDamagedBlocksReason = "a member has damaged blocks";
constexpr VolumeHealth kUnknownHealth = {
    proto::VOLUME_UNKNOWN, "the leader has no news of a member", "that member's heartbeat"};
constexpr VolumeHealth kPausedRecopyHealth = {proto::VOLUME_UNAVAILABLE, kPausedRecopyReason,
                                              "a budget above 0, or a complete copy"};
constexpr VolumeHealth kDivergedSpareHealth = {
    proto::VOLUME_UNAVAILABLE, kDivergedSpareReason,
    "another reachable server, or `buddy volume confirm --force`, which deletes the diverged copy",
    /*is_recovery_blocked=*/true};

VolumeHealth make_unavailable(std::string_view reason, std::string_view remedy) {
  return {proto::VOLUME_UNAVAILABLE, reason, remedy};
}

VolumeHealth make_degraded(std::string_view reason, std::string_view remedy) {
  return {proto::VOLUME_DEGRADED, reason, remedy};
}

bool has_diverged_spare(const ClusterState& state, const DiskPresence& disks,
                        const Volume& volume) {
  return std::ranges::any_of(state.list_limited_disks(volume.id), [&](const Disk* disk) {
    return disk->has_diverged_copy(volume.id) && disks.is_running(*disk);
  });
}

// For a volume without a usable complete member: whether a fill could complete one, but may not
// run.
bool is_blocked_by_budget(const ClusterState& state, const DiskPresence& disks,
                          const Volume& volume) {
  if (std::ranges::min(get_budgets(state.settings)) != 0) return false;
  return is_history_covered(volume, [&](const Copy& copy) {
    const Disk& disk = *state.disks.find(copy.disk);
    return disks.is_running(disk) && !disks.is_hung(disk);
  });
}

// For a started volume whose configuration does not serve.
VolumeHealth explain_unavailability(const ClusterState& state, const DiskPresence& disks,
                                    const Volume& volume, bool lacks_candidate) {
  const auto is_alive = [&](const Copy& copy) {
    return disks.is_running(*state.disks.find(copy.disk));
  };
  if (!is_history_covered(volume, [](const Copy&) { return true; })) {
    SequenceRanges coverage;
    for (const Copy& copy : volume.copies) coverage.add(copy.coverage);
    for (const Copy& copy : volume.lost_copies) coverage.add(copy.coverage);
    if (coverage.is_complete()) {
      return make_unavailable("data lost: part of the history is only on a lost disk",
                              "the start of that disk's server with its store");
    }
    if (state.diverged_volumes.contains(volume.id)) {
      return make_unavailable("data lost: only a diverged copy may hold part of the history",
                              "the return of a lost disk; no command can serve the diverged copy");
    }
    return make_unavailable("data lost: no remaining copy covers part of the history",
                            "deletion of the volume");
  }
  if (!disks.get_intact_copies().is_history_covered(volume)) {
    return make_unavailable("part of the history is only on a failed disk",
                            "the repair of that disk, and the restart of its server");
  }
  const Disk& primary = *state.disks.find(volume.primary);
  const Disk& buddy = *state.disks.find(volume.buddy);
  if (!disks.is_running(primary) && !disks.is_running(buddy)) {
    return make_unavailable("both members are unreachable", "the return of a member");
  }
  if (!is_history_covered(volume, is_alive)) {
    return make_unavailable("the reachable copies do not cover the whole history",
                            "the return of an absent copy");
  }
  const Disk* waiting_member = find_waiting_member(state, disks, volume);
  if (waiting_member != nullptr && waiting_member->is_truncated(volume)) {
    if (disks.is_running(primary) && disks.is_running(buddy)) {
      return {proto::VOLUME_UNAVAILABLE, kTruncatedMemberReason,
              "the end of any read errors of the members, or `buddy vouch --force`, which gives "
              "up those writes",
              /*is_recovery_blocked=*/true};
    }
    return {proto::VOLUME_UNAVAILABLE, kTruncatedMemberReason,
            "the return of the absent member, the end of a member's read errors, or `buddy "
            "vouch --force`, which gives up those writes",
            /*is_recovery_blocked=*/true};
  }
  if (waiting_member != nullptr && !waiting_member->is_vouched) {
    return {proto::VOLUME_UNAVAILABLE, kWaitingMemberReason,
            "the return of the absent member, or `buddy vouch` if the restarted disk is current",
            /*is_recovery_blocked=*/true};
  }
  const Disk& survivor = disks.is_running(primary) ? primary : buddy;
  const Disk& other = disks.is_running(primary) ? buddy : primary;
  if (!volume.is_complete(survivor.id) &&
      !(volume.is_complete(other.id) && disks.is_running(other))) {
    if (is_blocked_by_budget(state, disks, volume)) return kPausedRecopyHealth;
    return make_unavailable("no reachable member is complete", "a fill from a retained copy");
  }
  if (lacks_candidate) {
    if (has_diverged_spare(state, disks, volume)) return kDivergedSpareHealth;
    return make_unavailable(
        "no other host has a reachable server with a working disk and space for a new buddy",
        "a reachable server on another host, with a working disk and free space");
  }
  if (waiting_member != nullptr) {
    return {proto::VOLUME_UNAVAILABLE, "a member that was vouched for has no new partner yet",
            "a new configuration or, if that member's log has a damaged entry, the return or the "
            "removal of the absent member",
            /*is_recovery_blocked=*/true};
  }
  return make_unavailable("reconfiguring", "the commit of a new configuration");
}

}  // namespace

VolumeHealth assess_volume(const ClusterState& state, const DiskPresence& disks,
                           const Volume& volume, bool lacks_candidate, Stall stall) {
  if (volume.is_unconfirmed) {
    return make_unavailable(
        kUnconfirmedReason,
        "a report or `buddy control confirm`; `buddy volume confirm` says which");
  }
  if (is_parent_snapshot_deleted(state, volume)) {
    return make_unavailable(
        "a restore has brought back this clone, but its snapshot has been deleted",
        "deletion of the volume");
  }
  if (!volume.has_started()) {
    return make_unavailable("starting", "the commit of its first configuration");
  }
  const Disk& primary = *state.disks.find(volume.primary);
  const Disk& buddy = *state.disks.find(volume.buddy);
  const auto has_member = [&](Presence presence) {
    return disks.get_presence(primary) == presence || disks.get_presence(buddy) == presence;
  };
  if (has_member(Presence::kUnknown) && !has_member(Presence::kDown)) return kUnknownHealth;
  const bool awaits_link_report =
      stall == Stall::kNone && (disks.is_running(primary) || disks.is_running(buddy));
  const auto may_hold_role = [&](const Disk& disk) {
    const bool may_run =
        disks.is_running(disk) || (awaits_link_report && disks.is_absence_unconfirmed(disk));
    return may_run && volume.epoch > disk.start_epoch;
  };
  if (!may_hold_role(primary) || !may_hold_role(buddy) || !volume.is_complete(volume.primary)) {
    return explain_unavailability(state, disks, volume, lacks_candidate);
  }
  if (!disks.is_running(primary) || !disks.is_running(buddy)) return kUnknownHealth;

  // A hung disk with a complete partner is replaced within the stall bound.
  if (disks.is_hung(primary) && !volume.is_complete(volume.buddy)) {
    if (is_blocked_by_budget(state, disks, volume)) return kPausedRecopyHealth;
    return make_unavailable("the disk of the only complete member hangs",
                            "that disk, or a fill from a retained copy");
  }

  if (stall == Stall::kPair) {
    // A restore draws a new truncation_epoch for a running process.
    if (find_waiting_member(state, disks, volume) != nullptr)
      return explain_unavailability(state, disks, volume, lacks_candidate);
    if (lacks_candidate && has_diverged_spare(state, disks, volume)) return kDivergedSpareHealth;
    return {proto::VOLUME_UNAVAILABLE, "both members run, but one gets no answer from the other",
            "a working link between the members, or from one of them to another server",
            /*is_recovery_blocked=*/true};
  }
  if (stall == Stall::kUnreachablePair) {
    return {proto::VOLUME_UNAVAILABLE, "a client reaches neither member",
            "that client's link to a member", /*is_recovery_blocked=*/true};
  }
  if (stall == Stall::kClientPath) {
    // A client complains in the same way about a read that the primary keeps refusing.
    if (primary.find_damage(volume.id) != nullptr) {
      return {proto::VOLUME_UNAVAILABLE, "a request waits, and the primary has damaged blocks",
              "a repair from another copy, or else that client's link to the primary",
              /*is_recovery_blocked=*/true};
    }
    return {proto::VOLUME_UNAVAILABLE, "a client gets no answer from the primary",
            "that client's link to the primary, or a buddy that can take over",
            /*is_recovery_blocked=*/true};
  }

  const auto is_limited_by_space = [&](const Copy& copy) {
    return volume.is_member(copy.disk) && disks.blocks_writes(copy);
  };
  if (const auto copy = std::ranges::find_if(volume.copies, is_limited_by_space);
      copy != volume.copies.end()) {
    if (copy->is_reserved) {
      return make_degraded("writes wait, because a member's overcommitted disk is full",
                           "a trim or a deletion on that disk, or a server with space");
    }
    return make_degraded("writes wait, because a member has neither a reservation nor spare space",
                         "the return of the absent member, or a server with spare space");
  }
  if (has_member(Presence::kDisconnected)) {
    return make_degraded("a member reaches its peers but not the leader",
                         "that member's connection to the leader");
  }
  if (volume.is_complete(volume.buddy)) {
    if (state.has_damaged_member(volume)) {
      return make_degraded(kDamagedBlocksReason,
                           "a repair from another copy, or the remedy of each damaged export");
    }
    if (volume.copies.size() == 2) return {};
    return make_degraded(kThirdCopyReason, "the release of the third copy");
  }
  if (!disks.get_intact_copies().get_redundant_coverage(volume).is_complete()) {
    return make_degraded("part of the data has one copy", "a fill");
  }
  const bool has_absent_copy = std::ranges::any_of(volume.copies, [&](const Copy& copy) {
    return !disks.is_running(*state.disks.find(copy.disk));
  });
  return has_absent_copy ? make_degraded("the buddy has a gap, and a retained copy is absent",
                                         "the return of that copy, or a full copy")
                         : make_degraded("the buddy has a gap", "a fill");
}

VolumeHealth include_parent_health(const VolumeHealth& clone, const VolumeHealth& parent) {
  if (clone.state == proto::VOLUME_UNAVAILABLE) return clone;
  const auto inherit_state = [&](std::string_view reason) {
    return VolumeHealth{parent.state, reason, "the recovery of its parent",
                        /*is_recovery_blocked=*/true};
  };
  if (parent.state == proto::VOLUME_UNAVAILABLE)
    return inherit_state("its parent, which it has not copied yet, is unavailable");
  if (clone.state == proto::VOLUME_UNKNOWN) return clone;
  if (parent.state == proto::VOLUME_UNKNOWN)
    return inherit_state("the leader has no news of a member of its parent");
  const auto has_complete_pair = [](const VolumeHealth& health) {
    return health.state == proto::VOLUME_HEALTHY || health.reason == kThirdCopyReason;
  };
  if (has_complete_pair(clone) && parent.reason == kDamagedBlocksReason) {
    return {parent.state, "its parent, which it has not copied yet, has damaged blocks",
            "their repair, or proof that no copy has them; see `buddy volume show` of the parent",
            /*is_recovery_blocked=*/true};
  }
  if (has_complete_pair(clone) && !has_complete_pair(parent))
    return inherit_state("its parent, which it has not copied yet, is degraded");
  return clone;
}

}  // namespace buddy
