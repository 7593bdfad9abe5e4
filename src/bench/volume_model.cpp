#include "bench/volume_model.h"

#include <algorithm>

#include "common/check.h"

namespace buddy {
namespace {

// Calls visit(page_index, first sector within the page, sector_count) for each part of `range`.
template <typename Visitor>
void split_into_pages(SectorRange range, uint64_t page_sectors, Visitor visit) {
  while (range.count > 0) {
    const uint64_t offset = range.first % page_sectors;
    const uint64_t count = std::min(range.count, page_sectors - offset);
    visit(range.first / page_sectors, offset, count);
    range = {range.first + count, range.count - count};
  }
}

}  // namespace

void VolumeModel::get_write_numbers(SectorRange range, WriteNumbers& numbers) const {
  numbers.assign(range.count, 0);
  auto output = numbers.begin();
  split_into_pages(range, kPageSectors, [&](uint64_t page_index, uint64_t offset, uint64_t count) {
    if (const auto page = pages_.find(page_index); page != pages_.end()) {
      std::copy_n(page->second.numbers.begin() + offset, count, output);
    }
    output += count;
  });
}

uint32_t VolumeModel::record_write(SectorRange range) {
  CHECK_LT(write_count_, UINT32_MAX);
  ++write_count_;
  split_into_pages(range, kPageSectors, [&](uint64_t page_index, uint64_t offset, uint64_t count) {
    std::fill_n(pages_[page_index].numbers.begin() + offset, count, write_count_);
  });
  return write_count_;
}

void VolumeModel::record_failure(uint32_t number, SectorRange range,
                                 WriteNumbers previous_numbers) {
  failed_writes_[number] = {range.first, std::move(previous_numbers)};
}

bool VolumeModel::is_acceptable(uint64_t sector, uint32_t expected_number,
                                uint32_t observed_number) const {
  while (expected_number != observed_number) {
    const auto failure = failed_writes_.find(expected_number);
    if (failure == failed_writes_.end()) return false;
    expected_number = failure->second.previous_numbers[sector - failure->second.first_sector];
  }
  return true;
}

uint64_t VolumeModel::mark_changed(SectorRange range) {
  uint64_t block_count = 0;
  split_into_pages(range, kPageSectors, [&](uint64_t page_index, uint64_t offset, uint64_t count) {
    auto& changed_blocks = pages_[page_index].changed_blocks;
    const uint64_t end_block = divide_rounding_up(offset + count, kBenchSectorsPerBlock);
    for (uint64_t block = offset / kBenchSectorsPerBlock; block < end_block; ++block) {
      block_count += changed_blocks[block] ? 0 : 1;
      changed_blocks[block] = true;
    }
  });
  return block_count * kBlockBytes;
}

std::vector<SectorRange> VolumeModel::get_written_ranges() const {
  std::vector<uint64_t> first_sectors;
  first_sectors.reserve(pages_.size());
  for (const auto& [page_index, page] : pages_) first_sectors.push_back(page_index * kPageSectors);
  std::ranges::sort(first_sectors);
  std::vector<SectorRange> ranges;
  for (const uint64_t first : first_sectors) {
    if (ranges.empty() || ranges.back().first + ranges.back().count != first) {
      ranges.push_back({first, 0});
    }
    ranges.back().count += kPageSectors;
  }
  return ranges;
}

}  // namespace buddy
