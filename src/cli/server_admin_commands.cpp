// buddy server-admin list, drain, maintenance, activate and remove.

#include "admin/admin_json.h"
#include "admin/cluster_settings.h"
#include "admin/reply_merge.h"
#include "cli/admin_command.h"
#include "command_line/output.h"

namespace buddy {
namespace {

// A drain that makes no progress for this many polls reports what a volume waits for.
constexpr uint64_t kPollsPerExplanation = 12;

void print_servers(const proto::ServerList& list, bool has_cells) {
  std::vector<TableRow> rows = {{"NAME", "ZONE", "RACK", "STATE", "MODE", "COPIES", "PRIMARIES",
                                 "USED", "RESERVED", "CAPACITY", "VERSION"}};
  if (has_cells) rows.back().emplace_back("CELL");
  for (const proto::ServerSummary& server : list.servers()) {
    std::string state = server.state();
    if (state == "down" || state == "disconnected")
      state += " " + format_duration(from_seconds(server.absent_seconds()));
    rows.push_back({server.name(), server.zone(), server.rack(), state,
                    format_enum_name(proto::ServerMode_Name(server.mode())),
                    std::to_string(server.copy_count()), std::to_string(server.primary_count()),
                    format_size(server.used_bytes()), format_size(server.reserved_bytes()),
                    format_size(server.capacity_bytes()),
                    server.has_version() ? server.version() : "unknown"});
    if (has_cells) rows.back().push_back(std::to_string(server.cell()));
  }
  print_table(rows);
}

class ListCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    declare_cell_option(options, "Only servers of this cell");
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_list_servers();
    return get_client().call_available_cells(request).and_then([&](const proto::AdminReply& reply) {
      is_json() ? print_json(convert_to_json(reply.server_list())["servers"])
                : print_servers(reply.server_list(), get_client().has_several_cells());
      return check_complete_list(reply);
    });
  }
};

class ModeCommand : public AdminCommand {
 public:
  explicit ModeCommand(proto::ServerMode mode) : mode_(mode) {}

 private:
  void declare_options(OptionList& options) override {
    options.add("NAME", name_, "The server").set_required();
    declare_cell_option(options, "The server's cell, if several have a record of that name");
    if (mode_ == proto::MODE_DRAINING) {
      options.add_flag("--no-wait", is_wait_skipped_, "Return once the drain has started");
    }
    if (mode_ == proto::MODE_REMOVED) {
      options.add_flag("--force", is_forced_,
                       "Even if it may hold the last copy of acknowledged data");
    }
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_set_server_mode()->set_name(name_);
    request.mutable_set_server_mode()->set_mode(mode_);
    std::optional<proto::AdminRequest> forced_request;
    if (is_forced_) forced_request.emplace(request).mutable_set_server_mode()->set_is_forced(true);
    auto reply = call_with_force(request, forced_request);
    RETURN_IF_ERROR(reply);
    for (const proto::ServerSummary& server : reply->server_list().servers())
      get_client().select_cell(CellId{server.cell()});
    if (mode_ == proto::MODE_DRAINING && !is_wait_skipped_) reply = wait_until_drained();
    RETURN_IF_ERROR(reply);
    const proto::ServerList& list = reply->server_list();
    if (list.servers().empty() || !print_if_json(list.servers(0)))
      print_servers(list, get_client().has_several_cells());
    return {};
  }

  Result<proto::AdminReply> wait_until_drained() {
    proto::AdminRequest request;
    request.mutable_list_servers()->set_name(name_);
    uint64_t copy_count = 0;
    uint64_t unchanged_poll_count = 0;
    std::string explanation;
    for (;; get_client().pause(250ms)) {
      auto reply = call(request);
      if (!reply || reply->server_list().servers().empty()) return reply;
      const proto::ServerSummary& server = reply->server_list().servers(0);
      const std::string& wait_reason = reply->server_list().drain_wait_reason();
      const bool is_drained = server.copy_count() == 0 && wait_reason.empty();
      if (is_drained && server.mode() != proto::MODE_ACTIVE) return reply;
      if (server.mode() != proto::MODE_DRAINING) {
        return make_error(ErrorCode::kCancelled,
                          "the drain of {} was cancelled with {} copies left{}{}", name_,
                          server.copy_count(), wait_reason.empty() ? "" : ": ", wait_reason);
      }
      if (!wait_reason.empty()) {
        report_progress(fmt::format("draining {} ({}): {}", name_, server.state(), wait_reason));
        continue;
      }
      if (std::exchange(copy_count, server.copy_count()) != server.copy_count()) {
        unchanged_poll_count = 0;
        explanation.clear();
      } else if (++unchanged_poll_count % kPollsPerExplanation == 0) {
        explanation = explain_remaining_copy().value_or("");
      }
      report_progress(fmt::format("draining {} ({}): {} copies with {} remain{}", name_,
                                  server.state(), copy_count, format_size(server.used_bytes()),
                                  explanation));
    }
  }

  Result<std::string> explain_remaining_copy() {
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_server(name_);
    request.mutable_list_volumes()->set_limit(1);
    auto reply = call(request);
    RETURN_IF_ERROR(reply);
    if (reply->volume_page().volumes().empty()) return "";
    request.mutable_show_volume()->set_name(reply->volume_page().volumes(0).name());
    reply = call(request);
    RETURN_IF_ERROR(reply);
    const proto::VolumeDescription& volume = reply->volume();
    if (volume.waiting_for().empty()) return "";
    std::string text = fmt::format("; {} waits for {}", volume.name(), volume.waiting_for());
    if (volume.fill_sent_bytes() > 0) {
      text += fmt::format(" ({} of {} sent)", format_size(volume.fill_sent_bytes()),
                          format_size(volume.fill_estimated_bytes()));
    }
    return text;
  }

  proto::ServerMode mode_;
  std::string name_;
  bool is_forced_ = false;
  bool is_wait_skipped_ = false;
};

const GroupRegistration kGroup("server-admin", "Manage storage servers");
const CommandRegistration<ListCommand> kList("server-admin list", "List the servers");
const CommandRegistration<ModeCommand> kDrain("server-admin drain", "Move every copy off a server",
                                              proto::MODE_DRAINING);
const CommandRegistration<ModeCommand> kMaintenance(
    "server-admin maintenance", "Announce an absence, so that the server's copies are awaited",
    proto::MODE_MAINTENANCE);
const CommandRegistration<ModeCommand> kActivate("server-admin activate",
                                                 "End a drain, maintenance or removal",
                                                 proto::MODE_ACTIVE);
const CommandRegistration<ModeCommand> kRemove(
    "server-admin remove", "Declare a server permanently lost, which skips the wait for it",
    proto::MODE_REMOVED);

}  // namespace
}  // namespace buddy
