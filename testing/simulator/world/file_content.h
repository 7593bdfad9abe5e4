#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/buffer.h"
#include "common/sequence_ranges.h"
#include "simulator/world/random.h"

namespace buddy {

// The content of one sparse file, and what a power loss may do to it. Copies share their blocks.
class FileContent {
 public:
  using Block = std::array<std::byte, kBlockBytes>;

  class StoredBlock {
   public:
    virtual ~StoredBlock() = default;
    // `destination` points to kBlockBytes bytes.
    virtual void read_bytes(std::byte* destination) const = 0;
  };
  // Null stands for a block of zeros.
  using BlockPointer = std::shared_ptr<const StoredBlock>;
  // Returns a smaller, lossless form of the kBlockBytes at `source`, or null if it has none.
  using BlockCompressor = BlockPointer (*)(const std::byte* source);

  // Applies to the later writes of all files on this thread. Null ends that.
  static void set_block_compressor(BlockCompressor compressor);

  void read(uint64_t offset_bytes, std::span<std::byte> destination) const;
  void write(uint64_t offset_bytes, const std::vector<Buffer>& buffers, bool is_durable);
  void allocate(uint64_t offset_bytes, uint64_t size_bytes);
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes);
  bool is_allocated(uint64_t offset_bytes, uint64_t size_bytes) const;
  uint64_t get_allocated_bytes() const;
  // Through the last block that is not all zero, since a file grows only with durable content.
  uint64_t get_size_bytes() const {
    return blocks_.empty() ? 0 : (blocks_.rbegin()->first + 1) * kBlockBytes;
  }

  // Numbers the block changes. sync_through(n) makes those up to n durable.
  uint64_t get_change_count() const { return change_count_; }
  void sync_through(uint64_t change_count);
  // Each sector takes any value that it has had since it was last durable.
  void lose_unsynced_changes(Random& random);

  // The offsets of the blocks that are not all zero and satisfy `predicate`, in ascending order.
  std::vector<uint64_t> find_blocks(const std::function<bool(ByteSpan)>& predicate) const;
  // Durably inverts one byte.
  void corrupt_byte(uint64_t offset_bytes);
  // Reads of the block at offset_bytes fail from now on, also after a restart. Writing the block
  // ends that, as on a device that remaps it, unless is_permanent.
  void add_bad_sector(uint64_t offset_bytes, bool is_permanent = false);
  // Ends the read errors in a range. The blocks have kept their content.
  void clear_bad_sectors(uint64_t offset_bytes = 0, uint64_t size_bytes = UINT64_MAX);
  bool has_bad_sector(uint64_t offset_bytes, uint64_t size_bytes) const;
  // Whether a block was ever corrupted or unreadable, which a store may have recorded as damage.
  bool has_read_faults() const { return has_read_faults_; }
  void record_read_fault() { has_read_faults_ = true; }

 private:
  struct OverwrittenBlock {
    uint64_t change_number;  // Of the change that replaced it.
    BlockPointer block;
  };

  BlockPointer get_block(uint64_t block_index) const;
  void set_block(uint64_t block_index, BlockPointer block, bool is_durable);

  std::map<uint64_t, BlockPointer> blocks_;
  // Oldest first. The first is durable.
  std::map<uint64_t, std::vector<OverwrittenBlock>> overwritten_blocks_;
  std::map<uint64_t, bool> bad_blocks_;  // To is_permanent.
  SequenceRanges allocated_bytes_;
  uint64_t change_count_ = 0;
  bool has_read_faults_ = false;
};

}  // namespace buddy
