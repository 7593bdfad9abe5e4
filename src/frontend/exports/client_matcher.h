#pragma once

// Finds the session that a new connection continues. NBD has no client identity, so a client is a
// tag or, without one, the process that sends the handshake. Only that client continues a session.
// An anonymous connection may be the reconnect of any anonymous session, so it starts its own and
// counts as having opened the export when the oldest of them did. The last writer's session does
// not restrict it, because no other client has written since; its first write fences that session.
// A session that only the volume knows restricts its client's new session in the same way.
// An untagged client has another identity after a change of its path, or of its gateway's
// namespaces or user. So a session also restricts every client whose PeerOrigin does not exclude
// it.

#include "frontend/exports/session.h"
#include "frontend/gateway.h"

namespace buddy {

// Whether the peer does not identify the record's client: there is no known process, or one that
// may be a proxy or its child.
bool is_anonymous(const GatewayOptions& options, const SessionRecord& record);
ClientKey make_client_key(const GatewayOptions& options, const SessionRecord& record);
bool have_same_peer(const SessionRecord& left, const SessionRecord& right);
// Of the record's peer, which is a process. A record of an earlier release has no origin.
ProcessState get_peer_state(const GatewayOptions& options, const SessionRecord& record);
// Whether the session's client, or its tag's latest user, is a process that has certainly ended.
bool has_process_ended(const GatewayOptions& options, const SessionRecord& record);
// Whether the session's client is a process that has certainly ended.
bool has_client_ended(const GatewayOptions& options, const SessionRecord& record);
// Whether the session's client, or its tag's latest user, is a process that certainly runs.
bool is_client_running(const GatewayOptions& options, const SessionRecord& record);
// Whether the client's connections to one export stay open side by side.
bool is_multi_connection_enabled(const GatewayOptions& options, const SessionRecord& client);
bool is_shared_export(const GatewayOptions& options, const std::string& volume_name);
// Whether `info` describes the volume or snapshot that the session's client opened.
bool is_same_export(const SessionRecord& record, const VolumeInfo& info);

// Closes the session's connections whose peers are gone. Returns false while that is unknown for
// one of them, which ends when `waited`, the time since the first call, reaches a timeout. Without
// `may_close_silent`, a peer that only fails to answer keeps its connection. With it, an answer
// does not end the wait for a session with may_be_superseded.
bool close_dead_connections(const Session& session, Duration waited, bool may_close_silent);
// Whether the session has a connection that close_dead_connections has not found silent.
bool has_live_connection(const Session& session, Duration waited);

class ClientMatcher {
 public:
  enum class Match { kNone, kPossible, kCertain };

  // `client` has the volume name, the peer and the tag of the new connection.
  ClientMatcher(const GatewayOptions& options, const SessionRecord& client)
      : options_(options), client_(client) {}

  Match match_session(const Session& session) const;
  // Whether the volume's `record` may be this client's.
  bool may_own_record(const ClientRecord& record) const;
  // The sessions that certainly are this client's or, if there is none, those that may be. The one
  // that restricts the client's writes most comes first.
  SessionList list_candidates(const SessionList& sessions) const;
  // Fails if the client must be refused because of this candidate.
  Result<> check_candidate(const Session& session, const VolumeInfo& info) const;
  tl::unexpected<Error> refuse_resume(const Session& session, std::string_view cause) const;
  // For a client that wrote last: fails if it has a tag, and its new `claim` is not granted.
  Result<> check_last_writer_claim(const WriteClaim& claim) const;
  // The claim of the client's new session. The records of `grant` are those of other gateways and
  // of lost session files. Fails if the client must be refused because of one.
  Result<WriteClaim> restrict_claim(const ClaimGrant& grant, const VolumeInfo& info) const;

 private:
  bool may_have_origin(const PeerOrigin& origin) const;
  tl::unexpected<Error> make_refusal(Match match, std::string_view cause) const;

  const GatewayOptions& options_;
  const SessionRecord& client_;
};

}  // namespace buddy
