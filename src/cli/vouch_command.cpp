// buddy vouch: releases the processes that wait because their disks may be old copies.

#include <map>
#include <set>

#include <nlohmann/json.hpp>

#include "admin/admin_json.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kStartupTimeout = 20s;
// Running servers register with a new leader within this time of each other.
constexpr Duration kRegistrationInterval = 2s;

constexpr const char* kRisk =
    "Vouching asserts that no listed disk was restored from a backup, a snapshot or another copy. "
    "If one was, acknowledged writes and whole volumes can be lost.";
constexpr const char* kTruncationRisk =
    "A truncated copy lacks its last writes, which a power loss has torn or the disk has damaged. "
    "Only --force releases it. If they were damaged, acknowledged writes are then lost.";

class VouchCommand : public AdminCommand {
  // What waits in one cell.
  struct Cell {
    proto::WaitingLogMembers members;
    std::optional<proto::WaitingDisks> disks;  // Absent without a leader.
  };

  void declare_options(OptionList& options) override {
    options.add("NAME", names_, "Only these etcd members and servers");
    options.add_flag("--dry-run", is_dry_run_, "List what waits, and release nothing");
    options.add_flag("--force", is_forced_,
                     "Also release copies whose last writes are torn or damaged, which can lose "
                     "acknowledged writes");
    options.add_flag("--clear-report", clears_report_,
                     "Only clear the finding writes_possibly_lost of earlier vouches");
    declare_cell_option(options, "Only the processes of this cell");
  }

  Result<> check_arguments() const override {
    if (clears_report_ && (is_dry_run_ || is_forced_ || !names_.empty())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--clear-report takes neither NAME nor --dry-run nor --force");
    }
    return {};
  }

  Result<> execute() override {
    if (clears_report_) return clear_report();
    Result<> result = visit_cells(&VouchCommand::find_waiting_processes);
    if (result) result = wait_for_registrations();
    if (result) result = check_names();
    if (result) result = visit_cells(&VouchCommand::release_servers);
    if (!result && is_any_released_) {
      result.error().message += "; the waiting etcd members have been vouched for";
    }
    RETURN_IF_ERROR(result);
    if (!is_dry_run_ && !is_forced_ && count_truncated_copies() > 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the vouch is recorded, but {} volume(s) still wait for an intact partner "
                        "of a truncated copy; --dry-run lists the servers. {}",
                        count_truncated_copies(), kTruncationRisk);
    }
    is_json() ? print_document() : print_text();
    return {};
  }

  Result<> visit_cells(Result<> (VouchCommand::*step)(Cell&)) {
    if (cells_.empty()) {
      for (const CellId id : get_client().list_cells()) cells_.try_emplace(id);
    }
    for (auto& [id, cell] : cells_) {
      get_client().select_cell(id);
      Result<> result = (this->*step)(cell);
      if (!result && cells_.size() > 1)
        result.error().message += "; --cell vouches for one cell alone";
      RETURN_IF_ERROR(result);
    }
    return {};
  }

  Result<> find_waiting_processes(Cell& cell) {
    const Result<> result = list_disks(cell, kAnswerTimeout);
    return !result && is_retryable(result.error().code) ? release_control_plane(cell) : result;
  }

  Result<> clear_report() {
    proto::AdminRequest request;
    request.mutable_clear_saved_tails();
    RETURN_IF_ERROR(call(request));
    is_json() ? print_json({{"cleared", "writes_possibly_lost"}})
              : fmt::print("The finding writes_possibly_lost is cleared.\n");
    return {};
  }

  // Only a leader knows which servers wait, so etcd's members come first.
  Result<> release_control_plane(Cell& cell) {
    list_members(cell);
    if (cell.members.members().empty()) return list_disks(cell);
    if (is_dry_run_) return {};
    proto::AdminRequest request;
    *request.mutable_vouch_for_log_members() = cell.members;
    is_any_released_ |= !get_client().call_each_controller(request, kAnswerTimeout).empty();

    const auto deadline = std::chrono::steady_clock::now() + kStartupTimeout;
    Result<> result = list_disks(cell);
    while (!result && is_retryable(result.error().code) &&
           std::chrono::steady_clock::now() < deadline)
      result = list_disks(cell);
    return result;
  }

  // A leader may be new. Until a server has registered it is not listed, and its partners are.
  Result<> wait_for_registrations() {
    if (count_cells_with_leader() == 0) return {};
    const auto deadline = std::chrono::steady_clock::now() + kStartupTimeout;
    Result<> result;
    std::optional<std::string> previous_disks;
    while (result && previous_disks != collect_disks().SerializeAsString() &&
           std::chrono::steady_clock::now() < deadline) {
      previous_disks = collect_disks().SerializeAsString();
      get_client().pause(kRegistrationInterval);
      result = visit_cells(&VouchCommand::refresh_disks);
    }
    return result;
  }

  Result<> refresh_disks(Cell& cell) { return cell.disks ? list_disks(cell) : Result<>(); }

  Result<> check_names() const {
    if (!are_disks_known()) return {};
    const proto::WaitingLogMembers members = collect_members();
    const proto::WaitingDisks disks = collect_disks();
    for (const std::string& name : names_) {
      if (std::ranges::count(members.members(), name, &proto::WaitingLogMember::name) == 0 &&
          std::ranges::count(disks.disks(), name, &proto::WaitingDisk::server_name) == 0) {
        return make_error(ErrorCode::kNotFound, "no waiting etcd member or server is named '{}'",
                          name);
      }
    }
    return {};
  }

  Result<> release_servers(Cell& cell) {
    if (is_dry_run_ || !cell.disks || cell.disks->disks().empty()) return {};
    proto::AdminRequest request;
    *request.mutable_vouch_for_disks() = *cell.disks;
    request.mutable_vouch_for_disks()->set_is_forced(is_forced_);
    RETURN_IF_ERROR(call(request));
    is_any_released_ = true;
    return {};
  }

  size_t count_cells_with_leader() const {
    return std::ranges::count_if(cells_,
                                 [](const auto& entry) { return entry.second.disks.has_value(); });
  }

  bool are_disks_known() const { return count_cells_with_leader() == cells_.size(); }

  proto::WaitingLogMembers collect_members() const {
    proto::WaitingLogMembers members;
    for (const auto& [id, cell] : cells_) members.MergeFrom(cell.members);
    return members;
  }

  proto::WaitingDisks collect_disks() const {
    proto::WaitingDisks disks;
    for (const auto& [id, cell] : cells_)
      disks.MergeFrom(cell.disks.value_or(proto::WaitingDisks()));
    return disks;
  }

  uint64_t count_truncated_copies() const {
    uint64_t count = 0;
    const proto::WaitingDisks disks = collect_disks();
    for (const proto::WaitingDisk& disk : disks.disks()) count += disk.truncated_volume_count();
    return count;
  }

  std::string describe_risk() const {
    return count_truncated_copies() == 0 ? kRisk : fmt::format("{} {}", kRisk, kTruncationRisk);
  }

  bool is_selected(const std::string& name) const {
    return names_.empty() || std::ranges::count(names_, name) > 0;
  }

  // A controller may reach only some of the members.
  void list_members(Cell& cell) {
    proto::AdminRequest request;
    request.mutable_vouch_for_log_members();
    std::set<uint64_t> incarnations;
    for (const auto& reply : get_client().call_each_controller(request, kAnswerTimeout)) {
      for (const proto::WaitingLogMember& member : reply.waiting_log_members().members()) {
        if (is_selected(member.name()) && incarnations.insert(member.incarnation()).second) {
          *cell.members.add_members() = member;
        }
      }
    }
  }

  Result<> list_disks(Cell& cell, Duration timeout = AdminClient::kReplyTimeout) {
    proto::AdminRequest request;
    request.mutable_list_waiting_disks();
    const auto reply = get_client().call(request, timeout);
    RETURN_IF_ERROR(reply);
    proto::WaitingDisks& disks = cell.disks.emplace();
    for (const proto::WaitingDisk& disk : reply->waiting_disks().disks()) {
      if (is_selected(disk.server_name())) *disks.add_disks() = disk;
    }
    return {};
  }

  void print_document() const {
    print_json(
        {{"is_released", is_any_released_},
         {"etcd_members", convert_to_json(collect_members()).at("members")},
         {"disks", are_disks_known() ? convert_to_json(collect_disks()).at("disks") : nullptr},
         {"risk", describe_risk()}});
  }

  void print_text() const {
    std::vector<TableRow> rows = {{"NAME", "ROLE", "LOOP", "WAITING VOLUMES", "TRUNCATED"}};
    const proto::WaitingLogMembers members = collect_members();
    const proto::WaitingDisks disks = collect_disks();
    for (const proto::WaitingLogMember& member : members.members()) {
      rows.push_back({member.name(), "etcd", "", "", ""});
    }
    for (const proto::WaitingDisk& disk : disks.disks()) {
      rows.push_back({disk.server_name(), "server", std::to_string(disk.loop_index()),
                      std::to_string(disk.volume_count()),
                      std::to_string(disk.truncated_volume_count())});
    }
    if (rows.size() == 1) return fmt::print("No process waits because its disk may be old.\n");
    print_table(rows);
    if (!are_disks_known()) {
      fmt::print("Restarted servers may wait too, but only a leader can list them.\n");
    }
    fmt::print("\n{}\n{}\n", describe_risk(),
               is_any_released_ ? "Released these processes. A later restart is not covered."
                                : "Nothing was released.");
  }

  std::vector<std::string> names_;
  bool is_dry_run_ = false;
  bool is_forced_ = false;
  bool clears_report_ = false;
  std::map<CellId, Cell> cells_;
  bool is_any_released_ = false;
};

const CommandRegistration<VouchCommand> kVouch(
    "vouch", "Assert that no waiting disk is an old copy; a wrong assertion can lose data");

}  // namespace
}  // namespace buddy
