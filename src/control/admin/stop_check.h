#pragma once

// Whether processes may stop together. A volume keeps serving if a complete, healthy member stays,
// and reaches both the volume's clients and another host that stays and can take a buddy. Its
// health is otherwise irrelevant, so a rolling restart need not wait for replays that concern other
// servers.

#include <functional>

#include "control/admin/disk_presence.h"
#include "control/admin/path_survey.h"
#include "control/admin/volume_health.h"
#include "control/leader_context.h"
#include "control/membership/process_registry.h"

namespace buddy {

struct StopEvidence {
  const LeaderContext& context;
  const DiskPresence& presence;
  const ProcessRegistry& processes;
  PathSurvey& paths;
  proto::ClusterStatus status;  // With the control processes.
  std::function<VolumeHealth(const Volume&)> get_health;
  // Whether a client has the volume open. An attachment can outlast that.
  std::function<bool(const Volume&)> is_in_use;
};

// Fails if the request names something that does not exist. A yes starts the probes of the paths,
// and is final only once its control_state_age_seconds shows that they have answered.
Result<proto::StopVerdict> check_stop(const StopEvidence& evidence,
                                      const proto::CheckStop& request);

}  // namespace buddy
