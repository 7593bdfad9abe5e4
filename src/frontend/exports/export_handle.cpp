#include "frontend/exports/export_handle.h"

#include "common/log.h"
#include "common/seeded_bug.h"
#include "frontend/exports/client_matcher.h"

namespace buddy {

ExportHandle::ExportHandle(const ExportContext& context, std::shared_ptr<Session> session,
                           std::shared_ptr<Export> target, NbdSocket& socket, bool is_certain)
    : context_(context),
      session_(std::move(session)),
      export_(std::move(target)),
      socket_(socket),
      is_certain_(is_certain),
      is_unconfirmed_resume_(session_->is_broken),
      initial_role_(session_->record.role),
      initial_resume_count_(session_->resume_count) {
  session_->sockets.push_back(&socket_);
  // The last writer keeps others out again as soon as it has reconnected. A reader must not.
  const bool is_owner =
      is_certain_ && session_->record.claim.owner == get_volume().get_info().owner;
  if (may_write() && (is_owner || is_bug_seeded("open_takes_the_volume"))) {
    context_.arbiter.attach_volume(session_, export_, [](const Result<>&) {});
  }
}

bool ExportHandle::is_fenced() const {
  // This connection may be the holder's reconnect, and the one that has written another client's.
  // Both use the session's claim, so the volume's owner does not show that replacement.
  const bool may_be_replaced =
      !is_certain_ && initial_role_ == SessionRole::kWriter && session_->record.is_ambiguous;
  return may_be_replaced || session_->is_fenced(get_volume().get_info());
}

std::optional<Result<>> ExportHandle::check_write_access() {
  if (is_waiting_) return std::nullopt;
  if (!refusal_) return std::exchange(refusal_, {});
  const SessionRecord& record = session_->record;
  if (!may_write()) {
    return make_error(ErrorCode::kFenced, "export '{}' is read-only{}", record.volume_name,
                      record.role == SessionRole::kReader
                          ? ""
                          : ": another client has written since this one opened it");
  }
  if (is_certain_ && record.role == SessionRole::kWriter &&
      export_->writing_owner == record.claim.owner) {
    return Result<>();
  }
  is_waiting_ = true;
  context_.arbiter.attach_volume(session_, export_, lifetime_.guard([this](const Result<>& result) {
    if (result && may_write() && socket_.is_accepting_input()) return become_writer();
    finish_waiting(result);
  }));
  return std::nullopt;
}

void ExportHandle::leave_session(ConnectionEnd end) {
  if (std::erase(session_->sockets, &socket_) == 0) return;
  SessionRecord& record = session_->record;
  context_.arbiter.detach_if_unused(
      record.volume_name, export_, /*is_connection_lost=*/end != ConnectionEnd::kDisconnectCommand);
  // This may have been a reader beside the session's client, which is still to reconnect.
  if (!is_certain_) return;

  // TCP does not show whether a writer has read its last reply, so it may repeat that write. The
  // session of a known process can wait for that process to end.
  const bool may_repeat_write = record.is_process && record.role == SessionRole::kWriter &&
                                context_.sessions.is_on_tcp(*session_);
  // A tagged client may be behind a proxy that the gateway does not recognize.
  const bool is_close_trusted = (record.tag.empty() && !may_repeat_write &&
                                 !may_be_proxy(context_.options, record.parent_id)) ||
                                is_bug_seeded("proxy_close_ends_session");
  session_->is_broken |= end != ConnectionEnd::kDisconnectCommand &&
                         !(end == ConnectionEnd::kIdleClose && is_close_trusted);
  if (!session_->sockets.empty()) return;
  if (!session_->is_broken && !record.is_ambiguous)
    return context_.sessions.remove_session(*session_);

  session_->is_broken = true;
  record.is_abandoned = end == ConnectionEnd::kDisconnectCommand;
  if (end != ConnectionEnd::kBreak && record.is_ambiguous) record.role = SessionRole::kRevoked;
  session_->retained_export = !record.is_abandoned && may_write() ? export_ : nullptr;
  session_->store_record();
}

void ExportHandle::replace_broken_connection() {
  session_->is_broken = false;
  ++session_->resume_count;
  session_->record.is_abandoned = false;
  session_->record.set_peer(socket_.get_peer());
  session_->store_record();
}

bool ExportHandle::may_write() const {
  return session_->may_write(get_volume().get_info()) &&
         (is_certain_ || session_->resume_count == initial_resume_count_);
}

void ExportHandle::become_writer() {
  SessionRecord& record = session_->record;
  record.role = SessionRole::kWriter;
  // The primary cannot tell apart the users of one claim, so only the session file can.
  bool needs_durable_record = !is_certain_;
  if (!is_certain_) {
    record.is_ambiguous = true;
    log_event(LogLevel::kWarning, "uncertain_resume", "volume={} client={:?} remedy={:?}",
              record.volume_name, socket_.get_peer().description,
              fmt::format("restart this client with the export name '{}+TAG' and an unused TAG, "
                          "because its next untagged reconnect will be refused",
                          record.volume_name));
    is_certain_ = true;
    confirm_connection();
  }
  session_->store_record();
  // Sessions share a claim in a version 1 file, and after an export has stopped being shared.
  for (const auto& other : context_.sessions.list_sessions(record.volume_name)) {
    if (other == session_ || other->record.claim.owner != record.claim.owner ||
        other->record.role != SessionRole::kWriter ||
        is_shared_export(context_.options, record.volume_name)) {
      continue;
    }
    other->record.role = SessionRole::kRevoked;
    other->store_record();
    needs_durable_record = true;
  }
  if (!needs_durable_record) return finish_waiting({});
  context_.sessions.call_when_durable(
      lifetime_.guard([this](const Result<>& result) { finish_waiting(result); }));
}

void ExportHandle::finish_waiting(const Result<>& result) {
  is_waiting_ = false;
  if (!result && result.error().code != ErrorCode::kFenced &&
      result.error().code != ErrorCode::kAttachedElsewhere) {
    return socket_.close_with_error(result.error().message);
  }
  refusal_ = result;
  socket_.resume_input();
}

}  // namespace buddy
