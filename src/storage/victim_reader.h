#pragma once

#include <map>

#include "storage/device.h"
#include "storage/segment_table.h"

namespace buddy::storage {

// Reads the blocks that a checkpoint moves. The cleaner visits them in volume order, so each block
// of a lone write would take one device read. This reads the whole chunk around such a block, and
// keeps it for the other volumes. See journal/decisions/write-path.md.
class VictimReader {
 public:
  VictimReader(Device& device, const Geometry& geometry, const SegmentTable& table)
      : device_(device), geometry_(geometry), table_(table) {}

  // Like read_locations with a background priority.
  Task<std::set<Location>> read_blocks(std::span<const Location> locations, Buffer destination);
  // Call it before any segment becomes a victim, because that one may have been rewritten since an
  // earlier pass. No read may be running.
  void clear_chunks();

 private:
  struct Chunk {
    bool is_reading = true;
    Buffer data;  // Empty if any block was unreadable.
  };

  uint64_t get_chunk_blocks() const;
  // Returns null if the block at locations[index] is to be read without its chunk.
  Chunk* find_or_read_chunk(std::span<const Location> locations, size_t index);
  Task<> read_chunk(Location first_location, Chunk& chunk);

  Device& device_;
  const Geometry& geometry_;
  const SegmentTable& table_;
  std::map<Location, Chunk> chunks_;  // By their first location.
  Condition chunk_finished_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
