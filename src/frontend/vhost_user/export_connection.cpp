#include "frontend/vhost_user/export_connection.h"

#include "common/log.h"

namespace buddy::vhost_user {

ExportConnection::ExportConnection(GatewayContext& context, Peer peer, Handlers handlers)
    : context_(context), peer_(std::move(peer)), handlers_(std::move(handlers)) {
  transferable = handlers_.transferable;
}

void ExportConnection::open_export(const std::string& endpoint) {
  context_.opener.open_export(
      {.export_name = endpoint,
       .connection = this,
       .is_waiting = [this, observer = Lifetime::Observer(
                                lifetime_)] { return !observer.has_ended() && !close_reason_; },
       .callback = std::bind_front(&ExportConnection::handle_open_result, this)});
}

void ExportConnection::join_group(const std::shared_ptr<ConnectionGroup>& group) {
  handle_open_result(OpenedExport{
      .is_read_only = !group->attachment || group->attachment->is_read_only(),
      .handle = std::make_shared<ExportHandle>(context_.runtime, context_.groups, group, *this)});
}

void ExportConnection::leave_group() {
  if (is_open()) handle_->handle_transfer();
}

void ExportConnection::close(Error reason) {
  if (close_reason_) return;
  close_reason_ = std::move(reason);
  if (executor_) executor_->stop();
  if (handle_) handle_->handle_close();
  handlers_.on_changed();
}

void ExportConnection::close_with_error(std::string_view reason) {
  if (close_reason_) return;
  log_event(LogLevel::kWarning, "vhost_user_export_closed", "client={:?} reason={:?}",
            peer_.description, reason);
  close({ErrorCode::kConnectionClosed, std::string(reason)});
}

bool ExportConnection::try_admit(const BlockRequest& request) {
  return !executor_->must_await_rate_window(request) && !executor_->is_queue_full() &&
         memory_->try_reserve(request.attributes);
}

void ExportConnection::handle_open_result(Result<OpenedExport> result) {
  if (!result) return close(std::move(result.error()));
  handle_ = std::move(result->handle);
  memory_ = std::make_unique<MemoryBudget::Account>(
      context_.memory, handle_->get_volume().get_info().id, handlers_.on_changed);
  executor_ = std::make_unique<CommandExecutor>(
      context_, *handle_, *this, !result->is_read_only,
      CommandExecutor::Handlers{
          .on_finished = std::bind_front(&ExportConnection::handle_result, this),
          .on_idle = handlers_.on_changed});
  handlers_.on_changed();
}

void ExportConnection::handle_result(const BlockRequest& request, Result<BufferList> result) {
  if (is_open()) handlers_.on_finished(request, std::move(result));
  memory_->release(request.attributes);
}

}  // namespace buddy::vhost_user
