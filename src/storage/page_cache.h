#pragma once

#include <list>

#include <absl/container/flat_hash_map.h>

#include "storage/device.h"
#include "storage/geometry.h"

namespace buddy::storage {

// A page, and what verifies it: the seed of an index page's own checksum, or else `checksum`.
struct PageReference {
  PageReference(BlockPointer pointer) : location(pointer.location), checksum(pointer.checksum) {}
  PageReference(Location index_page, uint64_t checksum_seed)
      : location(index_page), seed(checksum_seed) {}

  bool is_valid_page(ByteSpan page) const;

  Location location = 0;
  uint32_t checksum = 0;
  std::optional<uint64_t> seed;
};

// Reads metadata pages, and keeps the most recently used index pages.
//
// A read repairs a damaged or unreadable first copy from the second, and fails the store if both
// are damaged. It waits while a copy that it needs is unreadable. The caller keeps the pages'
// segments from being freed meanwhile.
class PageCache {
 public:
  PageCache(Device& device, const Geometry& geometry) : device_(device), geometry_(geometry) {}

  // Returns an empty buffer if the page is not cached.
  Buffer find_page(Location location);
  // Reads the page and caches it.
  Task<Buffer> load_page(PageReference reference);
  // These do not change the cache. read_pages reads adjacent pages with one operation.
  Task<Buffer> read_page(PageReference reference, IoPriority priority);
  Task<std::vector<Buffer>> read_pages(std::vector<PageReference> references, IoPriority priority);
  // Whether the page's second copy directly follows it, as before format version 4.
  Task<bool> has_adjacent_copy(PageReference reference);

  // Caches a new page only if that evicts nothing, so that merges do not displace what reads use.
  void offer_page(Location location, Buffer page);
  // Call it for each location that is written.
  void erase_page(Location location);

  uint64_t get_repair_count() const { return repair_count_; }

 private:
  using Pages = std::list<std::pair<Location, Buffer>>;

  void insert_page(Location location, Buffer page);
  Task<> repair_page(PageReference reference, Buffer block, IoPriority priority);

  Device& device_;
  const Geometry& geometry_;
  Pages pages_;  // The most recently used one is first.
  absl::flat_hash_map<Location, Pages::iterator> pages_by_location_;
  uint64_t repair_count_ = 0;
};

}  // namespace buddy::storage
