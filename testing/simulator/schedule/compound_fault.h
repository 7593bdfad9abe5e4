#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "simulator/schedule/faults.h"

namespace buddy {

// A fault of several steps, for combinations that independent faults would rarely form. Its repair
// cancels the remaining steps. Copies share their state.
class CompoundFault : public FaultTarget {
 public:
  explicit CompoundFault(const FaultTarget& target) : FaultTarget(target) {}

  void schedule_step(Duration delay, std::function<void()> step) const {
    cluster.get_world().schedule(delay, bind_step(std::move(step)));
  }

  // Runs `step` at the next `message`, or else after `timeout`.
  void schedule_step(ProtocolStep message, Duration timeout, std::function<void()> step) const {
    const auto run_step = bind_step(std::move(step));
    cluster.add_step_trigger(message, 0s,
                             [run_step](SimulatedHost&, SimulatedHost&) { run_step(); });
    cluster.get_world().schedule(timeout, run_step);
  }

  // Makes `repair` a part of the fault's repair. The result runs it earlier instead.
  FaultRepair add_repair(FaultRepair repair) const {
    return state_->repairs.emplace_back(limit_to_one_call(std::move(repair)));
  }

  FaultRepair get_repair() const {
    return [state = state_] {
      state->is_repaired = true;
      for (const FaultRepair& repair : std::exchange(state->repairs, {})) repair();
    };
  }

 private:
  struct State {
    bool is_repaired = false;
    std::vector<FaultRepair> repairs;
  };

  static std::function<void()> limit_to_one_call(std::function<void()> function) {
    return [shared = std::make_shared<std::function<void()>>(std::move(function))] {
      if (*shared) std::exchange(*shared, nullptr)();
    };
  }

  std::function<void()> bind_step(std::function<void()> step) const {
    return limit_to_one_call([state = state_, step = std::move(step)] {
      if (!state->is_repaired) step();
    });
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace buddy
