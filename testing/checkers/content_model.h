#pragma once

// The expected content of a small volume, snapshot or clone. Writes may be concurrent and share
// blocks, but no two unfinished ones share a sector. The sectors past the volume's size are zeros,
// so a resize changes nothing here.

#include <vector>

#include "checkers/sector_content.h"
#include "common/result.h"

namespace buddy {

struct SectorRange {
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;

  uint64_t get_end_sector() const { return first_sector + sector_count; }
  uint64_t get_offset_bytes() const { return first_sector * kSectorBytes; }
  uint64_t get_length_bytes() const { return sector_count * kSectorBytes; }
  bool overlaps(SectorRange other) const {
    return first_sector < other.get_end_sector() && other.first_sector < get_end_sector();
  }
  // The range's part of each block that it touches.
  std::vector<SectorRange> split_at_blocks() const;
};

// The content at one instant: the acknowledged writes, and any blocks of the unfinished ones.
class ContentModel {
 public:
  // More than one request on the wire can hold.
  static constexpr uint64_t kMaxBlockCount = 96;
  static constexpr uint64_t kMaxSizeBytes = kMaxBlockCount * kBlockBytes;

  bool has_unfinished_write(SectorRange range) const;
  // WriteId 0 writes zeros.
  void begin_write(SectorRange range, WriteId write);
  void finish_write(SectorRange range);
  // Adopts the content of `snapshot`, which was requested when this model was `earlier`.
  void roll_back(const ContentModel& snapshot, const ContentModel& earlier);

  // Returns this content with those parts of the unfinished writes that `data` holds, and without
  // the others. Fails, naming the first difference, unless that equals `data` from `first_sector`.
  Result<ContentModel> match_data(uint64_t first_sector, const Buffer& data) const;
  // Whether `data`, which lies within one block, is a possible content from `first_sector`.
  bool allows_data(uint64_t first_sector, const Buffer& data) const;
  // Neither model has an unfinished write.
  bool is_block_equal(const ContentModel& other, uint64_t block) const;
  // Whether a write to `block` has begun that had not finished when this model was `earlier`.
  bool may_have_changed(const ContentModel& earlier, uint64_t block) const;

 private:
  struct Write {
    SectorRange range;
    WriteId id;
  };

  // The expected sectors for `data`, as match_data selects them.
  std::vector<WriteId> select_sectors(uint64_t first_sector, const Buffer& data) const;

  std::vector<WriteId> sectors_ = std::vector<WriteId>(kMaxBlockCount * kSectorsPerBlock);
  std::vector<uint32_t> finished_write_counts_ = std::vector<uint32_t>(kMaxBlockCount);
  std::vector<Write> unfinished_writes_;
};

// The content when an operation began, and after each write that began during it.
using ContentCandidates = std::vector<ContentModel>;

// A read is atomic for each block, so each block of `data` must match some candidate.
Result<> check_read(const ContentCandidates& candidates, uint64_t first_sector, const Buffer& data);
// A snapshot is atomic as a whole. Returns its content if `data`, which is all of it, matches one
// candidate.
Result<ContentModel> match_snapshot(const ContentCandidates& candidates, const Buffer& data);

}  // namespace buddy
