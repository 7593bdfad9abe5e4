#include "checkers/budget_checker.h"

#include <algorithm>

#include "checkers/violation.h"

namespace buddy {
namespace {

constexpr uint64_t kWindowSeconds = BudgetChecker::kWindow.count();
// A lowered budget applies once the rate leases that were granted under the old one have ended.
constexpr Duration kBudgetChangeDelay = 3s;
// What a clock that is 4% slow, but never stops, shows for that time.
constexpr Duration kMinClockAdvance = kBudgetChangeDelay * 95 / 100;
// A flow's unanswered bytes are at most this share of a second at its rate, and one more frame.
constexpr uint64_t kFlowWindowPercent = 15;
constexpr uint64_t kMaxOneBlockFrameBytes = 5632;
constexpr uint64_t kUnlimited = kTiB * kMiB;
// Independent of rpc/fill_cost.h, so that an error there is a violation here.
constexpr uint64_t kPacketPayloadBytes = 1448;
constexpr uint64_t kEmptyPacketBytes = 66;
constexpr uint64_t kSynPacketBytes = 74;

// The header bytes of one packet per `interval_bytes` of `size_bytes`.
uint64_t count_header_bytes(uint64_t size_bytes, uint64_t interval_bytes) {
  return (size_bytes + interval_bytes - 1) / interval_bytes * kEmptyPacketBytes;
}

// Indexed by scope.
std::array<std::string, 3> get_scope_names(const SimulatedServer& server) {
  const ServerOptions& options = server.get_loop_options().front();
  return {options.name, options.zone + "/" + options.rack, options.zone};
}

}  // namespace

BudgetChecker::BudgetChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.add_state_observer([this] { record_budgets(); });
  deployment.get_network().set_link_observer(
      [this](const StreamIdentity& stream, ByteSpan bytes) {
        if (!SimulatedServer::is_fill_port(stream.port)) return;
        deployment_.get_observations().record_result(count_transfer(stream, bytes.size()));
      },
      deployment.get_options().cell);
}

void BudgetChecker::record_budgets() {
  const proto::ClusterSettings& settings = deployment_.get_state().settings;
  Budgets budgets{deployment_.get_world().get_time(),
                  {settings.server_bytes_per_second(), settings.rack_bytes_per_second(),
                   settings.zone_bytes_per_second()}};
  if (settings.budget_scope() == proto::SCOPE_SERVER_ONLY) {
    budgets.bytes_per_second[kRack] = budgets.bytes_per_second[kZone] = kUnlimited;
  }
  if (settings.recovery_policy() == proto::POLICY_UNBUDGETED_FULL_COPY) {
    budgets.bytes_per_second.fill(kUnlimited);
  }
  if (budget_history_.empty() ||
      budget_history_.back().bytes_per_second != budgets.bytes_per_second) {
    for (const SimulatedServer& server : deployment_.get_servers()) {
      budgets.server_times[&server.get_host()] = server.get_host().get_time();
    }
    budget_history_.push_back(std::move(budgets));
  }
}

Result<> BudgetChecker::count_transfer(const StreamIdentity& stream, uint64_t size_bytes) {
  total_bytes_ += size_bytes;
  deployment_.get_observations().counters["fill.bytes"] += size_bytes;
  const Duration now = deployment_.get_world().get_time();
  const auto [entry, is_new_connection] = last_writes_.try_emplace(stream.connection_number);
  Write& write = entry->second;
  if (write.source != &stream.source || write.time != now) write = {&stream.source, now};
  const auto count_added_headers = [&](uint64_t interval_bytes) {
    return count_header_bytes(write.size_bytes + size_bytes, interval_bytes) -
           count_header_bytes(write.size_bytes, interval_bytes);
  };
  uint64_t forward_bytes = size_bytes + count_added_headers(kPacketPayloadBytes);
  uint64_t reverse_bytes = count_added_headers(2 * kPacketPayloadBytes);
  write.size_bytes += size_bytes;
  if (is_new_connection) {
    forward_bytes += kSynPacketBytes + kEmptyPacketBytes;
    reverse_bytes += kSynPacketBytes;
  }
  RETURN_IF_ERROR(count_link_bytes(stream.source, stream.destination, forward_bytes));
  return count_link_bytes(stream.destination, stream.source, reverse_bytes);
}

Result<> BudgetChecker::count_link_bytes(const SimulatedHost& source,
                                         const SimulatedHost& destination, uint64_t size_bytes) {
  if (try_charge_earlier_budget(source, destination, size_bytes)) return {};
  const auto sources = get_scope_names(*deployment_.find_server(source));
  const auto destinations = get_scope_names(*deployment_.find_server(destination));
  for (const Scope scope : {kServer, kRack, kZone}) {
    if (sources[scope] == destinations[scope]) continue;
    RETURN_IF_ERROR(add_to_window(scope, "out of " + sources[scope], size_bytes));
    RETURN_IF_ERROR(add_to_window(scope, "into " + destinations[scope], size_bytes));
  }
  return {};
}

// A host can freeze between its last check and its send, so no protocol can withdraw the frames of
// one window. They belong to the highest budget that was replaced while either end was frozen,
// until kBudgetChangeDelay has passed on the clock of that end.
bool BudgetChecker::try_charge_earlier_budget(const SimulatedHost& source,
                                              const SimulatedHost& destination,
                                              uint64_t size_bytes) {
  const Duration now = deployment_.get_world().get_time();
  uint64_t lowest_later_rate = kUnlimited;
  uint64_t total_bytes = size_bytes;
  uint64_t max_window_bytes = 0;
  uint64_t* charged_bytes = nullptr;
  for (size_t index = budget_history_.size(); index-- > 1;) {
    Budgets& budgets = budget_history_[index];
    if (now < budgets.start_time + kBudgetChangeDelay) continue;
    const uint64_t earlier_rate = std::ranges::min(budget_history_[index - 1].bytes_per_second);
    const uint64_t window_bytes = earlier_rate / 100 * kFlowWindowPercent + kMaxOneBlockFrameBytes;
    lowest_later_rate = std::min(lowest_later_rate, std::ranges::min(budgets.bytes_per_second));
    // The leader must leave room for a window of up to a tenth of the new budget's interval.
    if (lowest_later_rate >= std::min(earlier_rate, window_bytes)) continue;
    const auto was_frozen = [&](const SimulatedHost& host) {
      const auto time = budgets.server_times.find(&host);
      return time != budgets.server_times.end() &&
             deployment_.find_server(host)->get_host().get_time() < time->second + kMinClockAdvance;
    };
    if (!was_frozen(source) && !was_frozen(destination)) continue;
    uint64_t& delayed_bytes = budgets.delayed_bytes[{&source, &destination}];
    total_bytes += delayed_bytes;
    if (window_bytes <= max_window_bytes) continue;
    max_window_bytes = window_bytes;
    charged_bytes = &delayed_bytes;
  }
  const uint64_t loop_count = deployment_.get_options().loop_count;
  if (charged_bytes == nullptr || total_bytes > loop_count * loop_count * max_window_bytes)
    return false;
  *charged_bytes += size_bytes;
  return true;
}

Result<> BudgetChecker::add_to_window(Scope scope, const std::string& name, uint64_t size_bytes) {
  const Duration now = deployment_.get_world().get_time();
  Window& window = windows_[name];
  window.transfers.emplace_back(now, size_bytes);
  window.total_bytes += size_bytes;
  while (window.transfers.front().first <= now - kWindow) {
    window.total_bytes -= window.transfers.front().second;
    window.transfers.pop_front();
  }
  if (scope == kZone && zone_observer_) RETURN_IF_ERROR(zone_observer_(name, size_bytes));
  return check_window(scope, name, window);
}

uint64_t BudgetChecker::get_zone_budget() const {
  const Duration start_time = deployment_.get_world().get_time() - kWindow;
  uint64_t highest_budget = 0;
  for (size_t index = budget_history_.size(); index-- > 0;) {
    highest_budget = std::max(highest_budget, budget_history_[index].bytes_per_second[kZone]);
    if (budget_history_[index].start_time + kBudgetChangeDelay <= start_time) break;
  }
  return highest_budget;
}

// Checks the interval that ends now, and each later one that starts as a change of the budget takes
// effect. Those have not ended, but no further transfer may come to check them.
Result<> BudgetChecker::check_window(Scope scope, const std::string& name,
                                     const Window& window) const {
  const Duration now = deployment_.get_world().get_time();
  uint64_t highest_budget = 0;
  for (size_t index = budget_history_.size(); index-- > 0;) {
    const Budgets& budgets = budget_history_[index];
    highest_budget = std::max(highest_budget, budgets.bytes_per_second[scope]);
    const Duration start_time =
        std::max<Duration>(index > 0 ? budgets.start_time + kBudgetChangeDelay : 0s, now - kWindow);
    uint64_t size_bytes = window.total_bytes;
    for (const auto& [time, transfer_bytes] : window.transfers) {
      if (time >= start_time) break;
      size_bytes -= transfer_bytes;
    }
    if (size_bytes > highest_budget * kWindowSeconds) {
      return make_violation("budget: {} bytes went {} in {:.1f} s, expected at most {} in {} s",
                            size_bytes, name, to_seconds(now - start_time),
                            highest_budget * kWindowSeconds, kWindowSeconds);
    }
    if (start_time == now - kWindow) break;
  }
  return {};
}

}  // namespace buddy
