#include "frontend/exports/export_handle.h"

#include "common/seeded_bug.h"
#include "frontend/exports/client_matcher.h"

namespace buddy {

bool is_access_denied(const Error& error) {
  return error.code == ErrorCode::kAttachedElsewhere || error.code == ErrorCode::kFenced;
}

ExportHandle::ExportHandle(const ExportContext& context, std::shared_ptr<Session> session,
                           std::shared_ptr<Export> target, NbdSocket& socket)
    : context_(context),
      session_(std::move(session)),
      export_(std::move(target)),
      socket_(socket),
      is_unconfirmed_resume_(session_->is_broken),
      may_be_other_reader_(session_->is_broken) {
  session_->sockets.push_back(&socket_);
  session_->awaits_first_reconnect = session_->is_idle_holder = false;
  if (std::exchange(session_->record.has_client_closed, false)) session_->store_record();
  // For a session that was loaded from its file. The update precedes every later attach.
  context_.sessions.get_recorder().record_session(session_);
  context_.arbiter.update_moved_owner(session_->record.volume_name, export_);
}

void ExportHandle::announce_connection(Client::Callback<void> callback) {
  session_->is_disconnected_reader = false;
  if (is_unconfirmed_resume_ && !may_write()) return announce_resumed_reader(std::move(callback));
  const bool needs_attach = is_holder() || (may_write() && is_bug_seeded("open_takes_the_volume"));
  // It clears kNoWriterFlag, and carries kMovedOwnerFlag.
  const bool needs_inspect = (needs_attach && session_->is_broken) || is_moved_writer();
  if (!needs_attach && !needs_inspect) return callback({});
  on_announced_ = std::move(callback);
  pending_announcement_count_ = needs_attach && needs_inspect ? 2 : 1;
  const auto finish = lifetime_.guard([this](const auto& result) {
    finish_announcement(result ? Result<>() : tl::unexpected(result.error()));
  });
  if (needs_inspect) {
    export_->volume->inspect_attachment(/*is_idle=*/false, /*has_no_writer=*/false, finish);
  }
  if (needs_attach) context_.arbiter.attach_volume(session_, export_, finish);
}

void ExportHandle::announce_resumed_reader(Client::Callback<void> callback) {
  session_->record.is_abandoned = false;
  session_->record.recorded_state = ClientState::kAbsent;
  session_->store_record();
  on_announced_ = std::move(callback);
  pending_announcement_count_ = 1;
  context_.sessions.get_recorder().record_session(
      session_, lifetime_.guard([this](const Result<>& result) { finish_announcement(result); }));
}

void ExportHandle::finish_announcement(Result<> result) {
  if (!on_announced_ || (result && --pending_announcement_count_ > 0)) return;
  const Client::Callback<void> callback = std::exchange(on_announced_, nullptr);
  if (is_fenced()) {
    result = ClientMatcher(context_.options, session_->record)
                 .check_candidate(*session_, get_volume().get_info());
  }
  // Unlike a refusal, this leaves the client an idle holder.
  if (!result && !is_access_denied(result.error())) {
    return socket_.close_with_error(result.error().message);
  }
  callback(std::move(result));
}

bool ExportHandle::may_abort_connection() const {
  const SessionRecord& record = session_->record;
  if (!record.tag.empty() || !is_client_running(context_.options, record)) return false;
  // Only the close of a holder's last connection makes it an idle holder.
  if (is_holder()) return session_->sockets.size() <= 1;
  return !may_write() || !(record.may_have_written || record.continues_last_writer);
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
  if (session_->is_admitted_writer && !session_->may_be_superseded &&
      export_->writing_owner == record.claim.owner) {
    may_be_other_reader_ = false;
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
  const bool is_connection_lost = end == ConnectionEnd::kBreak;
  if (is_connection_lost && socket_.is_aborted() && session_->sockets.empty() &&
      (is_holder() || is_moved_writer()) && is_client_running(context_.options, record)) {
    session_->is_idle_holder = true;
  }
  context_.arbiter.update_moved_owner(record.volume_name, export_);
  context_.arbiter.detach_if_unused(record.volume_name, export_, is_connection_lost);
  session_->is_broken |=
      is_connection_lost && !(is_bug_seeded("close_ends_session") && socket_.has_peer_closed());
  session_->is_broken |= may_be_other_reader_;
  if (!session_->sockets.empty()) return;
  // An untagged client may have several connections, and an additional one looks like a reconnect.
  // So no number of disconnects shows that the broken connection will not return.
  session_->is_broken |= session_->has_resumed && record.tag.empty();
  if (!session_->is_broken) return context_.sessions.remove_session(*session_);

  record.is_abandoned = end == ConnectionEnd::kDisconnectCommand;
  record.has_client_closed = !session_->is_idle_holder && !context_.arbiter.is_retaining();
  session_->retained_export = !record.is_abandoned && may_write() ? export_ : nullptr;
  // The record of a void claim prevents a deletion until the next refresh.
  if (!may_write()) session_->next_refresh_time = {};
  session_->store_record();
  context_.sessions.get_recorder().record_session(session_);
  // The client may reconnect through another gateway at once.
  if (session_->is_idle_holder) context_.sessions.refresh_sessions({session_});
}

void ExportHandle::replace_broken_connection() {
  session_->is_broken = false;
  session_->has_resumed = true;
  session_->record.is_abandoned = false;
  session_->record.set_peer(socket_.get_peer());
  session_->store_record();
  context_.sessions.get_recorder().record_session(session_);
}

void ExportHandle::become_writer() {
  SessionRecord& record = session_->record;
  record.role = SessionRole::kWriter;
  session_->store_record();
  // Sessions share a claim in a version 1 file, and after an export has stopped being shared.
  // The primary cannot tell apart the users of one claim, so only the session file can.
  bool needs_durable_record = false;
  for (const auto& other : context_.sessions.list_sessions(record.volume_name)) {
    if (other == session_ || other->record.claim.owner != record.claim.owner ||
        is_shared_export(context_.options, record.volume_name)) {
      continue;
    }
    // An earlier revocation may not be durable yet either.
    needs_durable_record = true;
    const SessionRole role = other->record.role;
    // In a version 1 file, a claimant is a standby.
    if (role == SessionRole::kWriter ||
        (role == SessionRole::kClaimant && !other->record.has_version_1_claim())) {
      other->record.role = SessionRole::kRevoked;
      other->store_record();
      context_.sessions.get_recorder().record_session(other);
    }
  }
  const auto admit_writer = [this](const Result<>& result) {
    session_->is_admitted_writer |= result.has_value();
    finish_waiting(result);
  };
  if (!needs_durable_record) return admit_writer({});
  context_.sessions.call_when_durable(lifetime_.guard(admit_writer));
}

void ExportHandle::finish_waiting(const Result<>& result) {
  is_waiting_ = false;
  if (!result && !is_access_denied(result.error())) {
    return socket_.close_with_error(result.error().message);
  }
  refusal_ = result;
  socket_.resume_input();
}

}  // namespace buddy
