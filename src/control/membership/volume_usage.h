#pragma once

#include <cstdint>
#include <optional>

#include "common/units.h"

namespace buddy {

// Long enough to move several volumes off a disk.
inline constexpr Duration kGrowthHorizon = 1h;

// What a volume takes of its disks, from the reports of this term.
struct VolumeUsage {
  std::optional<uint64_t> stored_bytes;
  // What it stores in addition after kGrowthHorizon, if it keeps growing.
  uint64_t growth_bytes = 0;
  // Averages over minutes, in the unit of rpc/load_unit.h. Only the primary has the read load.
  double read_load = 0;
  double write_load = 0;
};

}  // namespace buddy
