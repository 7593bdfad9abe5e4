#pragma once

// Finds the session that a new connection continues. NBD has no client identity, so a connection
// is a session's client only if it has that session's tag or, without tags, comes from its process.
// It may be that client if it comes from the same address or proxy. It then gets no more rights
// than any session that it may belong to.

#include "frontend/exports/session.h"
#include "frontend/gateway.h"

namespace buddy {

// Whether the peer's connections to one export stay open side by side.
bool is_multi_connection_enabled(const GatewayOptions& options, const PeerIdentity& peer);
// A proxy closes a connection also when its client only lost the path, and will reconnect.
bool may_be_proxy(const GatewayOptions& options, const std::string& parent_id);
bool is_shared_export(const GatewayOptions& options, const std::string& volume_name);
// Whether `info` describes the volume or snapshot that the session's client opened.
bool is_same_export(const SessionRecord& record, const VolumeInfo& info);

// Closes the session's connections whose peers are gone. Returns false while that is unknown for
// one of them, which ends when `waited`, the time since the first call, reaches a timeout.
bool close_dead_connections(const Session& session, Duration waited);

class ClientMatcher {
 public:
  enum class Match { kNone, kPossible, kCertain };

  // `client` has the volume name, the peer and the tag of the new connection.
  ClientMatcher(const GatewayOptions& options, const SessionRecord& client)
      : options_(options), client_(client) {}

  Match match_session(const Session& session) const;
  // The sessions whose client may be opening this connection.
  SessionList list_candidates(const SessionList& sessions, const VolumeInfo& info) const;
  // Returns the candidate to continue, null for a new client, or the reason for a refusal.
  Result<std::shared_ptr<Session>> select_session(const SessionList& candidates,
                                                  const VolumeInfo& info) const;
  tl::unexpected<Error> refuse_resume(const Session& session, std::string_view cause) const;

 private:
  const GatewayOptions& options_;
  const SessionRecord& client_;
};

}  // namespace buddy
