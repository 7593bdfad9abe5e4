// `buddy check-history`: the offline linearizability check of recorded bench histories.

#include <nlohmann/json.hpp>

#include "bench/history/history_checker.h"
#include "command_line/command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

class CheckHistoryCommand : public Command {
  void declare_options(OptionList& options) override {
    options.add("FILE", paths_, "Files written by `buddy bench --history`").set_required();
  }

  Result<> run(const GlobalOptions& global) override {
    std::vector<HistoryRecord> records;
    for (const std::string& path : paths_) RETURN_IF_ERROR(read_history(path, records));
    const HistoryVerdict verdict = check_history(std::move(records));
    if (global.is_json) {
      print_json({{"record_count", verdict.record_count},
                  {"count", verdict.violation_count},
                  {"examples", verdict.examples}});
    } else {
      fmt::print("{} records, {} violations\n", verdict.record_count, verdict.violation_count);
      for (const std::string& example : verdict.examples) fmt::print("  {}\n", example);
    }
    if (verdict.violation_count == 0) return {};
    return make_error(ErrorCode::kDamaged, "the history of {} sector ranges is not linearizable",
                      verdict.violation_count);
  }

  std::vector<std::string> paths_;
};

const CommandRegistration<CheckHistoryCommand> kCheckHistory(
    "check-history", "Check that recorded bench histories are linearizable");

}  // namespace
}  // namespace buddy
