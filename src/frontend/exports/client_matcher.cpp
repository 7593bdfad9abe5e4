#include "frontend/exports/client_matcher.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/seeded_bug.h"
#include "rpc/lineage.h"

namespace buddy {
namespace {

// A host that answers no probe for this long has lost its connection, as a silent gateway loses its
// volumes.
constexpr Duration kProbeTimeout = 3s;

}  // namespace

bool is_multi_connection_enabled(const GatewayOptions& options, const PeerIdentity& peer) {
  return options.multi_connection_policy == MultiConnectionPolicy::kAlways ||
         (peer.is_process && !may_be_proxy(options, peer.parent_id));
}

bool may_be_proxy(const GatewayOptions& options, const std::string& parent_id) {
  return options.multi_connection_policy == MultiConnectionPolicy::kNever || !parent_id.empty();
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

bool close_dead_connections(const Session& session, Duration waited) {
  bool is_decided = true;
  for (NbdSocket* socket : std::vector(session.sockets)) {
    // The unread bytes of a closed connection may hold its disconnect command.
    const bool is_silent = socket->has_peer_closed() ||
                           (!socket->get_peer().is_process && socket->probe_peer() > waited);
    if (!is_silent) continue;
    if (waited >= kProbeTimeout) socket->close_with_error("the client does not answer");
    is_decided &= !socket->is_open();
  }
  return is_decided;
}

ClientMatcher::Match ClientMatcher::match_session(const Session& session) const {
  const SessionRecord& record = session.record;
  if (record.tag != client_.tag || is_bug_seeded("reconnect_starts_afresh")) return Match::kNone;
  if (!record.tag.empty()) return Match::kCertain;
  const MultiConnectionPolicy policy = options_.multi_connection_policy;
  const bool is_same_peer = record.peer_id == client_.peer_id;
  const bool is_sibling = !record.parent_id.empty() && record.parent_id == client_.parent_id &&
                          !is_bug_seeded("proxy_child_is_a_new_client");
  const bool is_member = client_.peer_id.starts_with(record.peer_id + '/');
  if (!is_same_peer && !is_sibling && !is_member && policy != MultiConnectionPolicy::kNever) {
    return Match::kNone;
  }
  // With these two settings, the operator declares that such connections need not be told apart.
  const bool is_one_client =
      policy == MultiConnectionPolicy::kAlways || is_shared_export(options_, record.volume_name) ||
      (policy == MultiConnectionPolicy::kLocal && is_same_peer && record.is_process) ||
      is_bug_seeded("possible_match_is_certain");
  return is_one_client ? Match::kCertain : Match::kPossible;
}

SessionList ClientMatcher::list_candidates(const SessionList& sessions,
                                           const VolumeInfo& info) const {
  SessionList candidates = sessions;
  std::erase_if(candidates, [&](const std::shared_ptr<Session>& session) {
    const Match match = match_session(*session);
    if (match == Match::kNone || session->is_broken) return match == Match::kNone;
    if (match == Match::kPossible && session->record.is_ambiguous) return false;
    const bool is_deleted = session->record.volume != info.id;
    // A client whose connections are all alive is not reconnecting, but a proxy can hide a close.
    if (may_be_proxy(options_, session->record.parent_id) &&
        (is_deleted || session->is_fenced(info))) {
      return false;
    }
    return match == Match::kPossible || is_deleted;
  });
  return candidates;
}

Result<std::shared_ptr<Session>> ClientMatcher::select_session(const SessionList& candidates,
                                                               const VolumeInfo& info) const {
  std::shared_ptr<Session> selected;
  for (const auto& session : candidates) {
    const SessionRecord& record = session->record;
    if (!is_same_export(record, info)) {
      return refuse_resume(*session, "the export has been deleted, and its name used again");
    }
    const bool is_certain = match_session(*session) == Match::kCertain;
    if (record.is_ambiguous && (record.role == SessionRole::kRevoked || !is_certain)) {
      return refuse_resume(*session, "a client that may be another one has written since");
    }
    if (session->is_fenced(info))
      return refuse_resume(*session, "another client has written since");
    // A client that was told that it may only read does not write after a reconnect.
    if (!is_certain && record.role == SessionRole::kReader) continue;
    if (selected != nullptr &&
        (record.claim.owner == info.owner) != (selected->record.claim.owner == info.owner)) {
      return refuse_resume(*session, "several clients there had the export open");
    }
    // The oldest claim is void whenever a later one is.
    if (selected == nullptr || record.claim.is_older(selected->record.claim)) selected = session;
  }
  return selected;
}

tl::unexpected<Error> ClientMatcher::refuse_resume(const Session& session,
                                                   std::string_view cause) const {
  return make_error(ErrorCode::kFenced,
                    "{0} broken connection to export '{1}' cannot resume: {2}; a new client can "
                    "open '{1}+TAG' with an unused TAG",
                    match_session(session) == Match::kCertain
                        ? "this client's"
                        : "this client cannot be told from an earlier one, whose",
                    client_.volume_name, cause);
}

}  // namespace buddy
