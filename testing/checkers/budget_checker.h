#pragma once

#include <deque>
#include <map>
#include <string>

#include "simulator/cluster/deployment.h"

namespace buddy {

// Counts every byte that enters a link on a fill port, with the headers and acknowledgements of TCP
// at an MTU of 1,500. Checks each server's, rack's and zone's total in each direction over every
// interval of 10 s.
class BudgetChecker {
 public:
  static constexpr std::chrono::seconds kWindow{10};

  // Receives the direction and name of a zone link, and the bytes that have entered it.
  using ZoneObserver = std::function<Result<>(const std::string& link, uint64_t size_bytes)>;

  explicit BudgetChecker(Deployment& deployment);

  // Without headers and acknowledgements.
  uint64_t get_total_bytes() const { return total_bytes_; }
  void set_zone_observer(ZoneObserver observer) { zone_observer_ = std::move(observer); }
  // The highest one that has applied in the window that ends now.
  uint64_t get_zone_budget() const;

 private:
  enum Scope { kServer, kRack, kZone, kScopeCount };

  struct Window {
    std::deque<std::pair<Duration, uint64_t>> transfers;
    uint64_t total_bytes = 0;
  };
  struct Budgets {
    Duration start_time;
    std::array<uint64_t, kScopeCount> bytes_per_second;
    // Each server's own clock at start_time.
    std::map<const SimulatedHost*, MonotonicTime> server_times;
    // By source and destination, what try_charge_earlier_budget has accepted since start_time.
    std::map<std::pair<const SimulatedHost*, const SimulatedHost*>, uint64_t> delayed_bytes;
  };

  // The bytes that one end of a connection has sent at one instant. They share packets.
  struct Write {
    const SimulatedHost* source = nullptr;
    Duration time{};
    uint64_t size_bytes = 0;
  };

  void record_budgets();
  Result<> count_transfer(const StreamIdentity& stream, uint64_t size_bytes);
  Result<> count_link_bytes(const SimulatedHost& source, const SimulatedHost& destination,
                            uint64_t size_bytes);
  bool try_charge_earlier_budget(const SimulatedHost& source, const SimulatedHost& destination,
                                 uint64_t size_bytes);
  Result<> add_to_window(Scope scope, const std::string& name, uint64_t size_bytes);
  Result<> check_window(Scope scope, const std::string& name, const Window& window) const;

  Deployment& deployment_;
  std::vector<Budgets> budget_history_;
  std::map<std::string, Window> windows_;
  std::map<uint64_t, Write> last_writes_;  // By connection number.
  uint64_t total_bytes_ = 0;
  ZoneObserver zone_observer_;
};

}  // namespace buddy
