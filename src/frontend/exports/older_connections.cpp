#include "frontend/exports/older_connections.h"

#include <algorithm>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

using State = ConnectionGroup::State;
using Verdict = OlderConnections::Verdict;

// How long a new connection waits for an older one to end, or to answer a probe.
constexpr Duration kOlderConnectionTimeout = 3s;

bool may_hold_attachment(const ConnectionGroup& group) {
  if (group.state == State::kOpening) {
    return group.name.kind == ExportName::Kind::kBare || group.name.has_token();
  }
  return group.state != State::kEnded && group.attachment.has_value();
}

bool is_same_attachment(const ConnectionGroup& group, const ExportName& name,
                        const std::optional<ProcessId>& process) {
  return group.name.token == name.token && (name.has_token() || group.process == process);
}

bool is_fenced(const ConnectionGroup& group, const proto::AttachmentTable& table) {
  const uint64_t generation = group.attachment.value().generation();
  const proto::Attachment* current = find_by_generation(table, generation);
  if (current == nullptr) return generation <= table.version();
  return current->role() == proto::Attachment::FENCED;
}

// The unread bytes of a closed connection may hold its disconnect command, or writes that its
// client will repeat. Returns false while the new connection must wait for them.
bool drain_ending_connections(const ConnectionGroup& group, bool is_replaced, bool has_timed_out) {
  if (group.state == State::kReleasing) return has_timed_out;
  if (is_replaced && is_bug_seeded("join_skips_drain")) return true;
  for (PeerConnection* connection : std::vector(group.connections)) {
    if (!connection->has_peer_closed() && !connection->is_disconnecting()) continue;
    if (!has_timed_out) return false;
    // Another client that has only stopped sending awaits its replies.
    if (is_replaced || connection->has_peer_hung_up()) {
      connection->close_with_error("the client has ended, and a new connection waits");
    }
  }
  return true;
}

// `group` is open, and has the attachment that the new connection would open.
Verdict settle_conflict(const ConnectionGroup& group, const std::optional<ProcessId>& process,
                        const proto::AttachmentTable& table, bool has_timed_out) {
  if (is_fenced(group, table)) {
    ConnectionGroupTable::close_connections(group, "its attachment has been taken from it");
    return Verdict::kNone;
  }
  if (process && process == group.process) return Verdict::kSameProcess;
  if (group.attachment.value().is_preemptible()) {
    ConnectionGroupTable::close_connections(group, "a newer connection has its token");
    return Verdict::kNone;
  }
  // The primary refuses the new connection.
  if (!group.name.has_token() && table.is_locked()) return Verdict::kNone;
  // A relay or the network may have delayed or lost the close.
  const bool is_silent = group.connections.front()->probe_peer() >= kOlderConnectionTimeout;
  if (!has_timed_out) return Verdict::kUndecided;
  if (!is_silent) return Verdict::kOtherClient;
  ConnectionGroupTable::close_connections(group, "the client does not answer");
  return Verdict::kNone;
}

}  // namespace

OlderConnections settle_older_connections(const ConnectionGroupTable::GroupList& groups,
                                          const ExportName& name,
                                          const std::optional<ProcessId>& process,
                                          const proto::AttachmentTable& table,
                                          Duration wait_duration) {
  const bool has_timed_out = wait_duration >= kOlderConnectionTimeout;
  OlderConnections result;
  bool is_decided = true;
  for (const auto& group : groups) {
    if (!may_hold_attachment(*group)) continue;
    const bool is_same = is_same_attachment(*group, name, process);
    // Another token's client has no effect on a token.
    if (!is_same && name.has_token()) continue;
    if (group->state == State::kOpening) {
      is_decided &= !is_same;
    } else if (!drain_ending_connections(*group, is_same, has_timed_out)) {
      is_decided = false;
    } else if (is_same && group->state == State::kOpen) {
      const Verdict verdict = settle_conflict(*group, process, table, has_timed_out);
      is_decided &= verdict != Verdict::kUndecided;
      if (verdict != Verdict::kNone) result = {verdict, group};
    }
  }
  return is_decided ? result : OlderConnections{Verdict::kUndecided};
}

bool has_group(const ConnectionGroupTable::GroupList& groups, const ProcessId& process) {
  if (is_bug_seeded("exit_ignores_connections")) return false;
  return std::ranges::any_of(groups, [&](const auto& group) {
    return group->process == process && may_hold_attachment(*group);
  });
}

}  // namespace buddy
