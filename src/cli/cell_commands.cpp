// buddy cell list and remove.

#include "admin/admin_json.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

constexpr Duration kAnswerTimeout = 2s;

const char* get_link_state(const proto::CellSummary& cell) {
  if (cell.is_removed()) return "removed";
  if (!cell.is_reporting()) return "silent";
  if (!cell.has_settings() || !cell.has_revocations()) return "behind";
  return cell.load().is_overloaded() ? "overloaded" : "current";
}

class CellListCommand : public AdminCommand {
  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_list_cells();
    return call(request).map([&](const proto::AdminReply& reply) {
      is_json() ? print_json(convert_to_json(reply.cell_list())["cells"])
                : print_cells(reply.cell_list());
    });
  }

  static void print_cells(const proto::CellList& list) {
    if (list.cells().empty()) return fmt::print("The cluster is one cell.\n");
    std::vector<TableRow> rows = {{"CELL", "STATE", "UP", "VOLUMES", "FREE", "VERSION"}};
    for (const proto::CellSummary& cell : list.cells()) {
      const proto::CellLoad& load = cell.load();
      TableRow& row = rows.emplace_back(
          TableRow{std::to_string(cell.cell()), get_link_state(cell),
                   fmt::format("{}/{}", load.up_server_count(), load.server_count()),
                   std::to_string(load.volume_count()), format_size(load.free_bytes()),
                   std::to_string(cell.cluster_version())});
      if (!cell.is_reporting()) std::fill(row.begin() + 2, row.end(), "");
    }
    print_table(rows);
  }
};

class CellRemoveCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add("CELL", number_, "The cell's number").set_required();
    options.add_flag("--force", is_forced_, "State that its servers and volumes will never return");
  }

  Result<> check_arguments() const override {
    if (is_forced_) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "this gives up every volume of cell {0} for ever: if its servers still "
                      "exist, restore its control plane instead, and otherwise pass --force",
                      number_);
  }

  Result<> execute() override {
    RETURN_IF_ERROR(check_controllers_stopped());
    proto::AdminRequest request;
    request.mutable_remove_cell()->set_cell(number_);
    RETURN_IF_ERROR(call(request));
    is_json() ? print_json({{"removed", number_}})
              : fmt::print(
                    "Removed cell {0}. Add {0} to removed_cells in the topology file, delete "
                    "the cell's entries, and apply the file.\n",
                    number_);
    return {};
  }

  // The root's silence proves nothing: a cell that is cut off from it or busy sends no report.
  Result<> check_controllers_stopped() {
    if (CellId{number_} == kRootCell) return {};
    // Every controller answers this, also without a leader, and it vouches for nothing.
    proto::AdminRequest request;
    request.mutable_vouch_for_log_members();
    get_client().select_cell(CellId{number_});
    const size_t running_count = get_client().call_each_controller(request, kAnswerTimeout).size();
    get_client().select_cell(std::nullopt);
    if (running_count == 0) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} controllers of cell {} still run: stop its controllers and servers first",
                      running_count, number_);
  }

  uint32_t number_ = 0;
  bool is_forced_ = false;
};

const GroupRegistration kGroup("cell", "List the cells, or give one up");
const CommandRegistration<CellListCommand> kList("cell list",
                                                 "List the cells as they report to cell 0");
const CommandRegistration<CellRemoveCommand> kRemove(
    "cell remove", "Declare a cell permanently lost, which frees its names and its budget");

}  // namespace
}  // namespace buddy
