#pragma once

// Every sector that a simulated client writes names its write and its position, so that a checker
// can tell which write any 512 bytes came from.

#include <cstdint>
#include <optional>

#include "common/buffer.h"
#include "common/units.h"

namespace buddy {

inline constexpr uint64_t kSectorBytes = 512;
inline constexpr uint64_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

// Unique in a simulation. The value 0 stands for a sector of zeros.
enum class WriteId : uint64_t {};

Buffer generate_sectors(WriteId write, uint64_t first_sector, uint64_t sector_count);

// Returns nullopt unless `bytes` starts with zeros or with what some write stored at `sector`.
std::optional<WriteId> identify_sector(ByteSpan bytes, uint64_t sector);

// Whether `bytes` starts with a generated sector, of any write and position.
bool is_generated_sector(ByteSpan bytes);

}  // namespace buddy
