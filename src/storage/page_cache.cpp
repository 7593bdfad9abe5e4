#include "storage/page_cache.h"

#include "common/log.h"
#include "storage/index_page.h"

namespace buddy::storage {
namespace {

constexpr size_t kMaxPagesPerRead = 32;

}  // namespace

bool PageReference::is_valid_page(ByteSpan page) const {
  return seed ? is_index_page_valid(page, *seed) : compute_block_checksum(page) == checksum;
}

Buffer PageCache::find_page(Location location) {
  const auto found = pages_by_location_.find(location);
  if (found == pages_by_location_.end()) return {};
  pages_.splice(pages_.begin(), pages_, found->second);
  return found->second->second;
}

Task<Buffer> PageCache::load_page(PageReference reference) {
  const Buffer block = co_await read_page(reference, IoPriority::kForeground);
  // An unaligned copy needs no padding.
  Buffer page = Buffer::copy_from(block.span());
  insert_page(reference.location, page);
  co_return page;
}

Task<Buffer> PageCache::read_page(PageReference reference, IoPriority priority) {
  Buffer block = Buffer::allocate_aligned(kBlockBytes);
  co_await device_.read(reference.location, block, priority);
  if (!reference.is_valid_page(block.span())) co_await repair_page(reference, block, priority);
  co_return block;
}

Task<std::vector<Buffer>> PageCache::read_pages(std::vector<PageReference> references,
                                                IoPriority priority) {
  std::vector<Buffer> pages(references.size());
  for (size_t index = 0; index < references.size(); ++index) {
    const auto found = pages_by_location_.find(references[index].location);
    if (found != pages_by_location_.end()) pages[index] = found->second->second;
  }
  std::vector<size_t> read_indexes;
  std::vector<Task<std::vector<Location>>> reads;
  for (size_t first = 0, end = 1; first < references.size(); first = end++) {
    if (!pages[first].empty()) continue;
    // Pages of version 3 alternate with their second copies. A lower location wraps around.
    while (end < references.size() && end - first < kMaxPagesPerRead && pages[end].empty() &&
           references[end].location - references[end - 1].location <= kMetadataCopies) {
      ++end;
    }
    const Location first_location = references[first].location;
    const Buffer blocks =
        Buffer::allocate_aligned((references[end - 1].location - first_location + 1) * kBlockBytes);
    reads.push_back(device_.read(first_location, blocks, priority));
    for (size_t index = first; index < end; ++index) {
      pages[index] = get_block(blocks, references[index].location - first_location);
      read_indexes.push_back(index);
    }
  }
  for (auto& read : reads) co_await read;
  for (const size_t index : read_indexes) {
    if (references[index].is_valid_page(pages[index].span())) continue;
    co_await repair_page(references[index], pages[index], priority);
  }
  co_return pages;
}

Task<bool> PageCache::has_adjacent_copy(PageReference reference) {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  co_await device_.read(reference.location + 1, block, IoPriority::kBackground);
  co_return reference.is_valid_page(block.span());
}

Task<> PageCache::repair_page(PageReference reference, Buffer block, IoPriority priority) {
  const uint64_t offset_bytes = reference.location * kBlockBytes;
  // Before version 4, the second copy directly followed the first. Only the checksum tells which
  // layout a page has. The first copy is read again, since its error may have ended.
  std::vector<Location> copies = {reference.location + 1, reference.location};
  const uint64_t copy_distance = geometry_.get_page_copy_distance();
  if (geometry_.get_remaining_blocks(reference.location) > copy_distance)
    copies.insert(copies.begin(), reference.location + copy_distance);
  const std::function<bool(ByteSpan)> is_valid =
      std::bind_front(&PageReference::is_valid_page, reference);
  const std::optional<size_t> index =
      co_await device_.read_valid_copy(copies, block, is_valid, priority);
  if (index && copies[*index] == reference.location) co_return;
  if (!index) {
    co_await device_.fail(
        ErrorCode::kDamaged,
        fmt::format("both copies of the page at offset_bytes={} are damaged", offset_bytes));
  }
  log_event(LogLevel::kWarning, "store_page_repaired", "offset_bytes={}", offset_bytes);
  ++repair_count_;
  std::vector<Buffer> buffers(1, block);
  co_await device_.write(reference.location, std::move(buffers), /*is_durable=*/true);
}

void PageCache::offer_page(Location location, Buffer page) {
  if (pages_.size() < geometry_.get_cache_pages()) insert_page(location, std::move(page));
}

void PageCache::insert_page(Location location, Buffer page) {
  erase_page(location);
  pages_.emplace_front(location, std::move(page));
  pages_by_location_[location] = pages_.begin();
  if (pages_.size() > geometry_.get_cache_pages()) erase_page(pages_.back().first);
}

void PageCache::erase_page(Location location) {
  if (const auto erased = pages_by_location_.extract(location)) pages_.erase(erased.mapped());
}

}  // namespace buddy::storage
