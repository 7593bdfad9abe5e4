#pragma once

#include <list>
#include <unordered_map>

#include "storage/device.h"
#include "storage/geometry.h"

namespace buddy::storage {

// Reads metadata pages, and keeps the most recently used ones. Every page that is written must be
// inserted, which also replaces any earlier page at its location.
class PageCache {
 public:
  PageCache(Device& device, const Geometry& geometry) : device_(device), geometry_(geometry) {}

  // Repairs a damaged first copy from the second, and fails the store if both are damaged. The
  // caller keeps the page's segment from being freed meanwhile.
  Task<Buffer> load_page(BlockPointer pointer, IoPriority priority);
  void insert_page(Location location, Buffer page);
  void erase_page(Location location);

  uint64_t get_repair_count() const { return repair_count_; }

 private:
  using Pages = std::list<std::pair<Location, Buffer>>;

  Device& device_;
  const Geometry& geometry_;
  Pages pages_;  // The most recently used one is first.
  std::unordered_map<Location, Pages::iterator> pages_by_location_;
  uint64_t repair_count_ = 0;
};

}  // namespace buddy::storage
