#pragma once

// Self-describing, incompressible data. Each sector names its volume, its index and the write that
// produced it, and its other bytes are a function of those three.

#include <cstddef>
#include <cstdint>

#include "bench/history/history.h"
#include "common/identifiers.h"
#include "common/units.h"

namespace buddy {

inline constexpr uint64_t kBenchSectorBytes = 512;
inline constexpr uint64_t kBenchSectorsPerBlock = kBlockBytes / kBenchSectorBytes;

struct SectorRange {
  uint64_t first = 0;
  uint64_t count = 0;
};

struct SectorLabel {
  VolumeId volume{};
  uint64_t sector = 0;
  Stamp stamp = kForeignStamp;
};

// `destination` and `source` point to kBenchSectorBytes bytes.
void encode_sector(const SectorLabel& label, std::byte* destination);

// The stamp is kForeignStamp if the sector does not begin like bench data, and kCorruptStamp if it
// does but any byte differs from what the label implies.
SectorLabel decode_sector(const std::byte* source);

}  // namespace buddy
