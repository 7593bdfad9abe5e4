#pragma once

#include <functional>
#include <map>
#include <vector>

#include "common/identifiers.h"
#include "common/units.h"
#include "control/recovery/budget_links.h"

namespace buddy {

// The flows whose rate was withdrawn without an acknowledgement. Their source may be frozen
// together with its clock. It then resumes with a valid lease, and sends one window before a reply
// shows it the target's clock. That can happen at any time, so the links keep room for it.
class SilentFlows {
 public:
  // `get_source_time` returns a source's own clock, as of its last heartbeat. A flow is forgotten
  // when that clock has run for `retention_time`.
  SilentFlows(std::function<MonotonicTime(DiskId)> get_source_time, Duration retention_time)
      : get_source_time_(std::move(get_source_time)), retention_time_(retention_time) {}

  void add_flow(DiskId source, DiskId target, const LinkPath& path, uint64_t bytes_per_second);
  // Returns whether it removed any.
  bool remove_expired_flows();
  // The bytes that these flows may still put on each of `link_count` links.
  std::vector<uint64_t> count_link_bytes(size_t link_count) const;

 private:
  struct Flow {
    LinkPath path;
    uint64_t size_bytes = 0;
    MonotonicTime source_time;
  };

  std::function<MonotonicTime(DiskId)> get_source_time_;
  const Duration retention_time_;
  std::map<std::pair<DiskId, DiskId>, Flow> flows_;
};

}  // namespace buddy
