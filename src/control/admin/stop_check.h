#pragma once

// Whether processes may stop together. A volume keeps serving if a complete, healthy member stays,
// and another host that stays can take a buddy. Its health is otherwise irrelevant, so a rolling
// restart need not wait for replays that concern other servers.

#include <functional>

#include "control/admin/disk_presence.h"
#include "control/admin/volume_health.h"
#include "control/leader_context.h"

namespace buddy {

// `status` has the control processes. Fails if the request names something that does not exist.
Result<proto::StopVerdict> check_stop(const LeaderContext& context, const DiskPresence& presence,
                                      const proto::ClusterStatus& status,
                                      const std::function<VolumeHealth(const Volume&)>& get_health,
                                      const proto::CheckStop& request);

}  // namespace buddy
