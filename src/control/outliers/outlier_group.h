#pragma once

#include <cstdint>
#include <set>
#include <span>

namespace buddy {

// The servers that may be outliers together. A larger group of slow servers is a hardware model or
// a common fault, and moving its volumes would be a storm.
class OutlierGroup {
 public:
  // An empty group among the servers with these values of ServerRecord::host_index.
  explicit OutlierGroup(std::span<const uint32_t> host_indexes);

  bool can_add(uint32_t host_index) const;
  // Also beyond the limit.
  void add_server(uint32_t host_index);
  size_t get_max_server_count() const { return max_server_count_; }

 private:
  size_t max_host_count_ = 0;
  size_t max_server_count_ = 0;
  std::set<uint32_t> host_indexes_;
  size_t server_count_ = 0;
};

}  // namespace buddy
