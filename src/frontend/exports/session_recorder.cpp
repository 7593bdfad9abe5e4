#include "frontend/exports/session_recorder.h"

#include <algorithm>

#include "rpc/lineage.h"

namespace buddy {
namespace {

// The state that the volume must get next.
ClientState get_next_state(const Session& session) {
  const SessionRecord& record = session.record;
  if (record.is_ended) return ClientState::kAbsent;
  if (record.is_abandoned && record.role == SessionRole::kReader) return ClientState::kAbandoned;
  if (record.recorded_state == ClientState::kAbsent) return ClientState::kOpen;
  if (record.role == SessionRole::kRevoked) return ClientState::kRevoked;
  if (record.is_abandoned) return ClientState::kAbandoned;
  return session.is_disconnected_reader ? ClientState::kDisconnected : ClientState::kOpen;
}

// An update without a reply may have inserted the record, so every release is sent.
bool needs_update(const Session& session) {
  const SessionRecord& record = session.record;
  return session.file != nullptr && !is_snapshot_path(record.volume_name) &&
         (record.is_ended || get_next_state(session) != record.recorded_state);
}

}  // namespace

void SessionRecorder::record_session(const std::shared_ptr<Session>& session,
                                     Client::Callback<void> callback) {
  if (session->is_recording || !needs_update(*session)) {
    if (callback) callback({});
    return;
  }
  session->is_recording = true;
  const auto update = updates_.insert(updates_.end(), {session, std::move(callback)});
  if (auto target = exports_.find_export(session->record.volume)) {
    return send_update(update, target);
  }
  exports_.open_export(session->record.volume_name,
                       std::bind_front(&SessionRecorder::send_update, this, update));
}

void SessionRecorder::release_session(const std::shared_ptr<Session>& session) {
  if (is_snapshot_path(session->record.volume_name)) return free_session(*session);
  session->store_record();
  ended_sessions_.push_back(session);
  record_session(session);
}

void SessionRecorder::retry_releases() {
  for (const auto& session : SessionList(ended_sessions_)) record_session(session);
}

void SessionRecorder::cancel_release(const SessionRecord& record) {
  for (const auto& ended : list_ended_sessions(record.volume_name)) {
    if (ended->record.make_client_record().is_same_session(record.make_client_record())) {
      free_session(*ended);
    }
  }
}

SessionList SessionRecorder::list_ended_sessions(const std::string& volume_name) const {
  SessionList sessions = ended_sessions_;
  std::erase_if(sessions,
                [&](const auto& session) { return session->record.volume_name != volume_name; });
  return sessions;
}

bool SessionRecorder::has_unfinished_update() const {
  return std::ranges::any_of(updates_, [](const auto& update) { return update.target != nullptr; });
}

void SessionRecorder::send_update(Update update, const Result<std::shared_ptr<Export>>& target) {
  const SessionRecord& record = update->session->record;
  ClientRecord change = record.make_client_record();
  change.state = get_next_state(*update->session);
  const auto finish = std::bind_front(&SessionRecorder::finish_update, this, update, change.state);
  if (!target) return finish(tl::unexpected(target.error()));
  // The name may belong to another volume by now.
  if ((*target)->data->get_info().id != record.volume || !needs_update(*update->session)) {
    return finish(Result<>());
  }
  if (change.state == ClientState::kOpen && update->session->is_durable) {
    change.state = ClientState::kReopened;
  }
  update->target = *target;
  (*target)->volume->record_client(change, finish);
}

void SessionRecorder::finish_update(Update update, ClientState state, const Result<>& result) {
  const UpdateState finished = std::move(*update);
  updates_.erase(update);
  Session& session = *finished.session;
  session.is_recording = false;
  if (result || result.error().code == ErrorCode::kNotFound) {
    session.record.recorded_state = state;
    if (state == ClientState::kAbsent) {
      free_session(session);
    } else {
      // A new session saves that write, which would delay the record of its first write. After a
      // restart, its update is then repeated.
      if (session.is_durable) session.store_record();
      record_session(finished.session);
    }
  }
  if (finished.callback) finished.callback(result);
  on_finished_();
}

void SessionRecorder::free_session(Session& session) {
  if (session.file == nullptr) return;
  std::exchange(session.file, nullptr)->free_slot(session.slot);
  std::erase_if(ended_sessions_, [&](const auto& ended) { return ended.get() == &session; });
}

}  // namespace buddy
