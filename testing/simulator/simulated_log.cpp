#include "simulator/simulated_log.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace buddy {
namespace {

// Shorter than EtcdLog's, so that more appends have an unknown outcome.
constexpr Duration kCallTimeout = 300ms;
constexpr uint64_t kMaxPageRecords = 64;

}  // namespace

class SimulatedLog::Client final : public DurableLog {
 public:
  Client(SimulatedLog& log, SimulatedHost& host) : log_(log), host_(host) {}
  ~Client() override { Client::set_urgent(false); }

  void set_urgent(bool is_urgent) override {
    log_.urgent_client_count_ += int{is_urgent} - int{std::exchange(is_urgent_, is_urgent)};
  }

  void read(uint64_t first_index, Callback<LogPage> callback) override {
    call<LogPage>([&log = log_, first_index] { return log.read_page(first_index); },
                  std::move(callback));
  }

  void append(LogHead expected, uint64_t term, std::string record,
              Callback<bool> callback) override {
    CHECK_LE(record.size(), kMaxLogRecordBytes);
    const Duration disk_delay = admit_write(record.size());
    call<bool>([&log = log_, expected, term,
                record = std::move(record)] { return log.append_record(expected, term, record); },
               std::move(callback), disk_delay);
  }

  void write_snapshot(LogSnapshot snapshot, Callback<void> callback) override {
    const Duration disk_delay = admit_write(snapshot.data.size());
    call<void>(
        [&state = log_.state_, snapshot = std::move(snapshot)]() -> Result<> {
          if (snapshot.index > state.snapshot.index) state.snapshot = snapshot;
          return {};
        },
        std::move(callback), disk_delay);
  }

  void read_snapshot(Callback<LogSnapshot> callback) override {
    call<LogSnapshot>([&state = log_.state_] { return state.snapshot; }, std::move(callback));
  }

 private:
  Duration admit_write(uint64_t size_bytes) const {
    return log_.shared_disk_ == nullptr ? 0s : log_.shared_disk_->admit_operation(size_bytes);
  }

  // `execute` may run after this client is destroyed; `callback` never does.
  template <typename Value>
  void call(std::function<Result<Value>()> execute, Callback<Value> callback,
            Duration disk_delay = {}) {
    SimulatedWorld& world = log_.world_;
    Random& random = world.get_random();
    const LogConditions& conditions = log_.conditions_;
    auto result = std::make_shared<Result<Value>>(
        make_error(ErrorCode::kUnavailable, "simulated control log is unavailable"));
    Duration latency = disk_delay + random.generate_between(conditions.minimum_latency,
                                                            conditions.maximum_latency);
    const bool is_available = conditions.does_call_await_election
                                  ? log_.is_available_or_replacing_leader(host_)
                                  : log_.is_available(host_);
    if (!is_available || latency > kCallTimeout ||
        random.generate_bool(conditions.error_probability)) {
      latency = random.generate_between(kCallTimeout / 10, kCallTimeout);
      if (random.generate_bool(conditions.late_apply_probability)) {
        world.schedule(random.generate_between(0s, conditions.max_late_delay),
                       [&log = log_, &host = host_, execute] {
                         if (log.is_available(host)) static_cast<void>(execute());
                       });
      }
    } else {
      const Duration election_delay = std::max(log_.leader_start_time_ - world.get_time(), 0ns);
      world.schedule(election_delay + random.generate_between(0s, latency),
                     [result, execute = std::move(execute)] { *result = execute(); });
      latency += election_delay;
    }
    const auto complete = [result, callback = std::move(callback),
                           lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) callback(std::move(*result));
    };
    world.schedule(latency, complete, &host_.get_event_group());
  }

  SimulatedLog& log_;
  SimulatedHost& host_;
  bool is_urgent_ = false;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

std::unique_ptr<DurableLog> SimulatedLog::create_client(SimulatedHost& host) {
  return std::make_unique<Client>(*this, host);
}

void SimulatedLog::set_reachable(const SimulatedHost& host, bool is_reachable) {
  if (is_reachable) {
    unreachable_host_indexes_.erase(host.get_index());
  } else {
    unreachable_host_indexes_.insert(host.get_index());
  }
}

void SimulatedLog::start_election(Duration duration) {
  election_end_time_ = std::max(election_end_time_, world_.get_time() + duration);
}

bool SimulatedLog::is_available(const SimulatedHost& client) {
  return is_available_or_replacing_leader(client) && world_.get_time() >= leader_start_time_;
}

bool SimulatedLog::is_available_or_replacing_leader(const SimulatedHost& client) {
  replace_lost_leader();
  if (world_.get_time() < election_end_time_) return false;
  if (unreachable_host_indexes_.contains(client.get_index())) return false;
  if (members_.empty()) return true;
  const SimulatedHost& leader = *members_[leader_index_];
  return has_quorum(leader) && std::ranges::any_of(members_, [&](const SimulatedHost* member) {
           return is_connected(client, *member) && is_connected(*member, leader);
         });
}

LogPage SimulatedLog::read_page(uint64_t first_index) {
  LogPage page{.head = state_.head, .snapshot_index = state_.snapshot.index};
  if (first_index <= page.snapshot_index || first_index > state_.head.last_index) return page;
  const uint64_t count = std::min(state_.head.last_index - first_index + 1,
                                  world_.get_random().generate_between(1, kMaxPageRecords));
  const auto first = state_.records.begin() + static_cast<ptrdiff_t>(first_index - 1);
  page.records.assign(first, first + static_cast<ptrdiff_t>(count));
  return page;
}

bool SimulatedLog::append_record(LogHead expected, uint64_t term, const std::string& record) {
  if (state_.head != expected) return false;
  state_.records.push_back(record);
  state_.head = {.term = term, .last_index = expected.last_index + 1};
  if (append_observer_) append_observer_(record);
  return true;
}

bool SimulatedLog::is_connected(const SimulatedHost& first, const SimulatedHost& second) {
  SimulatedNetwork& network = world_.get_network();
  return network.is_reachable(first, second) && network.is_reachable(second, first);
}

bool SimulatedLog::has_quorum(const SimulatedHost& member) {
  const auto count = std::ranges::count_if(
      members_, [&](const SimulatedHost* other) { return is_connected(member, *other); });
  return static_cast<size_t>(count) * 2 > members_.size();
}

void SimulatedLog::replace_lost_leader() {
  if (members_.empty() || has_quorum(*members_[leader_index_])) return;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!has_quorum(*members_[index])) continue;
    leader_index_ = index;
    leader_start_time_ =
        world_.get_time() + world_.get_random().generate_between(conditions_.min_election_duration,
                                                                 conditions_.max_election_duration);
    return;
  }
}

}  // namespace buddy
