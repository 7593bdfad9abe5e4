#pragma once

// After a restore, collects the servers' reports and records each volume's latest configuration.
// A volume stays unconfirmed, and keeps every copy, until ReportedVolume proves that configuration
// current or an operator forces it.

#include <map>
#include <set>

#include "control/membership/registrar.h"
#include "control/membership/server_sessions.h"
#include "control/placement/volume_creator.h"
#include "control/restore/reported_volume.h"

namespace buddy {

class VolumeConfirmer {
 public:
  VolumeConfirmer(LeaderContext& context, ServerSessions& sessions, Registrar& registrar,
                  VolumeCreator& creator);

  void handle_message(const Disk& sender, const proto::ServerMessage& message);
  // Queues the confirmation, or fails with the reason. `volume` has no pending change.
  Result<> confirm_volume(const Volume& volume, bool is_forced);
  // Queues the end of ClusterState::is_restore_unconfirmed in `entry`. Fails until every known disk
  // and every expected server has reported, and every reported volume is recorded.
  Result<> confirm_restore(const proto::ConfirmRestore& request, proto::LogEntry entry);
  // Fails until every reported volume is recorded with its name and its parent.
  Result<> check_reports_recorded() const;
  // The disks that may be old, and so keep the unconfirmed `volume` waiting unless they are vouched
  // for.
  std::vector<const Disk*> list_restarted_proposers(const Volume& volume) const;
  // Whether `disk` has listed all its copies to this leader.
  bool has_all_reports(DiskId disk) const { return reported_disks_.contains(disk); }
  // Calls `visit` with the latest known configuration and the reports of each unconfirmed volume,
  // recorded or not.
  template <typename Visitor>
  void visit_unconfirmed_volumes(Visitor visit) const {
    for (const auto& [id, reports] : reports_) {
      if (needs_confirmation(id)) visit(get_latest_volume(id), reports);
    }
    context_.state.volumes.visit_values([&](const Volume& volume) {
      if (volume.is_unconfirmed && !reports_.contains(volume.id)) visit(volume, ReportedVolume());
    });
  }

 private:
  bool needs_confirmation(VolumeId id) const;
  void handle_report(const Disk& sender, const proto::CopyReport& report);
  Volume get_latest_volume(VolumeId id) const;
  Result<> try_confirmation(Volume volume, bool is_forced);
  // Keeps the copy from use and release, and has CopyVerifier report it as diverged.
  void keep_skipped_copy(VolumeId id, const Disk& disk);
  // Queues the watermark limits that the views have for copies without a record in `volume`.
  // Returns false if the state has them all.
  bool queue_unrecorded_limits(const Volume& volume);
  void retry_confirmation_when_applied(VolumeId id, bool is_forced);
  bool is_copy_usable(const Volume& volume, DiskId disk) const;
  // Adds the non-members of `reported` that have not reported. They are unused until CopyVerifier
  // has their reports, and the planner releases the redundant ones.
  void keep_absent_copies(const Volume& reported, Volume& volume) const;
  Result<> check_member(const Volume& volume, DiskId member, bool is_forced) const;
  Result<> check_required_reports(const Volume& volume) const;
  Result<> check_old_members_retired() const;
  // Confirms what it can, and records what is known of the volumes that remain unconfirmed.
  void review_volumes();
  // Returns a disk whose report is missing, or null.
  const Disk* query_missing_reports();
  void retire_old_members(const Volume& volume);
  void record_unconfirmed_volume(Volume volume);
  // False while the name that the volume needs is not yet free.
  bool record_volume(Volume& volume);
  // A volume that the backup lacks has a substitute name until a view gives one that no later
  // volume has.
  std::string choose_name(const Volume& volume) const;
  void queue_volume(const Volume& volume);

  LeaderContext& context_;
  ServerSessions& sessions_;
  Registrar& registrar_;
  VolumeCreator& creator_;
  std::map<VolumeId, ReportedVolume> reports_;
  // Those that have listed all their copies.
  std::set<DiskId> reported_disks_;
  // Null only if the last review has found no report missing, and none has been added since.
  const Disk* awaited_disk_ = nullptr;
  // Those that this leader has retired because a report showed them to be rolled back.
  std::set<DiskId> old_disks_;
  std::unique_ptr<Timer> review_timer_;
};

}  // namespace buddy
