#pragma once

#include "rpc/client_messages.h"
#include "storage/store.h"

namespace buddy {

struct BlockRange {
  uint64_t first_block = 0;
  uint64_t block_count = 0;

  uint64_t get_end_block() const { return first_block + block_count; }
};

// The blocks that a request touches.
inline BlockRange get_block_range(const ClientRequest& request) {
  const uint64_t first_block = request.offset_bytes / kBlockBytes;
  return {
      first_block,
      divide_rounding_up(request.offset_bytes + request.length_bytes, kBlockBytes) - first_block};
}

// The last uncommitted entry that changes a block of `range`, or null.
inline const LogEntry* find_last_overlapping_entry(const CopyState& copy, BlockRange range) {
  for (auto entry = copy.tail.rbegin(); entry != copy.tail.rend(); ++entry) {
    if (entry->kind != EntryKind::kAttach && entry->first_block < range.get_end_block() &&
        range.first_block < entry->first_block + entry->block_count) {
      return &*entry;
    }
  }
  return nullptr;
}

}  // namespace buddy
