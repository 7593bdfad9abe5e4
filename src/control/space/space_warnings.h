#pragma once

// The findings about disks that are running out of space.

#include "control/membership/heartbeat_monitor.h"
#include "control/space/space_ledger.h"

namespace buddy {

// Adds a warning for each of the first few disks with snapshots that are nearly full, or lack the
// headroom for a volume's next snapshot, and for volumes whose snapshots prevent a rebuild.
void describe_snapshot_space(const ClusterState& state, const LedgerSource& get_ledger,
                             proto::ClusterStatus& status);
// Adds a warning for each of the first few servers with quarantined stores, if they are nearly full
// or `status` has the finding recovery_lacks_space.
void describe_quarantined_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                                const LedgerSource& get_ledger, proto::ClusterStatus& status);
// Adds a warning for each of the fullest disks that are filling. See SpaceLedger::is_filling.
void describe_overcommitted_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                                  const LedgerSource& get_ledger, proto::ClusterStatus& status);
// Adds a warning for each of the first few servers whose file system is nearly full, and will fill
// before their capacity does.
void describe_file_system_space(const ClusterState& state, const HeartbeatMonitor& monitor,
                                proto::ClusterStatus& status);

}  // namespace buddy
