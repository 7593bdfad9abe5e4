#include "frontend/exports/export_opener.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

constexpr char kTagSeparator = '+';
constexpr size_t kMaxTagBytes = 64;
// A host that answers no probe for this long has lost its connection, as a silent gateway loses its
// volumes.
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kProbeCheckInterval = 100ms;

bool is_same_client(const SessionRecord& left, const SessionRecord& right) {
  return left.peer_id == right.peer_id && left.tag == right.tag;
}

bool is_valid_tag(const std::string& tag) {
  const auto is_printable = [](char letter) { return letter > ' ' && letter <= '~'; };
  return !tag.empty() && tag.size() <= kMaxTagBytes && std::ranges::all_of(tag, is_printable);
}

}  // namespace

std::string get_volume_name(const std::string& export_name) {
  return export_name.substr(0, export_name.find(kTagSeparator));
}

bool is_multi_connection_enabled(const GatewayOptions& options, const PeerIdentity& peer) {
  return options.multi_connection_policy == MultiConnectionPolicy::kAlways ||
         (options.multi_connection_policy == MultiConnectionPolicy::kLocal && peer.is_process);
}

ExportOpener::ExportOpener(Runtime& runtime, const GatewayOptions& options, ExportTable& exports,
                           SessionTable& sessions)
    : runtime_(runtime),
      options_(options),
      exports_(exports),
      sessions_(sessions),
      retry_timer_(runtime.create_timer([this] { retry_requests(); })) {}

void ExportOpener::open_export(Request request) {
  const PeerIdentity peer = request.socket->get_peer();
  SessionRecord record{.volume_name = get_volume_name(request.export_name),
                       .peer_id = peer.id,
                       .is_process = peer.is_process};
  if (record.volume_name.size() > kMaxSessionNameBytes) {
    return request.callback(make_error(ErrorCode::kNotFound, "no volume has a name of {} bytes",
                                       record.volume_name.size()));
  }
  if (record.volume_name != request.export_name) {
    record.tag = request.export_name.substr(record.volume_name.size() + 1);
    if (!is_valid_tag(record.tag)) {
      return request.callback(
          make_error(ErrorCode::kInvalidArgument,
                     "invalid tag {:?}: expected 1 to {} printable ASCII characters", record.tag,
                     kMaxTagBytes));
    }
  }
  const std::string volume_name = record.volume_name;
  std::deque<Opening>& queue = queues_[volume_name];
  queue.push_back({.request = std::move(request), .record = std::move(record), .peer = peer});
  if (queue.size() > 1) return;
  queue.front().start_time = runtime_.get_time();
  start_opening(queue.front());
}

void ExportOpener::retry_requests() {
  for (const std::string& name : std::exchange(postponed_names_, {})) {
    start_opening(queues_.at(name).front());
  }
}

void ExportOpener::start_next_opening(const std::string& volume_name) {
  std::deque<Opening>& queue = queues_.at(volume_name);
  while (!queue.empty() && !queue.front().request.is_waiting()) queue.pop_front();
  if (queue.empty()) {
    queues_.erase(volume_name);
    return;
  }
  queue.front().start_time = runtime_.get_time();
  // From the timer, because a long queue would otherwise recurse.
  postponed_names_.insert(volume_name);
  retry_timer_->start(0s);
}

void ExportOpener::start_opening(Opening& opening) {
  // A closed connection must not attach the volume, which would end other clients' sessions.
  if (!opening.request.is_waiting()) return finish_opening(opening, nullptr);
  if (const Result<>& result = sessions_.get_load_result(); !result) {
    return finish_opening(opening, tl::unexpected(result.error()));
  }
  if (sessions_.is_loading() || !close_dead_connections(opening)) {
    postponed_names_.insert(opening.record.volume_name);
    if (!retry_timer_->is_started()) retry_timer_->start(kProbeCheckInterval);
    return;
  }
  if (is_snapshot_path(opening.record.volume_name)) return open_snapshot(opening);
  opening.volume = exports_.find_volume(opening.record.volume_name);
  if (const auto session = find_session(opening)) return continue_session(opening, session);
  if (opening.volume != nullptr) return join_attachment(opening);
  attach_volume(opening, nullptr);
}

bool ExportOpener::close_dead_connections(const Opening& opening) {
  const Duration waited = runtime_.get_time() - opening.start_time;
  const MultiConnectionPolicy policy = options_.multi_connection_policy;
  bool is_decided = true;
  for (const auto& session : sessions_.list_sessions(opening.record.volume_name)) {
    const bool is_own = is_same_client(session->record, opening.record);
    const bool needs_probe =
        !session->record.is_process && (is_own ? policy == MultiConnectionPolicy::kLocal
                                               : session->record.role == SessionRole::kWriter);
    // This may be a reconnect. An unread write of the abandoned connection must not execute after
    // the client has resent it here and then written newer data.
    for (NbdSocket* socket : std::vector(session->sockets)) {
      if (socket->has_peer_closed()) {
        // Another client's unread bytes may hold its disconnect command.
        if (is_own || waited >= kProbeTimeout) socket->close();
        is_decided &= !socket->is_open();
      } else if (is_own && policy == MultiConnectionPolicy::kNever) {
        socket->close_with_error("a newer connection opened the export; see multi_connection");
      } else if (needs_probe && socket->probe_peer() > waited) {
        if (waited >= kProbeTimeout) socket->close_with_error("the client's host does not answer");
        is_decided &= !socket->is_open();
      }
    }
  }
  return is_decided;
}

std::shared_ptr<Session> ExportOpener::find_session(const Opening& opening) const {
  if (is_bug_seeded("reconnect_starts_afresh")) return nullptr;
  std::shared_ptr<Session> found;
  for (const auto& session : sessions_.list_sessions(opening.record.volume_name)) {
    if (!is_same_client(session->record, opening.record)) continue;
    const ResumeToken& token = session->record.token;
    const bool is_deleted =
        token.volume < opening.min_volume ||
        (opening.volume != nullptr && opening.volume->get_info().id != token.volume);
    if (is_deleted && !may_be_reconnecting(*session)) continue;
    // The connection may belong to any of several sessions, so the oldest decides.
    const auto get_age_key = [](const ResumeToken& key) {
      return std::pair(key.volume, key.owner);
    };
    if (found == nullptr || get_age_key(token) < get_age_key(found->record.token)) found = session;
  }
  return found;
}

bool ExportOpener::may_be_reconnecting(const Session& session) const {
  return session.is_broken || !session.record.is_process ||
         options_.multi_connection_policy == MultiConnectionPolicy::kNever;
}

void ExportOpener::continue_session(Opening& opening, const std::shared_ptr<Session>& session) {
  const std::string& volume_name = opening.record.volume_name;
  const ResumeToken token = session->record.token;
  if (opening.volume == nullptr && session->record.role != SessionRole::kRevoked) {
    return attach_volume(opening, session);
  }
  if (session->record.role == SessionRole::kRevoked ||
      opening.volume->get_info().get_token() != token) {
    return refuse_resume(opening, "another client has opened the export since");
  }
  if (!session->sockets.empty() && !is_multi_connection_enabled(options_, opening.peer) &&
      !is_shared(volume_name)) {
    return finish_opening(
        opening, make_error(ErrorCode::kAttachedElsewhere,
                            "export '{}' is already open from {}; see gateway.shared_exports",
                            volume_name, opening.peer.description));
  }
  finish_opening(opening, session);
}

void ExportOpener::open_snapshot(Opening& opening) {
  exports_.open_snapshot(opening.record.volume_name,
                         [this, &opening](Result<std::shared_ptr<AttachedVolume>> snapshot) {
                           if (!snapshot)
                             return finish_opening(opening, tl::unexpected(snapshot.error()));
                           opening.volume = std::move(*snapshot);
                           const std::shared_ptr<Session> session = find_session(opening);
                           if (session == nullptr)
                             return add_session(opening, SessionRole::kReader);
                           if (session->record.token == opening.volume->get_info().get_token())
                             return finish_opening(opening, session);
                           refuse_resume(opening,
                                         "the snapshot has been deleted, and its name used again");
                         });
}

void ExportOpener::join_attachment(Opening& opening) {
  opening.volume->claim_handover([this, &opening](const Result<>& permit) {
    const VolumeInfo info = opening.volume->get_info();
    if (info.is_closed) return start_opening(opening);
    if (!permit && permit.error().code != ErrorCode::kAttachedElsewhere) {
      return finish_opening(opening, tl::unexpected(permit.error()));
    }
    if (is_shared(opening.record.volume_name)) return add_session(opening, SessionRole::kWriter);
    if (permit) return add_session(opening, SessionRole::kStandby);
    const auto is_connected_writer = [&](const std::shared_ptr<Session>& session) {
      return session->record.token == info.get_token() && !session->sockets.empty() &&
             session->record.role != SessionRole::kReader;
    };
    const bool is_in_use = std::ranges::any_of(sessions_.list_sessions(opening.record.volume_name),
                                               is_connected_writer);
    add_session(opening, is_in_use ? SessionRole::kReader : SessionRole::kWriter);
  });
}

void ExportOpener::attach_volume(Opening& opening, const std::shared_ptr<Session>& session) {
  const auto handle_result = [this, &opening,
                              session](Result<std::shared_ptr<AttachedVolume>> volume) {
    if (!volume) return handle_attach_error(opening, session.get(), volume.error());
    opening.volume = std::move(*volume);
    opening.volume->set_reconnect_handler(
        [this, name = opening.record.volume_name] { close_connections(name); });
    if (session != nullptr) return start_opening(opening);
    add_session(opening, SessionRole::kWriter);
  };
  exports_.attach_volume(opening.record.volume_name,
                         session == nullptr ? std::nullopt : std::optional(session->record.token),
                         handle_result);
}

void ExportOpener::handle_attach_error(Opening& opening, const Session* session,
                                       const Error& error) {
  if (session == nullptr ||
      (error.code != ErrorCode::kFenced && error.code != ErrorCode::kNotFound)) {
    return finish_opening(opening, tl::unexpected(error));
  }
  if (error.code == ErrorCode::kFenced || may_be_reconnecting(*session)) {
    return refuse_resume(opening, error.message);
  }
  opening.min_volume = VolumeId{to_integer(session->record.token.volume) + 1};
  start_opening(opening);
}

void ExportOpener::add_session(Opening& opening, SessionRole role) {
  if (!opening.request.is_waiting()) return finish_opening(opening, nullptr);
  opening.record.token = opening.volume->get_info().get_token();
  opening.record.role = role;
  const std::string& volume_name = opening.record.volume_name;
  if (role == SessionRole::kReader) {
    log_event(LogLevel::kInfo, "export_read_only", "volume={} client={:?}", volume_name,
              opening.peer.description);
  }
  if (role != SessionRole::kWriter || is_shared(volume_name) ||
      !sessions_.has_writer(volume_name, opening.record.token)) {
    return store_session(opening);
  }
  // In this order, a crash cannot leave the records of two writers.
  sessions_.revoke_writers(volume_name, opening.record.token);
  sessions_.call_when_durable([this, &opening](const Result<>& result) {
    if (!result) return finish_opening(opening, tl::unexpected(result.error()));
    store_session(opening);
  });
}

void ExportOpener::store_session(Opening& opening) {
  const auto session = sessions_.add_session(*opening.request.file, opening.record);
  sessions_.call_when_durable([this, &opening, session](const Result<>& result) {
    if (!result || !opening.request.is_waiting()) sessions_.remove_session(*session);
    if (!result) return finish_opening(opening, tl::unexpected(result.error()));
    finish_opening(opening, session);
  });
}

void ExportOpener::refuse_resume(Opening& opening, std::string_view cause) {
  finish_opening(
      opening,
      make_error(ErrorCode::kFenced,
                 "the broken connection of {0} to export '{1}' cannot resume: {2}; a new "
                 "client there can open '{1}{3}TAG' with an unused TAG",
                 opening.peer.description, opening.record.volume_name, cause, kTagSeparator));
}

void ExportOpener::finish_opening(Opening& opening, Result<std::shared_ptr<Session>> session) {
  const std::string volume_name = opening.record.volume_name;
  if (!session)
    log_event(LogLevel::kWarning, "export_refused", "reason={:?}", session.error().message);
  // The callback may add a request, which waits behind this one.
  if (opening.request.is_waiting()) {
    opening.request.callback(session.map([&](const std::shared_ptr<Session>& opened) {
      return std::make_shared<ExportHandle>(sessions_, opened, opening.volume,
                                            *opening.request.socket);
    }));
  }
  queues_.at(volume_name).pop_front();
  start_next_opening(volume_name);
}

void ExportOpener::close_connections(const std::string& volume_name) const {
  for (const auto& session : sessions_.list_sessions(volume_name)) {
    for (NbdSocket* socket : std::vector(session->sockets)) {
      socket->close_with_error(
          fmt::format("volume '{}' asks its clients to reconnect", volume_name));
    }
  }
}

bool ExportOpener::is_shared(const std::string& volume_name) const {
  if (is_bug_seeded("second_process_writes")) return true;
  return std::ranges::any_of(options_.shared_exports, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), volume_name.c_str(), 0) == 0;
  });
}

}  // namespace buddy
