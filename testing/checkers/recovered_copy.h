#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "checkers/sector_content.h"
#include "simulator/cluster/simulated_process.h"

namespace buddy {

using BlockContent = std::array<WriteId, kSectorsPerBlock>;

struct VersionedBlock {
  Sequence version = 0;
  // Absent if the block is damaged.
  std::optional<BlockContent> content;

  // A damaged block matches every content.
  bool operator==(const VersionedBlock& other) const {
    return version == other.version && (!content || !other.content || content == other.content);
  }
};

// One copy of a volume, as a restart after a power loss would find it.
struct RecoveredCopy {
  // Every version of `block` that the copy holds, oldest first: the applied one, then those in the
  // tail through `through`.
  std::vector<VersionedBlock> list_versions(uint64_t block, Sequence through) const;

  // Stored blocks or tail entries. A zeroed range has no contents.
  struct Range {
    uint64_t first_block = 0;
    uint64_t block_count = 0;
    Sequence version = 0;
    std::vector<std::optional<BlockContent>> contents;
  };

  std::set<uint64_t> damaged_blocks;
  Sequence watermark = 0;
  Sequence last_sequence = 0;
  std::map<uint64_t, Range> stored_ranges;  // By first block.
  std::vector<Range> tail_ranges;
};

// Runs the production recovery on a snapshot of the server's disk, in a world of its own, so the
// server is undisturbed. Returns nullopt if the disk is gone or has no copy of `volume`, and a
// violation if recovery fails or finds bytes that no client wrote there.
Result<std::optional<RecoveredCopy>> recover_copy(SimulatedServer& server, uint32_t loop_index,
                                                  DiskId disk, VolumeId volume, uint64_t seed);

}  // namespace buddy
