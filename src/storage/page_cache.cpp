#include "storage/page_cache.h"

#include "common/log.h"

namespace buddy::storage {

Task<Buffer> PageCache::load_page(BlockPointer pointer, IoPriority priority) {
  if (const auto found = pages_by_location_.find(pointer.location);
      found != pages_by_location_.end()) {
    pages_.splice(pages_.begin(), pages_, found->second);
    co_return found->second->second;
  }
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  co_await device_.read(pointer.location, block, priority);
  if (compute_block_checksum(block.span()) != pointer.checksum) {
    const uint64_t offset_bytes = pointer.location * kBlockBytes;
    co_await device_.read(pointer.location + 1, block, priority);
    if (compute_block_checksum(block.span()) != pointer.checksum) {
      co_await device_.fail(
          ErrorCode::kDamaged,
          fmt::format("both copies of the page at offset_bytes={} are damaged", offset_bytes));
    }
    log_event(LogLevel::kWarning, "store_page_repaired", "offset_bytes={}", offset_bytes);
    ++repair_count_;
    std::vector<Buffer> buffers(1, block);
    co_await device_.write(pointer.location, std::move(buffers), /*is_durable=*/true);
  }
  // An unaligned copy needs no padding.
  Buffer page = Buffer::copy_from(block.span());
  insert_page(pointer.location, page);
  co_return page;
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
