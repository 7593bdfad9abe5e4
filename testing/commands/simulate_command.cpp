#include "command_line/command.h"
#include "simulator/schedule/schedule_runner.h"

namespace buddy {
namespace {

class SimulateCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("--seed", range_.first_seed, "Seed of the first schedule");
    options.add("--count", range_.count, "Number of schedules, with consecutive seeds");
    options.add("--jobs", range_.job_count, "Number of worker processes");
    options.add("--cells", range_.options.cell_count, "Number of cells, from 1 to 3");
    options.add_flag("--verbose", range_.options.is_verbose,
                     "Print every fault, log record and message");
    options.add_flag("--hold-faults", range_.options.holds_faults,
                     "Keep combinations of faults for longer than the stall bound");
    options.add_flag("--restore", range_.options.always_restores,
                     "End every schedule with a restore of the control plane");
    options.add_flag("--fail-fast", range_.stops_at_failure, "Stop after the first failure");
  }

  Result<> run(const GlobalOptions& /*global*/) override { return run_schedules(range_); }

  ScheduleRange range_;
};

const CommandRegistration<SimulateCommand> kSimulate(
    "simulate", "Run the production code through seeded fault schedules, and check the invariants");

}  // namespace
}  // namespace buddy
