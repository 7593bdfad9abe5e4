#pragma once

#include <functional>
#include <map>

#include "common/identifiers.h"
#include "control/state/settings.h"

namespace buddy {

struct FlowId {
  DiskId source{};
  DiskId target{};

  auto operator<=>(const FlowId&) const = default;
};

// An upper bound on the leases that a flow's source may hold, and the budgets that allowed them.
struct RateCeiling {
  uint64_t bytes_per_second = 0;
  Budgets budgets{};

  bool operator==(const RateCeiling&) const = default;
};

// Records a ceiling in the control log before a flow gets a rate, so that every later leader knows
// what a frozen source may still send. Ceilings are powers of two, so most leases need no record.
class RateCeilings {
 public:
  struct Log {
    // Returns the record's log index. A rate of 0 erases the ceiling.
    std::function<uint64_t(FlowId, const RateCeiling&)> record_ceiling;
    std::function<uint64_t()> get_applied_index;
  };

  explicit RateCeilings(Log log) : log_(std::move(log)) {}

  void add_recorded_ceiling(FlowId id, const RateCeiling& ceiling) { entries_[id] = {ceiling}; }
  // Raises the ceiling if necessary. Returns how much of the needed rate may be leased already.
  uint64_t request_rate(FlowId id, const RateCeiling& needed);
  void lower_ceilings(const std::function<RateCeiling(FlowId)>& get_needed_ceiling);

 private:
  struct Entry {
    RateCeiling ceiling;
    uint64_t log_index = 0;
    // Until that record is applied: the lowest ceiling that a new leader may find.
    uint64_t durable_rate = 0;
  };

  uint64_t get_durable_rate(const Entry& entry) const;
  void record_ceiling(FlowId id, Entry& entry, RateCeiling ceiling);

  Log log_;
  std::map<FlowId, Entry> entries_;
};

}  // namespace buddy
