#pragma once

// The expected content of a small volume that one client changes one request at a time, and of its
// snapshots and clones.

#include <vector>

#include "checkers/sector_content.h"
#include "common/result.h"

namespace buddy {

class ContentModel {
 public:
  explicit ContentModel(uint64_t block_count) : sectors_(block_count * kSectorsPerBlock) {}

  // WriteId 0 writes zeros.
  void apply_write(WriteId write, uint64_t first_sector, uint64_t sector_count);
  // Fails, naming the first difference, unless `data` is the content from `first_sector` on.
  Result<> check_data(uint64_t first_sector, const Buffer& data) const;
  // This content, with the blocks of `next` that `data`, which is the whole volume, holds instead.
  ContentModel apply_partly(const ContentModel& next, const Buffer& data) const;
  bool is_block_zero(uint64_t block) const;
  bool is_block_equal(const ContentModel& other, uint64_t block) const;

 private:
  std::span<const WriteId> get_block(uint64_t block) const {
    return std::span(sectors_).subspan(block * kSectorsPerBlock, kSectorsPerBlock);
  }

  std::vector<WriteId> sectors_;
};

}  // namespace buddy
