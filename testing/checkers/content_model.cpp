#include "checkers/content_model.h"

#include <algorithm>

#include "checkers/violation.h"
#include "common/check.h"
#include "common/identifiers.h"

namespace buddy {
namespace {

SectorRange get_sectors(uint64_t block) {
  return {block * kSectorsPerBlock, kSectorsPerBlock};
}

Result<> compare_sectors(std::span<const WriteId> expected, uint64_t first_sector, ByteSpan data) {
  for (uint64_t index = 0; index < expected.size(); ++index) {
    const uint64_t sector = first_sector + index;
    const auto write = identify_sector(data.subspan(index * kSectorBytes), sector);
    if (write == expected[index]) continue;
    return make_violation("sector {} holds {}, expected write {}", sector,
                          write ? fmt::format("write {}", to_integer(*write)) : "invalid bytes",
                          to_integer(expected[index]));
  }
  return {};
}

}  // namespace

std::vector<SectorRange> SectorRange::split_at_blocks() const {
  std::vector<SectorRange> parts;
  for (uint64_t sector = first_sector; sector < get_end_sector();) {
    const uint64_t block_end = get_sectors(sector / kSectorsPerBlock).get_end_sector();
    parts.push_back({sector, std::min(block_end, get_end_sector()) - sector});
    sector = block_end;
  }
  return parts;
}

bool ContentModel::has_unfinished_write(SectorRange range) const {
  return std::ranges::any_of(unfinished_writes_,
                             [&](const Write& write) { return write.range.overlaps(range); });
}

void ContentModel::begin_write(SectorRange range, WriteId write) {
  CHECK(range.get_end_sector() <= sectors_.size() && !has_unfinished_write(range));
  unfinished_writes_.push_back({range, write});
}

void ContentModel::finish_write(SectorRange range) {
  const auto write = std::ranges::find_if(
      unfinished_writes_, [&](const Write& other) { return other.range.overlaps(range); });
  CHECK(write != unfinished_writes_.end());
  std::fill_n(&sectors_[range.first_sector], range.sector_count, write->id);
  for (const SectorRange part : range.split_at_blocks()) {
    ++finished_write_counts_[part.first_sector / kSectorsPerBlock];
  }
  unfinished_writes_.erase(write);
}

void ContentModel::roll_back(const ContentModel& snapshot, const ContentModel& earlier) {
  CHECK(unfinished_writes_.empty());
  sectors_ = snapshot.sectors_;
  for (uint64_t block = 0; block < kMaxBlockCount; ++block) {
    if (may_have_changed(earlier, block)) ++finished_write_counts_[block];
  }
}

std::vector<WriteId> ContentModel::select_sectors(uint64_t first_sector, const Buffer& data) const {
  const auto acknowledged = std::span(sectors_).subspan(first_sector, data.size() / kSectorBytes);
  std::vector<WriteId> selected(acknowledged.begin(), acknowledged.end());
  for (const Write& write : unfinished_writes_) {
    const uint64_t first = std::max(first_sector, write.range.first_sector);
    const uint64_t end = std::min(first_sector + selected.size(), write.range.get_end_sector());
    const SectorRange overlap{first, subtract_saturating(end, first)};
    for (const SectorRange part : overlap.split_at_blocks()) {
      const uint64_t index = part.first_sector - first_sector;
      const std::vector written(part.sector_count, write.id);
      if (compare_sectors(written, part.first_sector, data.span().subspan(index * kSectorBytes))) {
        std::ranges::copy(written, &selected[index]);
      }
    }
  }
  return selected;
}

Result<ContentModel> ContentModel::match_data(uint64_t first_sector, const Buffer& data) const {
  const std::vector<WriteId> selected = select_sectors(first_sector, data);
  RETURN_IF_ERROR(compare_sectors(selected, first_sector, data.span()));
  ContentModel content = *this;
  content.unfinished_writes_.clear();
  std::ranges::copy(selected, &content.sectors_[first_sector]);
  return content;
}

bool ContentModel::allows_data(uint64_t first_sector, const Buffer& data) const {
  return compare_sectors(select_sectors(first_sector, data), first_sector, data.span()).has_value();
}

bool ContentModel::is_block_equal(const ContentModel& other, uint64_t block) const {
  const uint64_t first_sector = block * kSectorsPerBlock;
  return std::ranges::equal(std::span(sectors_).subspan(first_sector, kSectorsPerBlock),
                            std::span(other.sectors_).subspan(first_sector, kSectorsPerBlock));
}

bool ContentModel::may_have_changed(const ContentModel& earlier, uint64_t block) const {
  return finished_write_counts_[block] > earlier.finished_write_counts_[block] ||
         has_unfinished_write(get_sectors(block));
}

Result<> check_read(const ContentCandidates& candidates, uint64_t first_sector,
                    const Buffer& data) {
  const SectorRange range{first_sector, data.size() / kSectorBytes};
  for (const SectorRange part : range.split_at_blocks()) {
    const Buffer block =
        data.slice(part.get_offset_bytes() - range.get_offset_bytes(), part.get_length_bytes());
    const auto is_match = [&](const ContentModel& content) {
      return content.allows_data(part.first_sector, block);
    };
    if (std::ranges::any_of(candidates, is_match)) continue;
    return tl::unexpected(candidates.front().match_data(part.first_sector, block).error());
  }
  return {};
}

Result<ContentModel> match_snapshot(const ContentCandidates& candidates, const Buffer& data) {
  // The padding reveals a snapshot that is too small for the writes that it must hold.
  Buffer padded = Buffer::allocate_zeroed(ContentModel::kMaxSizeBytes);
  copy_bytes(data.span(), padded.data());
  for (const ContentModel& candidate : candidates) {
    if (Result<ContentModel> content = candidate.match_data(0, padded)) return content;
  }
  return candidates.front().match_data(0, padded);
}

}  // namespace buddy
