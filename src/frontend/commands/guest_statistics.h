#pragma once

// The requests of each attachment as its guest sees them: from their arrival at the gateway to
// their reply, which includes the waits for the volume's limits, a failover and the network.

#include <array>
#include <map>
#include <memory>

#include "common/metrics.h"
#include "frontend/commands/block_command.h"

namespace buddy {

namespace proto {
class GuestList;
}

struct ConnectionGroup;

class GuestStatistics {
 public:
  // `throttled_time` is the part of `latency` that the volume's limits have caused.
  void record_request(MonotonicTime now, const BlockRequest& request, Duration latency,
                      Duration throttled_time);

 private:
  friend class GuestStatisticsTable;

  static constexpr std::array<Duration, 3> kSlowThresholds{5ms, 50ms, 1s};

  struct Direction {
    uint64_t request_count = 0;
    uint64_t transfer_bytes = 0;
    Duration latency{};
  };

  // Each duration is the sum over the requests.
  struct Totals {
    Direction read;
    Direction write;  // Includes trims and zeroing.
    Duration throttled_time{};
  };

  struct Second {
    int64_t number = -1;
    Totals totals;
    Duration max_latency{};
  };

  Totals totals_;
  std::array<uint64_t, kSlowThresholds.size()> slow_counts_{};
  std::array<Second, 4> seconds_;  // By their number, modulo the size.
  MonotonicTime last_use_time_;
};

// An entry outlives its connections, so that a reconnect continues the counters, and a scrape after
// the last close gets their final values.
class GuestStatisticsTable {
 public:
  explicit GuestStatisticsTable(Runtime& runtime) : runtime_(runtime) {}

  // Clients without a token share their export's entry.
  std::shared_ptr<GuestStatistics> get_statistics(const ConnectionGroup& group);

  // Adds the last 3 to 4 s of the connected clients of the volume and of its snapshots.
  void list_guests(const std::string& volume_name, proto::GuestList& list) const;
  void collect_metrics(MetricList& metrics);

 private:
  struct Key {
    auto operator<=>(const Key&) const = default;

    std::string path;
    std::string attachment_name;
  };

  void erase_expired_entries();

  Runtime& runtime_;
  std::map<Key, std::shared_ptr<GuestStatistics>> entries_;
};

}  // namespace buddy
