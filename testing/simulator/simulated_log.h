#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "control/log/durable_log.h"
#include "simulator/simulated_world.h"

namespace buddy {

struct LogConditions {
  Duration minimum_latency = 1ms;
  Duration maximum_latency = 4ms;
  // That a call fails although the log is reachable.
  double error_probability = 0;
  // That a write which reports an error is applied anyway, up to `max_late_delay` after the call.
  double late_apply_probability = 0.5;
  Duration max_late_delay = 1s;
  // From LeaderWatchdog's detection of a killed member to twice etcd's election timeout.
  Duration min_election_duration = 50ms;
  Duration max_election_duration = 600ms;
  // A call during that election is answered after it, as in EtcdLog. Otherwise it fails.
  bool does_call_await_election = false;
};

// A model of the etcd cluster behind DurableLog: linearizable, but slow, unreachable or of unknown
// outcome as the conditions say. It must outlive its clients.
class SimulatedLog {
 public:
  struct State {
    LogHead head;
    LogSnapshot snapshot;
    // Every record ever appended; those through the snapshot's index count as deleted.
    std::vector<std::string> records;
  };

  explicit SimulatedLog(SimulatedWorld& world) : world_(world) {}

  // The callbacks run on `host`.
  std::unique_ptr<DurableLog> create_client(SimulatedHost& host);

  const LogConditions& get_conditions() const { return conditions_; }
  void set_conditions(const LogConditions& conditions) { conditions_ = conditions; }
  void set_reachable(const SimulatedHost& host, bool is_reachable);
  // Fails every call for `duration`.
  void start_election(Duration duration);
  // Places the members on `hosts`. A client then needs a member that exchanges packets with it and
  // with a majority, and losing the leading member causes an election.
  void set_member_hosts(std::vector<const SimulatedHost*> hosts) { members_ = std::move(hosts); }
  // Every write of the log then uses the caps of `disk`, and waits for them.
  void share_disk(SimulatedDisk& disk) { shared_disk_ = &disk; }
  bool is_available(const SimulatedHost& client);
  // The stall bound includes the election that follows the loss of the leading member.
  bool is_available_or_replacing_leader(const SimulatedHost& client);

  // Runs when a record has been stored, before the writer learns of it.
  void set_append_observer(std::function<void(const std::string& record)> observer) {
    append_observer_ = std::move(observer);
  }

  // Whether a client has asked for fast elections. They take no less time here.
  bool is_urgent() const { return urgent_client_count_ > 0; }
  const State& get_state() const { return state_; }
  // Rolls the log back to a copy of an earlier state.
  void restore_state(State state) { state_ = std::move(state); }

 private:
  class Client;

  LogPage read_page(uint64_t first_index);
  bool append_record(LogHead expected, uint64_t term, const std::string& record);
  bool is_connected(const SimulatedHost& first, const SimulatedHost& second);
  bool has_quorum(const SimulatedHost& member);
  void replace_lost_leader();

  SimulatedWorld& world_;
  LogConditions conditions_;
  SimulatedDisk* shared_disk_ = nullptr;
  State state_;
  std::set<size_t> unreachable_host_indexes_;
  std::vector<const SimulatedHost*> members_;
  int urgent_client_count_ = 0;
  size_t leader_index_ = 0;
  Duration election_end_time_{};
  Duration leader_start_time_{};
  std::function<void(const std::string&)> append_observer_;
};

}  // namespace buddy
