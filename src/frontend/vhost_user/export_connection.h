#pragma once

#include <optional>

#include "frontend/commands/command_executor.h"
#include "frontend/gateway_context.h"

namespace buddy::vhost_user {

// One open of an attachment for a device, and so one generation. It ends where an NBD connection
// would close. The front end does not notice that, because the device then opens another.
class ExportConnection final : public CommandConnection {
 public:
  // None of these may destroy the connection.
  struct Handlers {
    // It has opened, closed or become idle, or may admit a request that it has refused.
    std::function<void()> on_changed;
    // Runs only while it is open.
    std::function<void(const BlockRequest&, Result<BufferList>)> on_finished;
    std::function<bool()> has_front_end_closed;
    TransferableConnection* transferable = nullptr;
  };

  ExportConnection(GatewayContext& context, Peer peer, Handlers handlers);

  // Call one of these two first. `group` comes from the gateway's previous process.
  void open_export(const std::string& endpoint);
  void join_group(const std::shared_ptr<ConnectionGroup>& group);
  // Call it directly before `close`, if the gateway's next process continues the group.
  void leave_group();

  bool is_open() const override { return executor_ && !close_reason_; }
  const std::optional<Error>& get_close_reason() const { return close_reason_; }
  // Destroy it only while this holds, or together with the gateway.
  bool is_idle() const { return !executor_ || !executor_->has_outstanding_requests(); }
  void close(Error reason);

  // These require is_open(). Call handle_input before each batch of requests.
  uint64_t get_size_bytes() const { return handle_->get_volume().get_info().size_bytes; }
  void handle_input() { executor_->handle_input(); }
  // Reserves `request.attributes` bytes of memory until the request has finished. After a success,
  // call push_command.
  [[nodiscard]] bool try_admit(const BlockRequest& request);
  void push_command(const BlockRequest& request, Buffer payload) {
    executor_->push_command(request, std::move(payload));
  }

  const Peer& get_peer() const override { return peer_; }
  bool has_peer_closed() const override {
    return close_reason_ || handlers_.has_front_end_closed();
  }
  bool has_peer_hung_up() const override { return has_peer_closed(); }
  Duration probe_peer() override { return {}; }
  bool is_disconnecting() const override { return false; }
  void close_with_error(std::string_view reason) override;
  bool is_accepting_input() const override { return is_open(); }
  size_t get_unsent_bytes() const override { return 0; }
  void resume_input() override { handlers_.on_changed(); }

 private:
  void handle_open_result(Result<OpenedExport> result);
  void handle_result(const BlockRequest& request, Result<BufferList> result);

  GatewayContext& context_;
  const Peer peer_;
  const Handlers handlers_;
  std::optional<Error> close_reason_;
  // These three are set by a successful open.
  std::shared_ptr<ExportHandle> handle_;
  std::unique_ptr<MemoryBudget::Account> memory_;
  std::unique_ptr<CommandExecutor> executor_;
  Lifetime lifetime_;
};

}  // namespace buddy::vhost_user
