#include "frontend/exports/client_matcher.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/seeded_bug.h"
#include "rpc/lineage.h"
#include "runtime/process_identity.h"

namespace buddy {
namespace {

// A host that answers no probe for this long has lost its connection, as a silent gateway loses its
// volumes.
constexpr Duration kProbeTimeout = 3s;
constexpr std::string_view kFencedCause = "another client has written since";

// It is in another pid namespace, so it may be a client or one of a proxy's children.
bool is_hidden_process(const SessionRecord& record) {
  return record.is_process && record.peer_id.starts_with(kHiddenProcessPrefix);
}

bool is_silent(NbdSocket& socket, Duration waited) {
  return !socket.get_peer().is_process && socket.probe_peer() > waited;
}

// The probes of an earlier wait count, so that an open and its first write share one timeout.
bool is_silence_confirmed(NbdSocket& socket, Duration waited) {
  return (waited >= kProbeTimeout || socket.has_probe_timed_out()) &&
         is_silent(socket, std::max(waited, kProbeTimeout));
}

}  // namespace

bool is_anonymous(const GatewayOptions& options, const SessionRecord& record) {
  if (options.multi_connection_policy == MultiConnectionPolicy::kDirect) return !record.is_process;
  return !record.is_process || options.multi_connection_policy == MultiConnectionPolicy::kNever ||
         ((!record.parent_id.empty() || is_hidden_process(record)) &&
          !is_bug_seeded("proxy_child_is_a_new_client"));
}

ClientKey make_client_key(const GatewayOptions& options, const SessionRecord& record) {
  if (!record.tag.empty()) return make_client_key(ClientKind::kTag, record.tag);
  return is_anonymous(options, record) ? make_client_key(ClientKind::kAnonymous)
                                       : make_client_key(ClientKind::kProcess, record.peer_id);
}

bool have_same_peer(const SessionRecord& left, const SessionRecord& right) {
  return left.peer_id == right.peer_id || is_same_process(left.origin, right.origin);
}

ProcessState get_peer_state(const GatewayOptions& options, const SessionRecord& record) {
  return record.origin.boot_hash == 0 ? options.get_process_state_by_id(record.peer_id)
                                      : options.get_process_state(record.origin);
}

bool has_process_ended(const GatewayOptions& options, const SessionRecord& record) {
  return !is_anonymous(options, record) && get_peer_state(options, record) == ProcessState::kEnded;
}

bool has_client_ended(const GatewayOptions& options, const SessionRecord& record) {
  // A tag outlives the process that presented it.
  return (record.tag.empty() || record.is_former_tag_user()) && has_process_ended(options, record);
}

bool is_client_running(const GatewayOptions& options, const SessionRecord& record) {
  return !is_anonymous(options, record) &&
         get_peer_state(options, record) == ProcessState::kRunning;
}

bool is_multi_connection_enabled(const GatewayOptions& options, const SessionRecord& client) {
  return options.multi_connection_policy == MultiConnectionPolicy::kAlways
             ? !client.tag.empty() || client.parent_id.empty()
             : client.tag.empty() && !is_anonymous(options, client);
}

bool is_shared_export(const GatewayOptions& options, const std::string& volume_name) {
  if (is_bug_seeded("second_process_writes")) return true;
  return std::ranges::any_of(options.shared_exports, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), volume_name.c_str(), 0) == 0;
  });
}

bool is_same_export(const SessionRecord& record, const VolumeInfo& info) {
  if (record.volume != info.id) return false;
  if (is_snapshot_path(record.volume_name)) return record.claim.owner == info.owner;
  return are_owners_of_one_volume(record.claim.owner, info.owner);
}

bool close_dead_connections(const Session& session, Duration waited, bool may_close_silent) {
  bool is_decided = true;
  for (NbdSocket* socket : std::vector(session.sockets)) {
    // The unread bytes of a closed connection may hold its disconnect command.
    const bool has_closed = socket->has_peer_closed();
    const bool is_gone = socket->is_peer_gone();
    if (has_closed ? waited >= kProbeTimeout : is_silence_confirmed(*socket, waited)) {
      if (!has_closed) socket->record_probe_timeout();
      if (is_gone || may_close_silent) socket->close_with_error("the client does not answer");
    } else if (waited < kProbeTimeout) {
      // An abandoned connection answers again shortly before its close arrives.
      const bool awaits_close = may_close_silent && session.may_be_superseded;
      is_decided &= !has_closed && !awaits_close && !is_silent(*socket, waited);
    }
  }
  return is_decided;
}

bool has_live_connection(const Session& session, Duration waited) {
  return std::ranges::any_of(session.sockets, [waited](NbdSocket* socket) {
    return !is_silence_confirmed(*socket, waited);
  });
}

ClientMatcher::Match ClientMatcher::match_session(const Session& session) const {
  const SessionRecord& record = session.record;
  if (record.tag != client_.tag || is_bug_seeded("reconnect_starts_afresh")) return Match::kNone;
  if (record.is_former_tag_user()) {
    const bool is_revoked = record.role == SessionRole::kRevoked;
    return is_revoked && have_same_peer(record, client_) ? Match::kCertain : Match::kNone;
  }
  if (!record.tag.empty()) return Match::kCertain;
  // A version 1 file has only the user of a process in another pid namespace.
  const bool is_member = client_.peer_id.starts_with(record.peer_id + '/');
  const bool are_anonymous =
      is_anonymous(options_, record) && (is_anonymous(options_, client_) || is_member);
  const MultiConnectionPolicy policy = options_.multi_connection_policy;
  if (have_same_peer(record, client_) &&
      (!are_anonymous || policy == MultiConnectionPolicy::kAlways ||
       (is_hidden_process(record) && is_hidden_process(client_) &&
        policy != MultiConnectionPolicy::kNever))) {
    return Match::kCertain;
  }
  if (!are_anonymous) {
    return session.is_broken && may_have_origin(record.make_client_record().origin)
               ? Match::kPossible
               : Match::kNone;
  }
  const bool is_one_client =
      is_shared_export(options_, record.volume_name) || is_bug_seeded("possible_match_is_certain");
  return is_one_client ? Match::kCertain : Match::kPossible;
}

bool ClientMatcher::may_own_record(const ClientRecord& record) const {
  return record.key == client_.key || may_have_origin(record.origin);
}

bool ClientMatcher::may_have_origin(const PeerOrigin& origin) const {
  return may_be_same_process(origin, client_.make_client_record().origin) &&
         options_.get_process_state(origin) != ProcessState::kEnded;
}

SessionList ClientMatcher::list_candidates(const SessionList& sessions) const {
  Match best_match = Match::kPossible;
  for (const auto& session : sessions) best_match = std::max(best_match, match_session(*session));
  SessionList candidates = sessions;
  std::erase_if(candidates,
                [&](const auto& session) { return match_session(*session) != best_match; });
  // The oldest claim is void whenever a later one is. A reader does not write after a reconnect.
  std::ranges::stable_sort(candidates, {}, [](const auto& session) {
    const SessionRecord& record = session->record;
    return std::tuple(record.role == SessionRole::kReader, record.claim.owner_limit,
                      record.claim.sequence);
  });
  return candidates;
}

Result<> ClientMatcher::check_candidate(const Session& session, const VolumeInfo& info) const {
  const SessionRecord& record = session.record;
  if (!is_same_export(record, info)) {
    return refuse_resume(session, "the export has been deleted, and its name used again");
  }
  if (session.is_fenced(info)) return refuse_resume(session, kFencedCause);
  // A read-only export would be safe too, but cannot state the reason.
  if (match_session(session) == Match::kPossible && session.is_broken &&
      record.role != SessionRole::kReader && !record.claim.is_current(info.owner)) {
    return refuse_resume(session, "it has no tag, and the volume has been written since it opened");
  }
  return {};
}

tl::unexpected<Error> ClientMatcher::refuse_resume(const Session& session,
                                                   std::string_view cause) const {
  return make_refusal(match_session(session), cause);
}

Result<> ClientMatcher::check_last_writer_claim(const WriteClaim& claim) const {
  if (get_client_kind(client_.key) != ClientKind::kTag || claim.is_granted()) return {};
  // QEMU retries after a refusal, but not safely after a read-only reconnect.
  return make_error(ErrorCode::kAttachedElsewhere,
                    "export '{}' is already open with the tag {:?} through another gateway",
                    client_.volume_name, client_.tag);
}

Result<WriteClaim> ClientMatcher::restrict_claim(const ClaimGrant& grant,
                                                 const VolumeInfo& info) const {
  const ClientKind kind = get_client_kind(client_.key);
  const auto is_last_writer = [&](const ClientRecord& record) {
    return record.claim.owner == info.owner && record.is_current(info.owner);
  };
  const auto is_own = [&](const ClientRecord& record) {
    return kind != ClientKind::kAnonymous && record.key == client_.key;
  };
  if (std::ranges::any_of(grant.records, [&](const ClientRecord& record) {
        return is_own(record) && is_last_writer(record);
      })) {
    RETURN_IF_ERROR(check_last_writer_claim(grant.claim));
    return grant.claim;
  }
  WriteClaim claim = grant.claim;
  for (const ClientRecord& record : grant.records) {
    if (record.state == ClientState::kEvicted) {
      return make_error(
          ErrorCode::kFenced,
          "this client cannot be told from an earlier one, whose broken connection to export '{0}' "
          "cannot resume: "
          "that session was one of a deleted volume with this name, or one of too many without "
          "NBD_CMD_DISC; an unused tag may be refused too, so stop those clients, and run `buddy "
          "volume forget-clients {0}`",
          client_.volume_name);
    }
    const Match match = is_own(record) ? Match::kCertain : Match::kPossible;
    const bool is_current = record.is_current(info.owner);
    if (record.state == ClientState::kRevoked) return make_refusal(match, kFencedCause);
    // A process may also have chosen this gateway to read, so only its writes fail.
    // An anonymous client would get a read-only export, whose reconnect QEMU repeats without end.
    if (!is_current &&
        (kind == ClientKind::kAnonymous || (kind == ClientKind::kTag && record.has_written != 0))) {
      return make_refusal(match, kFencedCause);
    }
    // A migration's destination may have the source's tag, and the source's writes must not void
    // its claim.
    if (is_last_writer(record) || (is_current && grant.claim.is_under_permit())) continue;
    if (record.claim.is_older(claim) || (kind == ClientKind::kTag && !claim.is_granted())) {
      claim = record.claim;
      claim.owner = grant.claim.owner;
    }
  }
  return claim;
}

tl::unexpected<Error> ClientMatcher::make_refusal(Match match, std::string_view cause) const {
  return make_error(ErrorCode::kFenced,
                    "{0} broken connection to export '{1}' cannot resume: {2}; a new client can "
                    "open '{1}+TAG' with an unused TAG",
                    match == Match::kCertain
                        ? "this client's"
                        : "this client cannot be told from an earlier one, whose",
                    client_.volume_name, cause);
}

}  // namespace buddy
