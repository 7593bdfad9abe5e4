#pragma once

#include <map>

#include "control/membership/server_sessions.h"

namespace buddy {

// Logs the disks' damage reports, so that every later leader keeps the copies that a repair needs,
// and prepares those copies to answer.
class DamageRecorder {
 public:
  DamageRecorder(LeaderContext& context, ServerSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Call it before handling fill results and copy reports, whose effects may depend on the report.
  void handle_message(const Disk& sender, const proto::ServerMessage& message);

 private:
  void record_report(const Disk& sender, const proto::DamageReport& report);
  void record_lost_writes(const Disk& sender, VolumeId id);
  void send_kept_logs(const Disk& damaged_disk, const Volume& volume);

  LeaderContext& context_;
  ServerSessions& sessions_;
};

}  // namespace buddy
