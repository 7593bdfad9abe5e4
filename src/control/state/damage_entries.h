#pragma once

#include <vector>

#include "control/control_log.pb.h"

namespace buddy {

// Returns entries that each fit into a log record, and that together replace the disk's report.
// Each covers a range of volumes, so a volume never lacks its damage while only some are applied.
std::vector<proto::LogEntry> encode_damage_entries(uint32_t disk_index,
                                                   const proto::DamageReport& report);

// Returns the copies of `report` that `entry` has replaced.
proto::DamageReport apply_damage_entry(const proto::DamageEntry& entry,
                                       proto::DamageReport& report);

}  // namespace buddy
