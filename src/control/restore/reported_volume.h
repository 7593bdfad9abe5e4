#pragma once

// What the servers' durable state proves about one volume after a restore.
//
// A configuration is known to be committed from the backup or from a stored view. Only its members
// propose a successor, and a server stores a view before it acts on it. So the latest known
// configuration holds every acknowledged write if both members have kept their copies, and the
// candidate of their last proposal, if there is one, has stored no later view. An earlier proposal
// was not committed, or the last one would not have been granted.
//
// A disk that has restarted since the log was lost may be old, and then hides its later proposals
// and views. Only the reports of all other disks can rule out a successor in that case, and only an
// operator knows whether the cluster has a disk that the backup lacks.
//
// An earlier restore may have skipped a configuration, so a lower epoch is not always an ancestor.
// Each confirmation therefore leaves a RestorePoint in the lineage, which the views carry.
//
// An earlier restore may also have used an outdated copy of a store. The two stores then belong to
// two histories, which are never merged: a member that lacks the latest epoch counts as old, and
// any other copy with writes beyond a RestorePoint as diverged.

#include <map>
#include <optional>

#include "common/result.h"
#include "control/state/cluster_state.h"
#include "rpc/control.pb.h"
#include "rpc/restore_point.h"

namespace buddy {

// Ends the messages about ClusterState::is_restore_unconfirmed.
inline constexpr std::string_view kRestoreRemedy =
    "run `buddy control confirm` when `buddy server-admin list` shows every server as up or "
    "removed";

class ReportedVolume {
 public:
  // Ignores a report whose view does not decode.
  void add_report(DiskId disk, const proto::CopyReport& report);
  bool has_report(DiskId disk) const { return reports_.contains(disk); }
  bool has_copy(DiskId disk) const { return has_report(disk) && !reports_.at(disk).is_missing; }
  // There is a report.
  DiskId get_first_reporter() const { return reports_.begin()->first; }

  // The name in the latest view. Empty if no reported copy has a view.
  std::string get_name() const;
  Sequence get_last_snapshot_sequence() const { return last_snapshot_sequence_; }
  // Applies every reported view to `volume`, which is the restored record or has only an id. The
  // result's `copies` include those on lost disks, and one for each member that has reported.
  Volume merge_views(Volume volume) const;
  // Whether `report` proves the coverage and the snapshots that the confirmed `volume` records for
  // the non-member `disk`.
  static bool verify_copy(Volume volume, DiskId disk, const proto::CopyReport& report);

  // Fails if two views, or a view and the restored record, continue from two restores that have
  // used the same terms. Their epochs then have no order, and equal ones name different
  // configurations.
  Result<> check_one_history(const ClusterState& state, VolumeId id) const;

  // The remaining methods take the result of merge_views.

  // Records in `lineage` that the restore of `state` continues from volume.epoch, and what
  // the restores before it have skipped.
  void add_restore_points(const ClusterState& state, const Volume& volume,
                          proto::Lineage& lineage) const;
  // Adds to the restored `lineage` a rollback that only a member's log names, so that its snapshot
  // cannot be deleted.
  void add_running_rollback(const Volume& volume, proto::Lineage& lineage) const;
  // The non-members with a configuration or writes that `volume` does not descend from.
  std::vector<DiskId> list_skipped_disks(const Volume& volume) const;
  // The watermark limits that the views of volume.epoch have for non-members without a record.
  std::map<DiskId, Sequence> list_unrecorded_limits(const Volume& volume) const;
  // The disks whose reports the proof or the coverage depends on.
  std::vector<DiskId> list_involved_disks(const Volume& volume) const;
  // The copy on `disk` still has the coverage that `volume` records for it.
  bool is_copy_intact(const Volume& volume, DiskId disk) const;
  // No release can have deleted the copy on `disk`, and with it the record of a proposal or view.
  bool is_copy_unreleased(const Volume& volume, DiskId disk) const;
  // The member lacks its promise of the committed epoch, so its disk has been rolled back.
  bool is_member_old(const Volume& volume, DiskId member) const;
  // The disks that could have proposed a successor, and that may be old.
  std::vector<const Disk*> list_restarted_proposers(const ClusterState& state,
                                                    const Volume& volume) const;
  // If a member was released after the other's last proposal, whose candidate is lost or still has
  // that prepare, gives `volume` the proposed configuration and returns true.
  bool apply_proposed_successor(const ClusterState& state, Volume& volume) const;
  // The copies whose longer logs the result of apply_proposed_successor gives up.
  std::vector<DiskId> list_longer_logs(const Volume& volume) const;
  // Fails if a copy without a view may have entries of a successor whose proposer's disk is old or
  // lost.
  Result<> check_no_later_writes(const ClusterState& state, const Volume& volume) const;
  // Fails, naming the missing evidence, unless the reports so far show that no successor has served
  // a request. Both members have reported.
  Result<> check_no_successor(const ClusterState& state, const Volume& volume) const;

 private:
  struct Proposal {
    Epoch epoch{};
    DiskId proposer{};
    DiskId candidate{};
  };

  struct Report {
    Epoch promise{};
    Sequence watermark = 0;
    Sequence last_sequence = 0;
    bool is_missing = false;
    bool has_parent_blocks = false;
    bool is_restarted = false;
    bool has_diverged = false;
    bool has_later_fill = false;
    SequenceRanges missing_ranges;
    SequenceRanges filled_ranges;
    Proposal proposal;
    proto::Rollback rollback;
    // A release deletes it.
    std::optional<Volume> view;
    std::map<DiskId, Sequence> watermark_limits;  // From the view.

    bool has_view(Epoch epoch) const { return view && view->epoch == epoch; }
    bool is_unreleased_since(Epoch epoch) const {
      return !is_missing && (promise <= epoch || view);
    }
  };

  // Those of all reports' views and of `volume`, except any that has skipped volume.epoch.
  std::vector<proto::RestorePoint> list_restore_points(const Volume& volume) const;
  bool has_reported_coverage(const Volume& volume, DiskId disk) const;
  bool lacks_promise_of_partner(const Volume& volume, DiskId disk) const;
  void add_member_coverage(Volume& volume) const;
  void remove_missing_ranges(Volume& volume) const;
  void remove_missing_parent_blocks(Volume& volume) const;
  std::optional<Proposal> find_last_proposal(const Volume& volume) const;
  // A lost member's proposals, by descending log length and then epoch, from the copies that have
  // accepted a later prepare.
  std::vector<Proposal> infer_lost_proposals(const ClusterState& state, const Volume& volume) const;
  // Continues from the candidate alone, if that has the whole history up to the end of its log.
  bool apply_shorter_proposal(const ClusterState& state, const Proposal& proposal,
                              Volume& volume) const;
  bool apply_proposal(const ClusterState& state, const Proposal& proposal, Volume& volume) const;

  std::map<DiskId, Report> reports_;
  Sequence last_snapshot_sequence_ = 0;
};

// A snapshot of `recorded` whose blocks a copy with the lineage `stored` has freed, or null. Only a
// restore that has missed the deletion lists one.
const proto::VolumeSnapshot* find_dropped_snapshot(const proto::Lineage& stored,
                                                   const proto::Lineage& recorded);
// Whether a restore has continued the confirmed `volume` without `committed_epoch`.
bool has_skipped_epoch(const ClusterState& state, const Volume& volume, Epoch committed_epoch);
// Whether `view` has a configuration of a restore that the confirmed `volume` does not descend
// from.
bool is_from_other_restore(const Volume& volume, const proto::VolumeView& view);
// Whether the restore of `point` has continued from a shorter log than that of the copy on `disk`,
// which has the stored `view` and ends at `last_sequence`.
bool has_skipped_writes(const proto::RestorePoint& point, const Volume& view, DiskId disk,
                        Sequence last_sequence);
// No controller has compared such a disk with the positions that were recorded after the backup.
bool has_restarted_since_log_loss(const ClusterState& state, const Disk& disk);
// For error messages.
std::string describe_disk(const ClusterState& state, DiskId disk);

}  // namespace buddy
