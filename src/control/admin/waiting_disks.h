#pragma once

// The restarted disks that wait for an absent partner, and the operator's vouch for them.

#include "control/admin/disk_presence.h"
#include "control/leader_context.h"
#include "control/restore/volume_confirmer.h"

namespace buddy {

// The member that has restarted in the volume's epoch and whose partner is absent, or null.
// Only a truncated copy waits for a lost, damaged or truncated partner.
const Disk* find_waiting_member(const ClusterState& state, const DiskPresence& disks,
                                const Volume& volume);

// Omits the volumes that a vouch covers. Scans all volumes.
proto::WaitingDisks list_waiting_disks(const ClusterState& state, const DiskPresence& disks,
                                       const VolumeConfirmer& confirmer);

// Fails unless each of `disks` names the process that is recorded for its disk.
Result<proto::VouchEntry> make_vouch_entry(LeaderContext& context,
                                           const proto::WaitingDisks& disks);

}  // namespace buddy
