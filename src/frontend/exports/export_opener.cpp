#include "frontend/exports/export_opener.h"

#include <algorithm>
#include <ranges>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "frontend/exports/client_matcher.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

using Match = ClientMatcher::Match;

constexpr size_t kMaxTagBytes = 64;

bool is_valid_tag(const std::string& tag) {
  const auto is_printable = [](char letter) { return letter > ' ' && letter <= '~'; };
  return !tag.empty() && tag.size() <= kMaxTagBytes && std::ranges::all_of(tag, is_printable);
}

// A tag's second connection may be a reconnect, which a delayed write of the first must not follow.
// A snapshot has no writes.
bool is_limited_to_one_connection(const GatewayOptions& options, const SessionRecord& client) {
  return !client.tag.empty() && !is_snapshot_path(client.volume_name) &&
         options.multi_connection_policy != MultiConnectionPolicy::kAlways;
}

bool has_broken_last_writer(const SessionList& sessions, const VolumeInfo& info) {
  return std::ranges::any_of(sessions, [&](const auto& session) {
    return session->is_broken && session->is_last_writer(info);
  });
}

// Whether the client may be the last writer, which has used another gateway. Under a permit it may
// be a migration's destination instead, and a process may have chosen this gateway to read.
bool may_be_moved_writer(ClientKey key, const ClaimGrant& grant, const VolumeInfo& info) {
  return get_client_kind(key) != ClientKind::kProcess && !grant.claim.is_under_permit() &&
         std::ranges::any_of(grant.records, [&](const ClientRecord& record) {
           return record.claim.owner == info.owner;
         });
}

bool is_last_writer(ClientKey key, const ClaimGrant& grant, const VolumeInfo& info) {
  return get_client_kind(key) != ClientKind::kAnonymous &&
         std::ranges::any_of(grant.records, [&](const ClientRecord& record) {
           return record.key == key && record.claim.owner == info.owner;
         });
}

// Whether `session` is that of a tag which has not written here, and whose process has ended.
bool is_unused_tag_session(const GatewayOptions& options, const Session& session) {
  const SessionRecord& record = session.record;
  return !record.tag.empty() && record.make_client_record().has_written == 0 &&
         session.is_durable && session.sockets.empty() && has_process_ended(options, record);
}

// Whether `client` would take over its tag's `session` from another peer.
bool is_new_tag_user(const GatewayOptions& options, const SessionRecord& client,
                     const Session& session) {
  return !client.tag.empty() && session.record.role != SessionRole::kReader &&
         session.sockets.empty() && !is_shared_export(options, client.volume_name) &&
         !have_same_peer(session.record, client) &&
         !(is_anonymous(options, session.record) && is_anonymous(options, client));
}

}  // namespace

std::string get_volume_name(const std::string& export_name) {
  return export_name.substr(0, export_name.find('+'));
}

ExportOpener::ExportOpener(Runtime& runtime, const ExportContext& context, ExportTable& exports)
    : runtime_(runtime), context_(context), exports_(exports), retries_(runtime) {}

void ExportOpener::open_export(Request request) {
  SessionRecord record{.volume_name = get_volume_name(request.export_name)};
  if (record.volume_name.size() > kMaxSessionNameBytes) {
    return request.callback(make_error(ErrorCode::kNotFound, "no volume has a name of {} bytes",
                                       record.volume_name.size()));
  }
  if (record.volume_name != request.export_name) {
    record.tag = request.export_name.substr(record.volume_name.size() + 1);
    if (!is_valid_tag(record.tag)) {
      return request.callback(
          make_error(ErrorCode::kInvalidArgument,
                     "invalid tag {:?}: expected 1 to {} printable ASCII characters without spaces",
                     record.tag, kMaxTagBytes));
    }
    // Its client would get the volume's current data instead of a snapshot's.
    if (is_snapshot_path(record.tag) && !is_snapshot_path(record.volume_name)) {
      return request.callback(make_error(
          ErrorCode::kInvalidArgument,
          "invalid tag {:?}: expected no '@'; a snapshot's export is VOLUME@NAME+TAG", record.tag));
    }
  }
  record.set_peer(request.socket->get_peer());
  // A parent that opens exports itself, as fio does before it forks its jobs, is no proxy.
  if (record.is_process) context_.sessions.add_client_process(record.peer_id);
  if (context_.sessions.is_client_process(record.parent_id)) record.parent_id.clear();
  record.key = make_client_key(context_.options, record);
  advance_opening(openings_.insert(openings_.end(),
                                   {std::move(request), std::move(record), runtime_.get_time()}));
}

template <typename Value, typename Store>
Client::Callback<Value> ExportOpener::make_step_callback(Opening opening, Store store) {
  return [this, opening, store](Result<Value> result) {
    if (result) {
      store(std::move(*result));
      return advance_opening(opening);
    }
    const ClientMatcher matcher(context_.options, opening->record);
    const SessionList candidates =
        matcher.list_candidates(context_.sessions.list_sessions(opening->record.volume_name));
    const bool is_deleted = result.error().code == ErrorCode::kNotFound && !candidates.empty();
    finish_opening(opening, is_deleted
                                ? matcher.refuse_resume(*candidates.front(), result.error().message)
                                : tl::unexpected(result.error()));
  };
}

void ExportOpener::advance_opening(Opening opening) {
  if (!opening->request.is_waiting()) return finish_opening(opening, nullptr);
  if (const Result<>& result = context_.sessions.get_load_result(); !result) {
    return finish_opening(opening, tl::unexpected(result.error()));
  }
  if (context_.sessions.is_loading() || !close_older_connections(*opening)) {
    return retries_.push([this, opening] { advance_opening(opening); });
  }
  const std::string& name = opening->record.volume_name;
  const ClientMatcher matcher(context_.options, opening->record);
  const SessionList sessions = context_.sessions.list_sessions(name);

  // This gateway may have missed a deletion, so only a volume's own clients skip the controller.
  if (!opening->is_name_resolved) {
    const auto own = std::ranges::find_if(sessions, [&](const auto& session) {
      return (matcher.match_session(*session) == Match::kCertain ||
              is_bug_seeded("name_is_resolved_from_cache")) &&
             exports_.find_export(session->record.volume) != nullptr && !is_snapshot_path(name);
    });
    if (own == sessions.end()) {
      return exports_.open_export(
          name, make_step_callback<std::shared_ptr<Export>>(opening, [opening](auto target) {
            opening->target = std::move(target);
            opening->is_name_resolved = true;
            opening->is_owner_current = opening->target->volume == nullptr;
            opening->grant.reset();
          }));
    }
    auto target = exports_.find_export((*own)->record.volume);
    if (std::exchange(opening->target, target) != target) opening->is_owner_current = false;
  }

  OpenVolume* const volume = opening->target->volume;
  const VolumeInfo info = opening->target->data->get_info();
  SessionList candidates = matcher.list_candidates(sessions);
  if (!candidates.empty() && !opening->is_owner_current) {
    const bool has_no_writer = std::ranges::any_of(sessions, &Session::is_idle_holder) &&
                               !has_writable_connection(sessions, info);
    return volume->inspect_attachment(
        /*is_idle=*/false, has_no_writer,
        make_step_callback<AttachmentStatus>(opening, [opening](const AttachmentStatus& status) {
          opening->is_owner_current = true;
          opening->may_have_moved_owner = status.may_have_moved_owner;
        }));
  }
  if (volume != nullptr && candidates.size() == 1 &&
      depends_on_other_gateways(*opening, *candidates.front())) {
    if (!opening->grant) return request_claim(opening, candidates);
    if (const Result<> result = reconcile_tag_session(*opening, candidates); !result) {
      return finish_opening(opening, tl::unexpected(result.error()));
    }
  }
  for (const auto& candidate : candidates) {
    if (const Result<> result = matcher.check_candidate(*candidate, info); !result) {
      return finish_opening(opening, tl::unexpected(result.error()));
    }
  }
  if (!candidates.empty() && matcher.match_session(*candidates.front()) == Match::kCertain) {
    return continue_session(opening, candidates.front());
  }
  if (volume == nullptr) return start_session(opening, candidates);
  // Another client of a shared export may have started a session during the request.
  if (!opening->grant || opening->shared_claim.owner != find_shared_claim(*opening).owner) {
    return request_claim(opening, candidates);
  }
  start_session(opening, candidates);
}

bool ExportOpener::depends_on_other_gateways(const OpeningState& opening,
                                             const Session& session) const {
  const GatewayOptions& options = context_.options;
  const SessionRecord& client = opening.record;
  const VolumeInfo info = opening.target->data->get_info();
  if (client.tag.empty() || !is_same_export(session.record, info)) return false;
  if (is_unused_tag_session(options, session)) return true;
  if (!session.is_durable || !session.sockets.empty() || !session.may_write(info)) return false;
  if (is_new_tag_user(options, client, session)) return true;
  // An unknown peer is usually the same guest, whose reconnect must not wait for a claim without
  // cause. A standby reconnects beside its source.
  return is_anonymous(options, client) && opening.may_have_moved_owner &&
         (session.is_last_writer(info) || !session.record.claim.is_under_permit());
}

Result<> ExportOpener::reconcile_tag_session(OpeningState& opening, SessionList& candidates) const {
  Session& session = *candidates.front();
  ClaimGrant& grant = opening.grant.value();
  const VolumeInfo info = opening.target->data->get_info();
  const bool has_written_elsewhere = is_last_writer(opening.record.key, grant, info);
  const auto is_current = [&](const ClientRecord& record) { return record.is_current(info.owner); };
  if (!has_written_elsewhere && std::ranges::none_of(grant.records, is_current)) return {};
  // The session's old claim would fail a migration's first write.
  if (has_process_ended(context_.options, session.record) &&
      (has_written_elsewhere || grant.claim.is_under_permit())) {
    if (session.is_last_writer(info)) grant.records.push_back(session.record.make_client_record());
    if (!opening.request.is_query) context_.sessions.remove_session(session);
    candidates.clear();
    return {};
  }
  if (!has_written_elsewhere && !session.is_last_writer(info)) return {};
  return ClientMatcher(context_.options, opening.record).check_last_writer_claim(grant.claim);
}

void ExportOpener::request_claim(Opening opening, const SessionList& candidates) {
  // A tag's candidate is its own session, whose former peer is not this client.
  const bool has_own_session = !opening->record.tag.empty() && !candidates.empty();
  const uint64_t owner = has_own_session ? candidates.front()->record.claim.owner : 0;
  const auto get_options = [this, opening, owner] {
    return context_.arbiter.get_claim_options(opening->record.volume_name, *opening->target,
                                              runtime_.get_time() - opening->start_time, owner);
  };
  ClaimOptions options = get_options();
  options.may_be_last_writer =
      !has_own_session && has_broken_last_writer(candidates, opening->target->data->get_info());
  opening->grant.reset();
  opening->shared_claim = find_shared_claim(*opening);
  options.request = {.shared_claim = opening->shared_claim, .key = opening->record.key};
  opening->target->volume->request_claim(
      options, make_step_callback<ClaimGrant>(opening, [=, this](ClaimGrant grant) {
        // A writer has resumed while the claim waited, so the next step repeats the request.
        if (!options.has_other_writer && get_options().has_other_writer) return;
        std::erase_if(grant.records, [&](const ClientRecord& record) {
          return context_.sessions.has_session(opening->record.volume_name, record) ||
                 !ClientMatcher(context_.options, opening->record).may_own_record(record) ||
                 is_bug_seeded("other_gateways_sessions_are_ignored");
        });
        opening->grant = std::move(grant);
        opening->is_owner_current = true;
      }));
}

bool ExportOpener::close_older_connections(const OpeningState& opening) const {
  const ClientMatcher matcher(context_.options, opening.record);
  bool is_decided = true;
  for (const auto& session : context_.sessions.list_sessions(opening.record.volume_name)) {
    const Match match = matcher.match_session(*session);
    // This may be a reconnect. An unread write of the abandoned connection must not execute after
    // the client has resent it here and then written newer data.
    for (NbdSocket* socket : std::vector(session->sockets)) {
      if (match != Match::kCertain || opening.request.is_query) break;
      if (socket->has_peer_closed() || socket->has_local_peer_closed()) {
        socket->close();
      } else if (is_replaceable(opening.record, socket->get_peer()) &&
                 !is_bug_seeded("tag_keeps_its_older_connection")) {
        socket->close_with_error("a newer connection has the same tag; see multi_connection");
      }
    }
    // An open takes nothing from another client, whose silent connection may recover.
    if (match != Match::kNone || session->record.role == SessionRole::kWriter ||
        session->record.continues_last_writer) {
      const Duration waited = runtime_.get_time() - opening.start_time;
      is_decided &= close_dead_connections(*session, waited,
                                           /*may_close_silent=*/match == Match::kCertain);
      session->may_be_superseded |= match == Match::kPossible && !session->sockets.empty() &&
                                    !has_live_connection(*session, waited);
    }
  }
  return is_decided;
}

bool ExportOpener::is_replaceable(const SessionRecord& client, const PeerIdentity& peer) const {
  const MultiConnectionPolicy policy = context_.options.multi_connection_policy;
  return is_limited_to_one_connection(context_.options, client) &&
         (policy == MultiConnectionPolicy::kNever ||
          (policy != MultiConnectionPolicy::kDirect && !peer.parent_id.empty()) ||
          (peer.is_process && peer.id == client.peer_id));
}

void ExportOpener::continue_session(Opening opening, const std::shared_ptr<Session>& session) {
  const SessionRecord& client = opening->record;
  const auto is_in_use = [&](const NbdSocket* socket) {
    return !is_replaceable(client, socket->get_peer());
  };
  if (is_limited_to_one_connection(context_.options, client) &&
      std::ranges::any_of(session->sockets, is_in_use)) {
    return finish_opening(opening,
                          make_error(ErrorCode::kAttachedElsewhere,
                                     "export '{}' is already open with the tag {:?}; give each "
                                     "connection its own tag",
                                     client.volume_name, client.tag));
  }
  // Another connection of this client is still recording the session.
  if (!session->is_durable) return retries_.push([this, opening] { advance_opening(opening); });
  if (opening->request.is_query || !replace_tag_user(*opening, *session)) {
    return finish_opening(opening, session);
  }
  // Another process with the tag waits meanwhile.
  session->is_durable = false;
  context_.sessions.call_when_durable([this, opening, session](const Result<>& result) {
    session->is_durable = true;
    if (!result) return finish_opening(opening, tl::unexpected(result.error()));
    advance_opening(opening);
  });
}

bool ExportOpener::replace_tag_user(const OpeningState& opening, Session& session) const {
  const GatewayOptions& options = context_.options;
  const SessionRecord& client = opening.record;
  if (!is_new_tag_user(options, client, session)) return false;
  for (const auto& other : context_.sessions.list_sessions(client.volume_name)) {
    if (other->record.is_former_tag_user() && have_same_peer(other->record, client)) {
      context_.sessions.remove_session(*other);
    }
  }
  SessionRecord former = session.record;
  former.key = make_client_key(ClientKind::kProcess, former.tag + ' ' + former.peer_id);
  former.recorded_state = ClientState::kAbsent;
  if (!is_anonymous(options, former) && !has_client_ended(options, former)) {
    const auto added = context_.sessions.add_session(*session.file, std::move(former));
    added->is_durable = added->is_broken = true;
    added->awaits_first_reconnect = session.awaits_first_reconnect;
    added->is_idle_holder = session.is_idle_holder;
    added->retained_export = session.retained_export;
    session.is_admitted_writer = false;
  }
  session.record.set_peer(opening.request.socket->get_peer());
  session.store_record();
  return true;
}

void ExportOpener::remove_redundant_sessions(SessionList candidates) const {
  std::erase_if(candidates, [](const auto& candidate) {
    return !candidate->is_broken || !candidate->sockets.empty() ||
           get_client_kind(candidate->record.key) != ClientKind::kAnonymous;
  });
  // No client ends these sessions. The first restricts later clients as much as all of them, and
  // the latest may be that of the most processes.
  const auto latest = std::ranges::max_element(candidates, {}, [](const auto& candidate) {
    return candidate->record.origin.observation_ticks;
  });
  for (const auto& candidate : candidates | std::views::drop(1)) {
    if (candidate != *latest) context_.sessions.remove_session(*candidate);
  }
}

void ExportOpener::start_session(Opening opening, SessionList candidates) {
  SessionRecord& record = opening->record;
  const VolumeInfo info = opening->target->data->get_info();
  record.volume = info.id;
  const Result<WriteClaim> chosen_claim = choose_claim(*opening);
  if (!chosen_claim) return finish_opening(opening, tl::unexpected(chosen_claim.error()));
  record.claim = *chosen_claim;
  const bool may_be_last_writer =
      has_broken_last_writer(candidates, info) ||
      (opening->grant && may_be_moved_writer(record.key, *opening->grant, info));
  // No other client has written since the last writer opened the export.
  std::erase_if(candidates, [&](const auto& candidate) { return candidate->is_last_writer(info); });
  for (const auto& candidate : candidates) {
    if (candidate->record.role != SessionRole::kClaimant) continue;
    WriteClaim claim = candidate->record.claim;
    claim.owner = record.claim.owner;
    // The standby's claim would let any anonymous client fence the connected holder, and QEMU
    // repeats a read-only reconnect without end.
    if (candidate->is_broken && claim.is_under_permit() && !record.claim.is_granted()) {
      const ClientMatcher matcher(context_.options, record);
      return finish_opening(
          opening,
          matcher.refuse_resume(*candidate, "it has no tag, and its handover permit has ended"));
    }
    if (claim.is_older(record.claim)) record.claim = claim;
  }
  // A client that continues another gateway's session keeps its flags, as in finish_opening.
  const bool is_continued = opening->grant && !opening->grant->records.empty() &&
                            get_client_kind(record.key) != ClientKind::kAnonymous;
  const bool is_writable =
      record.claim.is_granted() && (is_continued || record.claim.is_current(info.owner));
  record.role = is_writable ? SessionRole::kClaimant : SessionRole::kReader;
  record.may_have_written = is_writable && may_be_last_writer;
  record.continues_last_writer =
      is_writable && opening->grant && is_last_writer(record.key, *opening->grant, info);
  if (opening->request.is_query) {
    return finish_opening(opening, std::make_shared<Session>(Session{record}));
  }
  if (!is_writable && opening->grant && opening->grant->claim.is_granted() &&
      !(candidates.empty() && opening->grant->records.empty())) {
    log_event(LogLevel::kWarning, "export_needs_tag",
              "volume={} reason=\"the export is read-only, because this client cannot be told from "
              "one that opened it before the last write; disconnect that one, or open VOLUME+TAG\"",
              record.volume_name);
  }
  if (is_anonymous(context_.options, record)) remove_redundant_sessions(std::move(candidates));
  store_session(opening);
}

Result<WriteClaim> ExportOpener::choose_claim(const OpeningState& opening) const {
  const VolumeInfo info = opening.target->data->get_info();
  if (!opening.grant) return WriteClaim{info.owner};
  const ClaimGrant& grant = *opening.grant;
  const auto is_current = [&](const ClientRecord& record) { return record.is_current(info.owner); };
  if (grant.is_shared_claim_valid && std::ranges::all_of(grant.records, is_current)) {
    return opening.shared_claim;
  }
  return ClientMatcher(context_.options, opening.record).restrict_claim(grant, info);
}

WriteClaim ExportOpener::find_shared_claim(const OpeningState& opening) const {
  WriteClaim newest;
  if (!is_shared_export(context_.options, opening.record.volume_name)) return newest;
  const VolumeInfo info = opening.target->data->get_info();
  for (const auto& session : context_.sessions.list_sessions(opening.record.volume_name)) {
    if (session->record.volume != info.id || !session->may_write(info)) continue;
    const WriteClaim& claim = session->record.claim;
    if (claim.owner == info.owner) return claim;
    if (newest.is_older(claim)) newest = claim;
  }
  return newest;
}

void ExportOpener::store_session(Opening opening) {
  const auto session = context_.sessions.add_session(*opening->request.file, opening->record);
  const auto finish = [this, opening, session](const Result<>& result) {
    if (!result || !opening->request.is_waiting()) context_.sessions.remove_session(*session);
    retries_.retry_now();
    if (!result) return finish_opening(opening, tl::unexpected(result.error()));
    session->is_durable = true;
    finish_opening(opening, session);
  };
  context_.sessions.call_when_durable([=, this](const Result<>& result) {
    if (!result || !opening->request.is_waiting()) return finish(result);
    context_.sessions.get_recorder().record_session(session, finish);
  });
}

void ExportOpener::finish_opening(Opening opening,
                                  const Result<std::shared_ptr<Session>>& session) {
  const OpeningState state = std::move(*opening);
  openings_.erase(opening);
  const Request& request = state.request;
  if (!request.is_waiting()) return;
  const std::string& client = request.socket->get_peer().description;
  if (!session) {
    log_event(LogLevel::kWarning, "export_refused", "client={:?} reason={:?}", client,
              session.error().message);
    return request.callback(tl::unexpected(session.error()));
  }
  const VolumeInfo info = state.target->data->get_info();
  OpenedExport opened{
      .size_bytes = info.size_bytes,
      // A void claim does not change this flag, because QEMU aborts after a read-only reconnect.
      .is_read_only = (*session)->record.role == SessionRole::kReader,
      .allows_multiple_connections = is_multi_connection_enabled(context_.options, state.record)};
  if (!request.is_query) {
    if (opened.is_read_only) {
      log_event(LogLevel::kInfo, "export_read_only", "volume={} client={:?}",
                state.record.volume_name, client);
    }
    opened.handle =
        std::make_shared<ExportHandle>(context_, *session, state.target, *request.socket);
  }
  request.callback(std::move(opened));
}

}  // namespace buddy
