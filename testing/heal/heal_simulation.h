#pragma once

// A zone outage and its heal, with the production servers, controllers, client and load generator,
// on simulated hardware of which one kind is the bottleneck. "The heal" is the end of the cut.

#include <array>
#include <optional>
#include <vector>

#include "common/result.h"
#include "heal/bottleneck.h"
#include "rpc/admin.pb.h"

namespace buddy::heal {

// The last two are the references for the latencies of the first.
enum class Fault { kHealedOutage, kContinuedOutage, kNone };

struct HealScenario {
  BottleneckKind bottleneck = BottleneckKind::kZoneLink;
  // The foreground's use of the busiest resource of that kind, without a fault.
  double utilization = 0.3;
  bool has_mixed_sizes = false;
  // From the end of the hold-down, other volumes double the request rate for 15 s, mostly with
  // reads.
  bool has_boot_storm = false;
  // The network has the delay and the jitter of busy virtual machines.
  bool has_jitter = false;
  // From the heal on, one surviving server gets its packets in batches at this mean interval, as on
  // a host that has lost much of its processor time. 0 disables that.
  Duration starved_server_delay{};
  Fault fault = Fault::kHealedOutage;
  // The outage cuts off only this many servers of the zone, rack by rack.
  uint32_t max_lost_server_count = UINT32_MAX;
  uint32_t server_count = 12;
  uint32_t volume_count = 400;
  double requests_per_second = 4000;
  Duration outage = 10s;
  // The run ends this long after the heal, or one window after the primaries are back.
  Duration timeout = 90s;
  uint64_t seed = 1;
  proto::ClusterSettings settings;
};

struct HealReport {
  static constexpr size_t kWindowSeconds = 10;

  // From the heal until every volume has two complete copies.
  std::optional<Duration> heal_time;
  // The same for 99% of the affected volumes.
  std::optional<Duration> p99_heal_time;
  // From the heal until every volume has two complete copies, and the lost servers have 90% of
  // their former number of primaries.
  std::optional<Duration> primary_return_time;
  // The p99 of all small writes in the last window before the heal.
  Duration outage_p99{};
  // The longest small write after the heal.
  Duration max_latency{};
  // The p99 of the small writes in the window that starts at each second from the heal, for
  // unaffected and for affected volumes.
  std::array<std::vector<Duration>, 2> window_p99s;
  // At each second from the heal.
  std::vector<size_t> degraded_counts;
  std::vector<uint64_t> replay_bytes;  // Cumulative.
  uint64_t false_suspicion_count = 0;
};

// Fails if the load generator sees a wrong read or an error.
Result<HealReport> run_heal_simulation(const HealScenario& scenario);

}  // namespace buddy::heal
