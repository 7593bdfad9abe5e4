#pragma once

#include <algorithm>
#include <map>

#include "storage/store.h"

namespace buddy::storage {

// The contract of store.h for one copy, in memory. A block's data follows from its version.
struct ReferenceCopy {
  struct Block {
    Sequence version = 0;
    ExtentKind kind = ExtentKind::kZero;

    bool operator==(const Block&) const = default;
  };

  Block get_block(uint64_t block, Sequence as_of = kMaxSequence) const {
    Block result;
    if (const auto stored = blocks.find(block); stored != blocks.end()) {
      for (const auto& [version, kind] : stored->second) {
        if (version <= as_of) result = {version, kind};
      }
    }
    for (const Extent& zeros : tombstones) {
      if (block - zeros.first_block < zeros.block_count && zeros.version > result.version &&
          zeros.version <= as_of) {
        result = {zeros.version, ExtentKind::kZero};
      }
    }
    return result;
  }

  // Ascending, and empty for a block that was never written.
  std::vector<Block> list_kept_versions(uint64_t block) const {
    std::vector<Block> versions;
    for (size_t index = 0; index <= state.snapshots.size(); ++index) {
      const Block visible =
          get_block(block, index < state.snapshots.size() ? state.snapshots[index] : kMaxSequence);
      if (visible != (versions.empty() ? Block{} : versions.back())) versions.push_back(visible);
    }
    return versions;
  }

  void put_extent(const Extent& extent) {
    max_version = std::max(max_version, extent.version);
    if (extent.kind == ExtentKind::kZero) return tombstones.push_back(extent);
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      ExtentKind& kind = blocks[extent.first_block + index][extent.version];
      if (kind != ExtentKind::kData) kind = extent.kind;
    }
  }

  void advance_watermark(Sequence watermark) {
    for (; state.watermark < watermark && !state.tail.empty(); state.tail.pop_front()) {
      const LogEntry& entry = state.tail.front();
      state.watermark = entry.sequence;
      if (entry.kind == EntryKind::kAttach) {
        state.attachment = entry.attachment;
      } else if (entry.kind == EntryKind::kSnapshot) {
        const auto next = std::ranges::lower_bound(state.snapshots, entry.sequence);
        if (next == state.snapshots.end() || *next != entry.sequence)
          state.snapshots.insert(next, entry.sequence);
      } else {
        put_extent({entry.kind == EntryKind::kWrite ? ExtentKind::kData : ExtentKind::kZero,
                    entry.first_block, entry.block_count, entry.sequence});
      }
    }
  }

  CopyState state;  // Without tail_bytes and stored_bytes.
  // Every version that was ever stored.
  std::map<uint64_t, std::map<Sequence, ExtentKind>> blocks;
  std::vector<Extent> tombstones;
  Sequence max_version = 0;
};

}  // namespace buddy::storage
