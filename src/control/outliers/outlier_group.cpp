#include "control/outliers/outlier_group.h"

#include <algorithm>
#include <map>

namespace buddy {
namespace {

constexpr size_t kMaxPercent = 2;
// One disk and one link may be faulty at once, but a small cluster can spare only one server.
constexpr size_t kMaxSmallClusterSize = 15;
// The servers of a host share its link and its processors, so one host counts as one server, unless
// it has over this fraction of all.
constexpr size_t kHostShareDivisor = 6;

}  // namespace

OutlierGroup::OutlierGroup(std::span<const uint32_t> host_indexes) {
  const size_t count = host_indexes.size();
  max_host_count_ =
      count <= kMaxSmallClusterSize ? 1 : std::max<size_t>(2, count * kMaxPercent / 100);
  std::map<uint32_t, size_t> server_counts;
  size_t max_host_size = 1;
  for (const uint32_t host_index : host_indexes)
    max_host_size = std::max(max_host_size, ++server_counts[host_index]);
  max_server_count_ = std::max(
      max_host_count_, std::min(max_host_count_ + max_host_size - 1, count / kHostShareDivisor));
}

bool OutlierGroup::can_add(uint32_t host_index) const {
  return server_count_ < max_server_count_ &&
         host_indexes_.size() + (host_indexes_.contains(host_index) ? 0 : 1) <= max_host_count_;
}

void OutlierGroup::add_server(uint32_t host_index) {
  ++server_count_;
  host_indexes_.insert(host_index);
}

}  // namespace buddy
