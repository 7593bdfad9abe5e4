#pragma once

// Checks the copies in Disk::watermark_limits when their server is reachable.
//
// A restarted member may replace its partner once it has proved that it holds every acknowledged
// write. Its disk could still have lost a later write that the partner had committed. The partner's
// blocks would then carry versions that the volume has reused, so that copy is discarded. Its
// watermark tells: it is otherwise within the log of the restarted member.

#include "control/membership/server_sessions.h"

namespace buddy {

class CopyVerifier {
 public:
  CopyVerifier(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  void handle_session_change(const Disk& disk);
  // Does nothing unless the copy has a limit.
  void query_copy(const Disk& disk, VolumeId volume);
  void handle_message(const Disk& sender, const proto::ServerMessage& message);

 private:
  void discard_copy(const Disk& disk, VolumeId volume);

  LeaderContext& context_;
  ServerSessions& sessions_;
};

// Sets the limit of the copy of `volume` on `disk`, or clears it.
proto::LogEntry make_watermark_limit_entry(VolumeId volume, const Disk& disk,
                                           std::optional<Sequence> limit);

}  // namespace buddy
