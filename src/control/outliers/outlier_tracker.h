#pragma once

// Decides from a series of comparisons which servers lose their volumes, and when those return. It
// does no I/O.
//
// - No server becomes a suspect during an outage or a heal, or beyond the limit of OutlierGroup.
// - A suspect becomes normal only by passing a test.

#include "common/units.h"
#include "control/outliers/peer_comparison.h"

namespace buddy {

enum class OutlierState : uint8_t {
  kNormal,
  // It has been an outlier for long enough to be named, but its volumes may not leave.
  kOutlier,
  // Its volumes leave, and it awaits its next test.
  kSuspect,
  // A suspect that carries a test load.
  kTesting,
};

class OutlierTracker {
 public:
  static constexpr Duration kUpdateInterval = 1s;

  struct Observation {
    ServerComparison comparison;
    // It is reachable and active, so as a suspect it counts towards the limit.
    bool is_in_service = false;
    bool has_carried_test_load = false;
    uint32_t host_index = 0;
  };

  struct Conditions {
    bool is_disrupted = false;  // By an outage or a heal.
    bool is_ejection_enabled = true;
  };

  struct Server {
    bool is_suspect() const { return state >= OutlierState::kSuspect; }

    OutlierState state = OutlierState::kNormal;
    proto::Deviation deviation;  // Unless it is normal.
    // By indicator: the time as an outlier, less the time as normal or unknown.
    std::array<Duration, kIndicatorCount> scores{};
    // Of a suspect: when the next or the running test starts.
    MonotonicTime test_time{};
    // The delay before the first test of its last suspicion, and when that suspicion ended.
    Duration first_test_delay{};
    MonotonicTime return_time = MonotonicTime::min();
  };

  // Call every kUpdateInterval. A server keeps its index in `observations`.
  void update(std::span<const Observation> observations, const Conditions& conditions,
              MonotonicTime now);
  // Continues a suspicion of an earlier leader.
  void adopt_suspect(size_t index, const proto::Deviation& deviation, MonotonicTime now);

  const Server& get_server(size_t index) const;

 private:
  std::vector<Server> servers_;
};

}  // namespace buddy
