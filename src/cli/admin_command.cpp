#include "cli/admin_command.h"

#include <fmt/ranges.h>

#include "admin/admin_json.h"
#include "command_line/output.h"

namespace buddy {

Result<> AdminCommand::run(const GlobalOptions& global) {
  auto client = global.get_config_path().and_then(
      [](const std::filesystem::path& path) { return AdminClient::connect(path); });
  RETURN_IF_ERROR(client);
  client_ = std::move(*client);
  if (const auto cell = get_selected_cell();
      cell && std::ranges::count(client_->list_cells(), *cell) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "--cell {}: {} has the cells {}", *cell,
                      global.config_path, fmt::join(client_->list_cells(), ", "));
  }
  client_->select_cell(get_selected_cell());
  config_path_ = global.config_path;
  is_json_ = global.is_json;
  return execute();
}

Result<proto::AdminReply> AdminCommand::call_with_force(
    const proto::AdminRequest& request, const std::optional<proto::AdminRequest>& forced_request) {
  auto reply = call(request);
  if (reply || !forced_request || reply.error().code != ErrorCode::kFailedPrecondition)
    return reply;
  const std::string refusal = reply.error().message;
  reply = call(*forced_request);
  if (reply) fmt::print(stderr, "warning: --force has overridden this refusal: {}\n", refusal);
  return reply;
}

bool AdminCommand::print_if_json(const google::protobuf::Message& message) const {
  if (is_json_) print_json(convert_to_json(message));
  return is_json_;
}

void AdminCommand::report_progress(const std::string& line) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (line == last_progress_line_ || now - last_progress_time_ < 1s) return;
  last_progress_line_ = line;
  last_progress_time_ = now;
  fmt::print(stderr, "{}\n", line);
}

}  // namespace buddy
