#include "frontend/exports/export_handle.h"

namespace buddy {

ExportHandle::ExportHandle(SessionTable& sessions, std::shared_ptr<Session> session,
                           std::shared_ptr<AttachedVolume> volume, NbdSocket& socket)
    : sessions_(sessions),
      session_(std::move(session)),
      volume_(std::move(volume)),
      socket_(socket),
      is_unconfirmed_resume_(session_->is_broken) {
  session_->sockets.push_back(&socket_);
}

void ExportHandle::leave_session(bool is_voluntary) {
  if (std::erase(session_->sockets, &socket_) == 0) return;
  session_->is_broken |= !is_voluntary;
  if (session_->sockets.empty() && !session_->is_broken) sessions_.remove_session(*session_);
}

bool ExportHandle::take_over_volume() {
  if (is_taking_over_) return false;
  sessions_.revoke_writers(session_->record.volume_name, session_->record.token);
  sessions_.call_when_durable(lifetime_.guard([this](const Result<>& result) {
    const bool is_waiting = std::exchange(is_taking_over_, false);
    if (!result) return socket_.close_with_error(result.error().message);
    if (session_->record.role == SessionRole::kStandby) {
      // Another standby may have become the writer meanwhile.
      const bool has_writer =
          sessions_.has_writer(session_->record.volume_name, session_->record.token);
      if (!has_writer) SessionTable::set_role(*session_, SessionRole::kWriter);
    }
    if (is_waiting) socket_.resume_input();
  }));
  is_taking_over_ = session_->record.role == SessionRole::kStandby;
  return !is_taking_over_ && socket_.is_open();
}

}  // namespace buddy
