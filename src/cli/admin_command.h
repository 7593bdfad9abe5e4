#pragma once

#include <memory>
#include <optional>
#include <string>

#include "admin/admin_client.h"
#include "command_line/command.h"
#include "rpc/admin.pb.h"

namespace buddy {

// A command that sends requests to the leaders.
class AdminCommand : public Command {
 protected:
  virtual Result<> execute() = 0;

  Result<proto::AdminReply> call(const proto::AdminRequest& request) {
    return client_->call(request);
  }
  // Sends `request`. If that is refused and `forced_request` is set, sends that instead, and prints
  // the refusal, which names the data that is given up, on standard error.
  Result<proto::AdminReply> call_with_force(
      const proto::AdminRequest& request, const std::optional<proto::AdminRequest>& forced_request);
  // For a command that can be confined to one cell. See AdminCallOptions::cell.
  void declare_cell_option(OptionList& options, const std::string& description) {
    options.add("--cell", cell_, description);
  }
  std::optional<CellId> get_selected_cell() const {
    return cell_ ? std::optional(CellId{*cell_}) : std::nullopt;
  }
  AdminClient& get_client() { return *client_; }
  bool is_json() const { return is_json_; }
  const std::filesystem::path& get_config_path() const { return config_path_; }

  // With --json, prints `message` and returns true.
  bool print_if_json(const google::protobuf::Message& message) const;
  // Prints a line on standard error, at most once a second and only if it has changed.
  void report_progress(const std::string& line);

 private:
  Result<> run(const GlobalOptions& global) final;

  std::unique_ptr<AdminClient> client_;
  std::filesystem::path config_path_;
  std::optional<uint32_t> cell_;
  bool is_json_ = false;
  std::string last_progress_line_;
  MonotonicTime last_progress_time_ = std::chrono::steady_clock::now();
};

// Returns "about 2m 5s", or "unknown".
template <typename Message>
std::string format_time_to_heal(const Message& message) {
  if (!message.has_seconds_to_heal()) return "unknown";
  return "about " + format_duration(std::chrono::ceil<std::chrono::seconds>(
                        from_seconds(std::min(message.seconds_to_heal(), 1e9))));
}

}  // namespace buddy
