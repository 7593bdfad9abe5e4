#pragma once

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

  Block get_block(uint64_t block) const {
    const auto stored = blocks.find(block);
    Block result = stored == blocks.end() ? Block{} : stored->second;
    for (const Extent& zeros : tombstones) {
      if (block - zeros.first_block < zeros.block_count && zeros.version > result.version) {
        result = {zeros.version, ExtentKind::kZero};
      }
    }
    return result;
  }

  void put_extent(const Extent& extent) {
    if (extent.kind == ExtentKind::kZero) return tombstones.push_back(extent);
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      Block& stored = blocks[extent.first_block + index];
      if (extent.version > stored.version ||
          (extent.version == stored.version && extent.kind == ExtentKind::kData)) {
        stored = {extent.version, extent.kind};
      }
    }
  }

  void advance_watermark(Sequence watermark) {
    for (; state.watermark < watermark && !state.tail.empty(); state.tail.pop_front()) {
      const LogEntry& entry = state.tail.front();
      state.watermark = entry.sequence;
      if (entry.kind == EntryKind::kAttach) {
        state.attachment = entry.attachment;
      } else {
        put_extent({entry.kind == EntryKind::kWrite ? ExtentKind::kData : ExtentKind::kZero,
                    entry.first_block, entry.block_count, entry.sequence});
      }
    }
  }

  CopyState state;  // Without tail_bytes and stored_bytes.
  std::map<uint64_t, Block> blocks;
  std::vector<Extent> tombstones;
};

}  // namespace buddy::storage
