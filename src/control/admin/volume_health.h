#pragma once

#include <string_view>

#include "control/admin/disk_presence.h"
#include "control/membership/volume_statistics.h"

namespace buddy {

// The reason of a degraded volume whose two members are complete.
inline constexpr std::string_view kThirdCopyReason =
    "both members are complete; a third copy is being moved or released";

// The reason of an unavailable volume that `buddy vouch` would let serve.
inline constexpr std::string_view kWaitingMemberReason =
    "a member restarted while its partner is absent, so its disk could be an old copy";
// The same for `buddy vouch --force`.
inline constexpr std::string_view kTruncatedMemberReason =
    "a member restarted without its torn or damaged last writes, and its partner is absent, "
    "damaged or truncated too";
// The reasons of unavailable volumes that wait for a decision of the operator.
inline constexpr std::string_view kDivergedSpareReason =
    "it needs a new buddy, and each spare server holds a diverged copy of it";
inline constexpr std::string_view kPausedRecopyReason =
    "no reachable member is complete, and a budget of 0 has paused re-copy";

struct VolumeHealth {
  proto::VolumeState state = proto::VOLUME_HEALTHY;
  // Fixed phrases: why the volume is not healthy, and what ends that.
  std::string_view reason;
  std::string_view remedy;
  // The recovery plan cannot proceed, so it does not replace `remedy`.
  bool is_recovery_blocked = false;
};

// Evaluates the volume's record, the presence of its disks and its members' reports.
// `lacks_candidate` says that the last request for a new buddy found no disk.
VolumeHealth assess_volume(const ClusterState& state, const DiskPresence& disks,
                           const Volume& volume, bool lacks_candidate, Stall stall);

// A clone reads the blocks that it has not copied from its parent, so it is no healthier than that.
VolumeHealth include_parent_health(const VolumeHealth& clone, const VolumeHealth& parent);

}  // namespace buddy
