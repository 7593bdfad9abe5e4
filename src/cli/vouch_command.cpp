// buddy vouch: releases the processes that wait because their disks may be old copies.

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
  void declare_options(OptionList& options) override {
    options.add("NAME", names_, "Only these etcd members and servers");
    options.add_flag("--dry-run", is_dry_run_, "List what waits, and release nothing");
    options.add_flag("--force", is_forced_,
                     "Also release copies whose last writes are torn or damaged, which can lose "
                     "acknowledged writes");
    options.add_flag("--clear-report", clears_report_,
                     "Only clear the finding writes_possibly_lost of earlier vouches");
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
    Result<> result = list_disks(kAnswerTimeout);
    if (!result && is_retryable(result.error().code)) result = release_control_plane();
    if (result && are_disks_known_) result = wait_for_registrations();
    if (result && are_disks_known_) result = release_servers();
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

  Result<> clear_report() {
    proto::AdminRequest request;
    request.mutable_clear_saved_tails();
    RETURN_IF_ERROR(call(request));
    is_json() ? print_json({{"cleared", "writes_possibly_lost"}})
              : fmt::print("The finding writes_possibly_lost is cleared.\n");
    return {};
  }

  // Only a leader knows which servers wait, so etcd's members come first.
  Result<> release_control_plane() {
    list_members();
    if (members_.members().empty()) return list_disks();
    if (is_dry_run_) return {};
    proto::AdminRequest request;
    *request.mutable_vouch_for_log_members() = members_;
    is_any_released_ = !get_client().call_each_controller(request, kAnswerTimeout).empty();

    const auto deadline = std::chrono::steady_clock::now() + kStartupTimeout;
    Result<> result = list_disks();
    while (!result && is_retryable(result.error().code) &&
           std::chrono::steady_clock::now() < deadline)
      result = list_disks();
    return result;
  }

  // The leader may be new. Until a server has registered it is not listed, and its partners are.
  Result<> wait_for_registrations() {
    const auto deadline = std::chrono::steady_clock::now() + kStartupTimeout;
    Result<> result;
    std::optional<std::string> previous_disks;
    while (result && previous_disks != disks_.SerializeAsString() &&
           std::chrono::steady_clock::now() < deadline) {
      previous_disks = disks_.SerializeAsString();
      get_client().pause(kRegistrationInterval);
      result = list_disks();
    }
    return result;
  }

  Result<> release_servers() {
    for (const std::string& name : names_) {
      if (std::ranges::count(members_.members(), name, &proto::WaitingLogMember::name) == 0 &&
          std::ranges::count(disks_.disks(), name, &proto::WaitingDisk::server_name) == 0) {
        return make_error(ErrorCode::kNotFound, "no waiting etcd member or server is named '{}'",
                          name);
      }
    }
    if (is_dry_run_ || disks_.disks().empty()) return {};
    proto::AdminRequest request;
    *request.mutable_vouch_for_disks() = disks_;
    request.mutable_vouch_for_disks()->set_is_forced(is_forced_);
    RETURN_IF_ERROR(call(request));
    is_any_released_ = true;
    return {};
  }

  uint64_t count_truncated_copies() const {
    uint64_t count = 0;
    for (const proto::WaitingDisk& disk : disks_.disks()) count += disk.truncated_volume_count();
    return count;
  }

  std::string describe_risk() const {
    return count_truncated_copies() == 0 ? kRisk : fmt::format("{} {}", kRisk, kTruncationRisk);
  }

  bool is_selected(const std::string& name) const {
    return names_.empty() || std::ranges::count(names_, name) > 0;
  }

  // A controller may reach only some of the members.
  void list_members() {
    proto::AdminRequest request;
    request.mutable_vouch_for_log_members();
    std::set<uint64_t> incarnations;
    for (const auto& reply : get_client().call_each_controller(request, kAnswerTimeout)) {
      for (const proto::WaitingLogMember& member : reply.waiting_log_members().members()) {
        if (is_selected(member.name()) && incarnations.insert(member.incarnation()).second) {
          *members_.add_members() = member;
        }
      }
    }
  }

  Result<> list_disks(Duration timeout = AdminClient::kReplyTimeout) {
    proto::AdminRequest request;
    request.mutable_list_waiting_disks();
    const auto reply = get_client().call(request, timeout);
    RETURN_IF_ERROR(reply);
    disks_.Clear();
    for (const proto::WaitingDisk& disk : reply->waiting_disks().disks()) {
      if (is_selected(disk.server_name())) *disks_.add_disks() = disk;
    }
    are_disks_known_ = true;
    return {};
  }

  void print_document() const {
    print_json({{"is_released", is_any_released_},
                {"etcd_members", convert_to_json(members_).at("members")},
                {"disks", are_disks_known_ ? convert_to_json(disks_).at("disks") : nullptr},
                {"risk", describe_risk()}});
  }

  void print_text() const {
    std::vector<TableRow> rows = {{"NAME", "ROLE", "LOOP", "WAITING VOLUMES", "TRUNCATED"}};
    for (const proto::WaitingLogMember& member : members_.members()) {
      rows.push_back({member.name(), "etcd", "", "", ""});
    }
    for (const proto::WaitingDisk& disk : disks_.disks()) {
      rows.push_back({disk.server_name(), "server", std::to_string(disk.loop_index()),
                      std::to_string(disk.volume_count()),
                      std::to_string(disk.truncated_volume_count())});
    }
    if (rows.size() == 1) return fmt::print("No process waits because its disk may be old.\n");
    print_table(rows);
    if (!are_disks_known_) {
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
  proto::WaitingLogMembers members_;
  proto::WaitingDisks disks_;
  bool are_disks_known_ = false;
  bool is_any_released_ = false;
};

const CommandRegistration<VouchCommand> kVouch(
    "vouch", "Assert that no waiting disk is an old copy; a wrong assertion can lose data");

}  // namespace
}  // namespace buddy
