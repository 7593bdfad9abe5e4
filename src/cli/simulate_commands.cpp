// The `buddy simulate*` commands hand over to the executable buddy-simulator.

#include "cli/replace_process.h"
#include "command_line/command.h"

namespace buddy {
namespace {

class SimulatorCommand : public Command {
 public:
  explicit SimulatorCommand(const char* name) : name_(name) {}

 private:
  std::vector<std::string>* get_unparsed_arguments() override { return &arguments_; }

  Result<> run(const GlobalOptions& global) override {
    const std::filesystem::path executable =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename("buddy-simulator");
    arguments_.insert(arguments_.begin(), {executable.string(), name_});
    if (global.is_json) arguments_.emplace_back("--json");
    return replace_process(arguments_);
  }

  const char* name_;
  std::vector<std::string> arguments_;
};

const CommandRegistration<SimulatorCommand> kSimulate(
    "simulate", "Run the production code through seeded fault schedules, and check the invariants",
    "simulate");
const CommandRegistration<SimulatorCommand> kSimulateFleet(
    "simulate-fleet", "Run the controller against thousands of modelled servers", "simulate-fleet");
const CommandRegistration<SimulatorCommand> kSimulateHeal(
    "simulate-heal", "Measure the latency and the time of a heal on simulated hardware",
    "simulate-heal");

}  // namespace
}  // namespace buddy
