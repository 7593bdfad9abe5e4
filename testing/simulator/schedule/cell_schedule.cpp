#include "simulator/schedule/cell_schedule.h"

#include "simulator/schedule/fault_injector.h"
#include "simulator/schedule/name_workload.h"
#include "simulator/schedule/restore_faults.h"

namespace buddy {
namespace {

constexpr double kFaultyCellProbability = 0.6;
constexpr double kRestoreProbability = 0.4;

class CellSchedule {
 public:
  explicit CellSchedule(SimulatedCells& cells)
      : cells_(cells), random_(cells.get_world().get_random()), names_(cells) {}

  Result<> run_phases(const ScheduleOptions& options) {
    randomize_environment(cells_.get_root());
    for (SimulatedCluster& cell : cells_.get_cells()) {
      RETURN_IF_ERROR(cells_.get_verdict());
      cell.set_sample_probabilities(/*for_acknowledgements=*/0.01, /*for_records=*/0.2);
      RETURN_IF_ERROR(create_volumes(cell, workloads_.emplace_back(cell)));
    }
    SimulatedCluster& selected = random_.select_element(cells_.get_cells());
    if (random_.generate_bool(0.3)) RETURN_IF_ERROR(lineage_.emplace(selected).start());
    RETURN_IF_ERROR(inject_faults(selected, options.holds_faults));
    if (!random_.generate_bool(kRestoreProbability) && !options.always_restores) return {};
    return restore_cell(selected);
  }

 private:
  Result<> inject_faults(SimulatedCluster& selected, bool holds_faults) {
    std::deque<FaultInjector> injectors;
    for (size_t index = 0; index < workloads_.size(); ++index) {
      SimulatedCluster& cell = cells_.get_cells()[index];
      workloads_[index].start();
      if (&cell == &selected || random_.generate_bool(kFaultyCellProbability)) {
        injectors.emplace_back(cell, workloads_[index]).start();
      } else {
        cell.get_observations().is_free_of_faults = true;
      }
    }
    names_.start();
    cells_.run_for(random_.generate_between(5s, 30s));
    // The root's faults, if it has any, are held while the other cells go on failing over.
    if (holds_faults) injectors.front().hold_faults(2 * StallChecker::kStallBound);
    for (FaultInjector& injector : injectors) injector.stop();
    names_.stop();

    for (SimulatedCluster& cell : cells_.get_cells()) {
      cell.get_observations().is_free_of_faults = false;
      RETURN_IF_ERROR(cells_.get_verdict());
      RETURN_IF_ERROR(restore_service(cell));
    }
    // Another cell's last request may have reached the root after the root's own turn.
    RETURN_IF_ERROR(resume_recopy(cells_.get_root()));
    cells_.run_for(StallChecker::kStallBound + 1s);
    for (SimulatedCluster& cell : cells_.get_cells()) admit_empty_disks(cell);
    if (lineage_) RETURN_IF_ERROR(lineage_->finish());
    return verify_convergence();
  }

  Result<> restore_cell(SimulatedCluster& restored) {
    for (size_t index = 0; index < workloads_.size(); ++index) {
      SimulatedCluster& cell = cells_.get_cells()[index];
      if (&cell == &restored) continue;
      for (SimulatedProcess* process : cell.list_processes()) process->start();
      cell.get_observations().is_free_of_faults = true;
      workloads_[index].start();
    }
    names_.start();
    // The cell may delete a volume after its backup, but its runbook must not compete with that.
    const Result<> result = run_control_plane_restore(
        restored, lineage_ ? &*lineage_ : nullptr,
        [&] { names_.start(/*excluded_cell=*/restored.get_options().cell); });
    names_.stop();
    RETURN_IF_ERROR(result);
    for (SimulatedCluster& cell : cells_.get_cells()) {
      cell.get_observations().is_free_of_faults = false;
      RETURN_IF_ERROR(restore_service(cell));
    }
    return verify_convergence();
  }

  Result<> verify_convergence() {
    for (Workload& workload : workloads_) workload.stop();
    for (SimulatedCluster& cell : cells_.get_cells()) {
      RETURN_IF_ERROR(cells_.get_verdict());
      if (!cell.verify_convergence()) return cells_.get_verdict();
    }
    return cells_.verify_directory();
  }

  SimulatedCells& cells_;
  Random& random_;
  std::deque<Workload> workloads_;
  std::optional<LineageWorkload> lineage_;
  NameWorkload names_;
};

}  // namespace

ScheduleResult run_cell_schedule(uint64_t seed, const ScheduleOptions& schedule_options) {
  ClusterOptions options = generate_options(seed);
  options.is_verbose = schedule_options.is_verbose;
  SimulatedCells cells(std::move(options), schedule_options.cell_count);
  CellSchedule schedule(cells);
  Result<> phases = schedule.run_phases(schedule_options);

  ScheduleResult result{.verdict = cells.get_verdict().and_then([&] { return phases; }),
                        .trace_hash = cells.get_world().get_trace_hash()};
  for (SimulatedCluster& cell : cells.get_cells()) {
    result.longest_stall = std::max(result.longest_stall, cell.get_longest_stall());
    for (const auto& [name, count] : cell.get_observations().counters)
      result.counters[name] += count;
  }
  result.counters["world.event"] = cells.get_world().get_event_count();
  result.counters["world.second"] = cells.get_world().get_time() / 1s;
  return result;
}

}  // namespace buddy
