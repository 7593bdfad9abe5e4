#pragma once

// Limits the damage of a false vouch: an old disk that has replaced its absent partner.
//
// The volume then reuses sequences that the partner may have committed. So the partner's copy is
// unused until its server has compared it with the end of the restarted member's log. If it has
// applied a later entry, the copy has diverged: it loses its record, the volume is reported, and
// the server keeps the blocks until an operator confirms the volume. Later entries that are only in
// its tail may have been acknowledged too, so they are saved and reported before the copy rejoins.
//
// A copy that was absent when a restore confirmed its volume is unused too, because it may have
// been released or reconfigured since the view that lists it. It keeps its record only if its
// report proves the recorded coverage.
//
// An entry of Disk::watermark_limits lasts until the copy is verified or durably deleted.

#include <set>

#include "control/membership/server_sessions.h"

namespace buddy {

class CopyOperations;

class CopyVerifier {
 public:
  CopyVerifier(LeaderContext& context, ServerSessions& sessions, CopyOperations& copies)
      : context_(context), sessions_(sessions), copies_(copies) {}

  // Call before the commit in which the restarted `proposer`, whose log ends at `last_sequence`,
  // replaces its partner. Returns false, and voids the grant, if a copy must be released first.
  bool prepare_replacement(const Volume& volume, const Disk& proposer, Sequence last_sequence);

  void handle_session_change(const Disk& disk);
  void handle_volume_change(const StateChanges::ChangedVolume& change);
  void handle_message(const Disk& sender, const proto::ServerMessage& message);

 private:
  // Does nothing unless the copy has a limit.
  // Deletes a snapshot that `stored` shows as deleted, so that the copy stays usable. Returns false
  // if there is none, or if it is in use.
  bool repeat_snapshot_deletion(const Volume& volume, const proto::Lineage& stored);
  void check_copy(const Disk& disk, VolumeId volume);
  void check_copy_when_applied(const Disk& disk, VolumeId volume);
  void send_check(const Disk& disk, VolumeId volume);
  void handle_report(const Disk& disk, const proto::CopyReport& report);
  void handle_result(const Disk& disk, const proto::CopyCheck& result);
  void set_limit(VolumeId volume, const Disk& disk, std::optional<Sequence> limit);

  LeaderContext& context_;
  ServerSessions& sessions_;
  CopyOperations& copies_;
  // The copies to check again at their volume's next change.
  std::set<std::pair<VolumeId, DiskId>> waiting_copies_;
};

// Sets the watermark limit of the copy on `disk`, or clears it if `limit` is empty.
proto::LogEntry make_limit_entry(VolumeId volume, const Disk& disk, std::optional<Sequence> limit);

}  // namespace buddy
