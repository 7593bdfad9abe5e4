#include "replication/role/attach_fence.h"

#include <algorithm>

namespace buddy {
namespace {

// How long an attached client has to find a new primary before it counts as absent.
constexpr Duration kPrimaryDiscoveryTimeout = 3 * kClientKeepaliveInterval;
constexpr size_t kMaxRecordedClients = 64;

}  // namespace

AttachFence::AttachFence(Runtime& runtime, const CopyState& copy, PresenceFunction get_presence)
    : runtime_(runtime),
      copy_(copy),
      get_presence_(std::move(get_presence)),
      start_time_(runtime.get_time()),
      newest_(copy.attachment) {
  for (const LogEntry& entry : copy.tail) {
    if (entry.kind == EntryKind::kAttach) newest_ = entry.attachment;
  }
}

ReplyStatus AttachFence::check_request(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (Attachment{header.attach_generation, request.client} != newest_) {
    // kFenced is final, so it must rest on a committed entry.
    return header.attach_generation < copy_.attachment.generation ? ReplyStatus::kFenced
                                                                  : ReplyStatus::kUnavailable;
  }
  if (header.connection_number < highest_connection_number_) return ReplyStatus::kSuperseded;
  highest_connection_number_ = header.connection_number;
  return ReplyStatus::kOk;
}

std::variant<ReplyStatus, Attachment> AttachFence::decide_change(const PendingRequest& request) {
  if (!record_change(request)) return ReplyStatus::kSuperseded;
  if (is_change_in_flight()) return ReplyStatus::kUnavailable;
  std::variant<ReplyStatus, Attachment> decision = ReplyStatus::kOk;
  if (request.header.operation == Operation::kAttach) {
    decision = decide_attach(request);
  } else if (newest_ == Attachment{request.header.attach_generation, request.client}) {
    decision = Attachment{newest_.generation + 1, ClientId{}};
  }
  if (const auto* attachment = std::get_if<Attachment>(&decision)) {
    newest_ = *attachment;
    highest_connection_number_ = 0;
  }
  return decision;
}

bool AttachFence::record_change(const PendingRequest& request) {
  const auto previous = std::ranges::find(last_changes_, request.client, &LastChange::client);
  if (previous != last_changes_.end()) {
    if (request.header.connection_number < previous->connection_number) return false;
    last_changes_.erase(previous);
  } else if (last_changes_.size() == kMaxRecordedClients) {
    last_changes_.erase(last_changes_.begin());
  }
  last_changes_.push_back({request.client, request.header.connection_number});
  return true;
}

std::variant<ReplyStatus, Attachment> AttachFence::decide_attach(
    const PendingRequest& request) const {
  const Attachment requested{request.header.attach_generation + 1, request.client};
  if (requested == newest_) return ReplyStatus::kOk;
  const bool is_held_by_another = newest_.client != ClientId{} && newest_.client != request.client;
  if (is_held_by_another && (request.header.flags & kForceFlag) == 0) {
    const ClientPresence presence = get_presence_(newest_.client);
    if (presence == ClientPresence::kConnected) return ReplyStatus::kAttachedElsewhere;
    if (presence == ClientPresence::kRecentlyConnected ||
        runtime_.get_time() < start_time_ + kPrimaryDiscoveryTimeout) {
      return ReplyStatus::kUnavailable;
    }
  }
  if (request.header.attach_generation != newest_.generation) {
    return ReplyStatus::kGenerationMismatch;
  }
  return requested;
}

}  // namespace buddy
