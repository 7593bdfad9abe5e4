#pragma once

// After a restore, collects the servers' reports and records each volume's latest configuration.
// A volume stays unconfirmed, and keeps every copy, until ReportedVolume proves that configuration
// current or an operator forces it.

#include <map>

#include "control/membership/server_sessions.h"
#include "control/placement/volume_creator.h"
#include "control/restore/reported_volume.h"

namespace buddy {

class VolumeConfirmer {
 public:
  VolumeConfirmer(LeaderContext& context, ServerSessions& sessions, VolumeCreator& creator);

  void handle_message(const Disk& sender, const proto::ServerMessage& message);
  // Queues the confirmation, or fails with the reason. `volume` has no pending change.
  Result<> confirm_volume(const Volume& volume, bool is_forced);

 private:
  bool needs_confirmation(VolumeId id) const;
  void handle_report(const Disk& sender, const proto::CopyReport& report);
  Volume get_latest_volume(VolumeId id) const;
  Result<> try_confirmation(Volume volume, bool is_forced);
  bool is_copy_usable(const Volume& volume, DiskId disk) const;
  Result<> check_member(const Volume& volume, DiskId member, bool is_forced) const;
  // Queries the missing reports, and records what is known of the volumes that remain unconfirmed.
  void review_volumes();
  void record_unconfirmed_volume(Volume volume);
  // A record names only known disks, so an unknown member becomes a lost disk of `sibling`'s
  // server.
  void record_lost_disk(DiskId id, const Disk& sibling);
  // Both are false while the name of a volume that the backup lacks is not yet free.
  bool record_volume(Volume& volume);
  bool choose_name(Volume& volume);
  void queue_volume(const Volume& volume);

  LeaderContext& context_;
  ServerSessions& sessions_;
  VolumeCreator& creator_;
  std::map<VolumeId, ReportedVolume> reports_;
  std::unique_ptr<Timer> review_timer_;
};

}  // namespace buddy
