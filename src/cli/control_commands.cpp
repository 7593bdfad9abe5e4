// buddy control backup, restore, confirm and confirm-names.

#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "cli/admin_command.h"
#include "cli/cluster/deployment.h"
#include "command_line/output.h"
#include "control/log/durable_log.h"
#include "control/state/snapshot.h"
#include "rpc/validation.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

constexpr uint64_t kRestoreChunkBytes = 4 * kMiB;
constexpr uint64_t kMinRestoreBytesPerSecond = kMiB;
constexpr int kMaxAttemptCount = 5;
// A running server registers and reports its copies within this time.
constexpr Duration kReportTimeout = 10s;
constexpr Duration kRetryInterval = 500ms;
constexpr const char* kRestoredCellDescription = "The restored cell, if the cluster has several";

// Each cell is restored by itself.
Result<> check_one_cell(AdminClient& client) {
  if (client.list_cells().size() == 1) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the cluster has {} cells: pass --cell with the one that is being restored",
                    client.list_cells().size());
}

// A transfer is valid only within one session, so it starts again when the leader changes.
class TransferCommand : public AdminCommand {
 protected:
  // Transfers the chunk at `offset_bytes`, and returns the next offset, or nothing after the last.
  virtual Result<std::optional<uint64_t>> transfer_chunk(uint64_t offset_bytes) = 0;

  Result<> transfer_all() {
    uint64_t offset_bytes = 0;
    for (int attempt_count = 1; attempt_count <= kMaxAttemptCount;) {
      const uint64_t session_count = get_client().get_session_count();
      auto next_offset = transfer_chunk(offset_bytes);
      if (offset_bytes > 0 && session_count != get_client().get_session_count()) {
        offset_bytes = 0;
        ++attempt_count;
        continue;
      }
      RETURN_IF_ERROR(next_offset);
      if (!next_offset->has_value()) return {};
      offset_bytes = next_offset->value_or(0);
      report_progress("transferred " + format_size(offset_bytes));
    }
    return make_error(ErrorCode::kUnavailable, "the leader changed during each of {} attempts",
                      kMaxAttemptCount);
  }

  void print_result(std::string_view verb) const {
    is_json() ? print_json({{"file", path_}, {"size_bytes", backup_.size()}})
              : fmt::print("{} {} ({}).\n", verb, path_, format_size(backup_.size()));
  }

  std::string path_;
  std::string backup_;
};

class BackupCommand : public TransferCommand {
  void declare_options(OptionList& options) override {
    options
        .add("FILE", path_, "The backup file, or for several cells a directory with one for each")
        .set_required();
    declare_cell_option(options, "Only this cell, into FILE");
  }

  Result<> execute() override {
    if (get_client().list_cells().size() > 1) return write_all_cells();
    RETURN_IF_ERROR(write_backup());
    print_result("Wrote");
    return {};
  }

  // The files need no common instant, so a silent cell does not keep the others from theirs.
  Result<> write_all_cells() {
    const std::filesystem::path directory = (std::filesystem::path(path_) / "").parent_path();
    RETURN_IF_ERROR(check_directory(directory.parent_path()));
    if (std::error_code ignored; exists(directory, ignored))
      RETURN_IF_ERROR(check_directory(directory));
    RETURN_IF_ERROR(create_private_directory(directory));
    auto files = nlohmann::ordered_json::array();
    std::vector<std::string> failures;
    for (const CellId cell : get_client().list_cells()) {
      get_client().select_cell(cell);
      path_ = directory / fmt::format("cell-{}.backup", cell);
      if (const Result<> result = write_backup(); !result) {
        failures.push_back(fmt::format("{} is not written: {}", path_, result.error().message));
        continue;
      }
      files.push_back(
          {{"cell", to_integer(cell)}, {"file", path_}, {"size_bytes", backup_.size()}});
      if (!is_json()) print_result("Wrote");
    }
    if (is_json()) print_json({{"directory", directory.string()}, {"files", files}});
    if (failures.empty()) return {};
    return make_error(ErrorCode::kUnavailable, "{}", fmt::join(failures, "; "));
  }

  // replace_file would create it, and so hide a mistyped path or a missing mount.
  static Result<> check_directory(const std::filesystem::path& directory) {
    if (std::error_code ignored; directory.empty() || is_directory(directory, ignored)) return {};
    return make_error(ErrorCode::kNotFound, "{} is not a directory", directory.string());
  }

  Result<> write_backup() {
    RETURN_IF_ERROR(check_directory(std::filesystem::path(path_).parent_path()));
    RETURN_IF_ERROR(transfer_all());
    RETURN_IF_ERROR(check_same_cluster());
    return replace_file(path_, backup_, /*is_durable=*/true);
  }

  // Controllers that have lost their log create a new cluster, and the file is then the only record
  // of the lost one.
  Result<> check_same_cluster() const {
    if (std::error_code ignored; !std::filesystem::is_regular_file(path_, ignored)) return {};
    const Result<std::string> content = read_large_file(path_, kMaxLogBytes);
    RETURN_IF_ERROR(content);
    if (content->empty()) return {};
    const auto get_cluster_id = [](const StateMachine& machine) {
      return machine.get_state().cluster_id;
    };
    const Result<uint64_t> previous_id = load_snapshot(*content).map(get_cluster_id);
    if (!previous_id) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} exists, and is not an intact backup: choose another path, or move it "
                        "away",
                        path_);
    }
    const Result<uint64_t> current_id = load_snapshot(backup_).map(get_cluster_id);
    RETURN_IF_ERROR(current_id);
    if (*previous_id == *current_id) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is the backup of another cluster ({:016x}, not {:016x}): restore it if "
                      "the control log was lost, or else move it away",
                      path_, *previous_id, *current_id);
  }

  Result<std::optional<uint64_t>> transfer_chunk(uint64_t offset_bytes) override {
    proto::AdminRequest request;
    request.mutable_read_backup()->set_offset_bytes(offset_bytes);
    auto reply = call(request);
    RETURN_IF_ERROR(reply);
    backup_.resize(offset_bytes);
    backup_ += reply->backup_chunk().data();
    if (backup_.size() >= reply->backup_chunk().total_bytes()) return std::nullopt;
    return backup_.size();
  }
};

class RestoreCommand : public TransferCommand {
  void declare_options(OptionList& options) override {
    options.add("FILE", path_, "The backup file").set_required();
    declare_cell_option(options, kRestoredCellDescription);
  }

  Result<> execute() override {
    RETURN_IF_ERROR(check_one_cell(get_client()));
    RETURN_IF_ERROR(read_large_file(path_, kMaxLogBytes).map([&](std::string content) {
      backup_ = std::move(content);
    }));
    RETURN_IF_ERROR(transfer_all());
    print_result("Restored");
    if (!is_json())
      fmt::print("When every server is up or removed, run `buddy control confirm{}`.\n",
                 get_selected_cell() ? fmt::format(" --cell {}", *get_selected_cell()) : "");
    // The other cells get the revocations from the root.
    if (get_selected_cell().value_or(kRootCell) != kRootCell) return {};
    fmt::print(stderr,
               "warning: the restore has undone the revocations of keys since the backup, except "
               "for those that a server returns from its disk: check `buddy key list`\n");
    return {};
  }

  Result<std::optional<uint64_t>> transfer_chunk(uint64_t offset_bytes) override {
    proto::AdminRequest request;
    proto::BackupChunk& chunk = *request.mutable_restore_backup();
    chunk.set_offset_bytes(offset_bytes);
    chunk.set_total_bytes(backup_.size());
    chunk.set_data(backup_.substr(offset_bytes, kRestoreChunkBytes));
    // The last chunk is answered once the whole backup is in the log.
    const Duration write_time = 1s * (backup_.size() / kMinRestoreBytesPerSecond);
    RETURN_IF_ERROR(get_client().call(request, AdminClient::kReplyTimeout + write_time));
    if (offset_bytes + kRestoreChunkBytes >= backup_.size()) return std::nullopt;
    return offset_bytes + kRestoreChunkBytes;
  }
};

class ConfirmationCommand : public AdminCommand {
 protected:
  // Repeats `request` while the reports of running servers may still arrive.
  Result<> call_until_reported(const proto::AdminRequest& request) {
    auto reply = call(request);
    for (Duration waited{};
         !reply && reply.error().code == ErrorCode::kFailedPrecondition && waited < kReportTimeout;
         waited += kRetryInterval) {
      get_client().pause(kRetryInterval);
      reply = call(request);
    }
    RETURN_IF_ERROR(reply);
    return {};
  }

  void print_confirmation(std::string_view text) {
    is_json() ? print_json({{"is_confirmed", true}}) : fmt::print("{}\n", text);
  }
};

class ConfirmRestoreCommand : public ConfirmationCommand {
  void declare_options(OptionList& options) override {
    options.add_path("--inventory", inventory_path_,
                     fmt::format("The names of all servers, one per line [default: {} beside the "
                                 "configuration file]",
                                 kInventoryFile));
    options.add("--lost", lost_names_,
                "A server of the inventory that is permanently lost or retired. Gives up the "
                "writes that only it has");
    declare_cell_option(options, kRestoredCellDescription);
  }

  Result<> execute() override {
    RETURN_IF_ERROR(check_one_cell(get_client()));
    Result<std::set<std::string>> names = read_inventory();
    RETURN_IF_ERROR(names);
    RETURN_IF_ERROR(check_inventory_is_current(*names));
    for (const std::string& name : lost_names_) names->erase(name);
    proto::AdminRequest request;
    request.mutable_confirm_restore()->mutable_expected_servers()->Assign(names->begin(),
                                                                          names->end());
    RETURN_IF_ERROR(call_until_reported(request));
    print_confirmation("No restore awaits confirmation now.");
    return {};
  }

  Result<std::set<std::string>> read_inventory() {
    if (inventory_path_.empty()) inventory_path_ = get_config_path().parent_path() / kInventoryFile;
    const Result<std::string> text = read_file(inventory_path_);
    if (!text) return make_inventory_error(text.error().message);
    std::vector<std::pair<std::string, std::string>> servers;  // With the cell's word.
    std::istringstream stream(*text);
    for (std::string word; stream >> word;) {
      if (word.starts_with(kInventoryCellPrefix) && !servers.empty()) {
        servers.back().second = word;
      } else if (const Result<> is_valid = validate_name("server name", word); !is_valid) {
        return make_inventory_error(inventory_path_ + ": " + is_valid.error().message);
      } else {
        servers.emplace_back(word, format_inventory_cell(kRootCell));
      }
    }
    std::set<std::string> cell_words;
    for (uint32_t cell = 0; cell < kMaxCellCount; ++cell)
      cell_words.insert(format_inventory_cell(CellId{cell}));
    std::set<std::string> names;
    for (const auto& [name, cell_word] : servers) {
      if (!cell_words.contains(cell_word)) {
        return make_inventory_error(
            fmt::format("{}: {} is not a cell", inventory_path_, quote_text(cell_word)));
      }
      if (cell_word == format_inventory_cell(get_selected_cell().value_or(kRootCell)))
        names.insert(name);
    }
    return names;
  }

  Result<> check_inventory_is_current(const std::set<std::string>& names) {
    proto::AdminRequest request;
    request.mutable_list_servers();
    const auto reply = call(request);
    RETURN_IF_ERROR(reply);
    for (const auto& server : reply->server_list().servers()) {
      if (server.state() != "up" || names.contains(server.name())) continue;
      return make_inventory_error(fmt::format("{} is outdated: it lacks the running server {}",
                                              inventory_path_, server.name()));
    }
    return {};
  }

  static tl::unexpected<Error> make_inventory_error(const std::string& cause) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{}; run `buddy init` with the current topology and use the cluster.toml of "
                      "its --output, or pass --inventory FILE with the names of all servers",
                      cause);
  }

  std::string inventory_path_;
  std::vector<std::string> lost_names_;
};

class ConfirmNamesCommand : public ConfirmationCommand {
  void declare_options(OptionList& options) override {
    options.add("NAME", names_,
                "A volume that was not deleted after the backup. Otherwise its name can open the "
                "deleted volume in place of a later one");
    options.add_flag("--all", is_all_, "Every volume that `volume list` shows now");
    declare_cell_option(options, kRestoredCellDescription);
  }

  Result<> check_arguments() const override {
    if (names_.empty() != is_all_)
      return make_error(ErrorCode::kInvalidArgument, "pass either NAME or --all");
    return {};
  }

  Result<> execute() override {
    RETURN_IF_ERROR(check_one_cell(get_client()));
    proto::AdminRequest request;
    proto::NameSelection& selection = *request.mutable_confirm_restore()->mutable_names();
    selection.mutable_names()->Assign(names_.begin(), names_.end());
    selection.set_is_all(is_all_);
    RETURN_IF_ERROR(call_until_reported(request));
    print_confirmation("The names are confirmed.");
    return {};
  }

  std::vector<std::string> names_;
  bool is_all_ = false;
};

const GroupRegistration kGroup("control", "Back up or restore the control plane");
const CommandRegistration<BackupCommand> kBackup("control backup",
                                                 "Save the control plane's state");
const CommandRegistration<RestoreCommand> kRestore(
    "control restore", "Load a backup into controllers started with --restore on an empty log");
const CommandRegistration<ConfirmRestoreCommand> kConfirm(
    "control confirm",
    "End a restore, once every server of the inventory has reported or is given up");
const CommandRegistration<ConfirmNamesCommand> kConfirmNames(
    "control confirm-names", "Let volumes be opened and changed before `control confirm`");

}  // namespace
}  // namespace buddy
