#include "checkers/content_model.h"

#include <algorithm>

#include "checkers/violation.h"
#include "common/identifiers.h"

namespace buddy {

void ContentModel::apply_write(WriteId write, uint64_t first_sector, uint64_t sector_count) {
  std::ranges::fill(std::span(sectors_).subspan(first_sector, sector_count), write);
}

Result<> ContentModel::check_data(uint64_t first_sector, const Buffer& data) const {
  for (uint64_t index = 0; index < data.size() / kSectorBytes; ++index) {
    const uint64_t sector = first_sector + index;
    const auto write = identify_sector(data.span().subspan(index * kSectorBytes), sector);
    if (write == sectors_.at(sector)) continue;
    return make_violation("sector {} holds {}, expected write {}", sector,
                          write ? fmt::format("write {}", to_integer(*write)) : "invalid bytes",
                          to_integer(sectors_[sector]));
  }
  return {};
}

ContentModel ContentModel::apply_partly(const ContentModel& next, const Buffer& data) const {
  ContentModel content = *this;
  for (uint64_t block = 0; block < data.size() / kBlockBytes; ++block) {
    const uint64_t first_sector = block * kSectorsPerBlock;
    if (!next.check_data(first_sector, data.slice(block * kBlockBytes, kBlockBytes))) continue;
    std::ranges::copy(next.get_block(block), &content.sectors_[first_sector]);
  }
  return content;
}

bool ContentModel::is_block_zero(uint64_t block) const {
  return std::ranges::count(get_block(block), WriteId{}) == kSectorsPerBlock;
}

bool ContentModel::is_block_equal(const ContentModel& other, uint64_t block) const {
  return std::ranges::equal(get_block(block), other.get_block(block));
}

}  // namespace buddy
