#include "replication/role/attach_fence.h"

#include <algorithm>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// How long an attached client has to find a new primary before it counts as absent.
constexpr Duration kPrimaryDiscoveryTimeout = 3 * kClientKeepaliveInterval;
constexpr size_t kMaxRecordedClients = 64;

bool has_flag(const ClientRequest& request, uint32_t flag) {
  return (request.flags & flag) != 0;
}

bool is_modification(Operation operation) {
  return operation != Operation::kRead && operation != Operation::kBlockStatus &&
         !AttachFence::is_control_operation(operation);
}

Attachment find_newest_attachment(const CopyState& copy) {
  Attachment newest = copy.attachment;
  for (const LogEntry& entry : copy.tail) {
    if (entry.kind == EntryKind::kAttach) newest = entry.attachment;
  }
  return newest;
}

Attachment remove_permit(Attachment attachment) {
  attachment.handover_seconds = 0;
  return attachment;
}

}  // namespace

bool AttachFence::is_control_operation(Operation operation) {
  return operation == Operation::kAttach || operation == Operation::kDetach ||
         (operation >= Operation::kInspect && operation <= Operation::kClaimHandover);
}

AttachFence::AttachFence(Runtime& runtime, const CopyState& copy, ClientDirectory& clients)
    : runtime_(runtime),
      copy_(copy),
      clients_(clients),
      start_time_(runtime.get_time()),
      newest_(find_newest_attachment(copy)),
      permit_deadline_(start_time_ + std::chrono::seconds(newest_.handover_seconds)) {}

ReplyStatus AttachFence::check_request(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (has_flag(header, kStandbyFlag)) {
    return is_modification(header.operation) ? ReplyStatus::kInvalidRequest : check_owner(request);
  }
  if (!is_holder(request, header.attach_generation) &&
      !is_bug_seeded("attach_generation_is_ignored")) {
    // kFenced is final, so it must rest on a committed entry.
    return header.attach_generation < copy_.attachment.generation ? ReplyStatus::kFenced
                                                                  : ReplyStatus::kUnavailable;
  }
  if (header.connection_number < highest_connection_number_ &&
      !is_bug_seeded("connection_number_is_ignored"))
    return ReplyStatus::kSuperseded;
  highest_connection_number_ = header.connection_number;
  return ReplyStatus::kOk;
}

AttachFence::Decision AttachFence::decide_change(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (header.operation == Operation::kInspect) {
    return has_flag(header, kStandbyFlag) ? check_owner(request) : ReplyStatus::kOk;
  }
  if (!record_change(request)) return ReplyStatus::kSuperseded;
  if (is_change_in_flight()) return ReplyStatus::kUnavailable;
  const Decision decision = decide_operation(request);
  if (const auto* attachment = std::get_if<Attachment>(&decision)) {
    if (attachment->generation != newest_.generation) highest_connection_number_ = 0;
    newest_ = *attachment;
    standbys_.erase(standbys_.begin(), standbys_.upper_bound(newest_.owner));
  }
  return decision;
}

bool AttachFence::has_expired_permit() const {
  return newest_.handover_seconds != 0 && !has_permit() && !is_change_in_flight();
}

Attachment AttachFence::expire_permit() {
  return newest_ = remove_permit(newest_);
}

// Clients have odd identifiers, so an even one can name a snapshot.
AttachFence::Decision AttachFence::begin_rollback(Sequence snapshot) {
  if (is_change_in_flight()) return ReplyStatus::kUnavailable;
  if (const ReplyStatus status = check_other_users(ClientId{}); status != ReplyStatus::kOk)
    return status;
  const uint64_t owner = generate_owner();
  standbys_.clear();
  return newest_ = {.generation = newest_.generation + 1,
                    .client = ClientId{2 * snapshot},
                    .owner = owner,
                    .last_owner = owner};
}

Attachment AttachFence::end_rollback() {
  ++newest_.generation;
  newest_.client = {};
  return newest_;
}

Sequence AttachFence::get_rollback_snapshot() const {
  const uint64_t client = to_integer(newest_.client);
  return client % 2 == 0 ? client / 2 : 0;
}

ClientReply AttachFence::make_reply(const ClientRequest& request, ReplyStatus status,
                                    Epoch epoch) const {
  const bool is_admission =
      status == ReplyStatus::kHandoverOffered ||
      (request.operation == Operation::kAttach && has_flag(request, kStandbyFlag));
  const Attachment& attachment = copy_.attachment;
  return {.status = status,
          .epoch = epoch,
          .attach_generation = attachment.generation,
          .owner = is_admission ? attachment.last_owner : attachment.owner};
}

Buffer AttachFence::make_report(const ClientRequest& request) const {
  if (request.operation < Operation::kInspect || request.operation > Operation::kRequestReconnect) {
    return {};
  }
  const Attachment& attachment = copy_.attachment;
  AttachmentReport report;
  std::string lines;
  if (attachment.client != ClientId{}) {
    report.has_holder = 1;
    report.is_holder_connected =
        clients_.get_presence(attachment.client) == ClientPresence::kConnected ? 1 : 0;
    lines = clients_.describe_client(attachment.client) + '\n';
  }
  for (const ClientId standby : list_standbys(attachment.owner)) {
    lines += clients_.describe_client(standby) + '\n';
  }
  if (has_permit()) {
    report.handover_seconds =
        std::chrono::ceil<std::chrono::seconds>(permit_deadline_ - runtime_.get_time()).count();
  }
  Buffer payload = Buffer::allocate(sizeof(report) + lines.size());
  copy_bytes(std::as_bytes(std::span(lines)), copy_bytes(encode_struct(report), payload.data()));
  return payload;
}

ReplyStatus AttachFence::check_owner(const PendingRequest& request) {
  const uint64_t owner = request.header.owner;
  if (is_bug_seeded("replaced_owner_resumes")) return ReplyStatus::kOk;
  if (owner < copy_.attachment.owner) return ReplyStatus::kFenced;
  if (owner < newest_.owner || owner > newest_.last_owner) return ReplyStatus::kUnavailable;
  if (owner > newest_.owner) standbys_[owner] = request.client;
  return ReplyStatus::kOk;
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

AttachFence::Decision AttachFence::decide_operation(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  switch (header.operation) {
    case Operation::kAttach:
      if (has_flag(header, kResumeFlag)) return decide_resume(request);
      return has_flag(header, kStandbyFlag) ? admit_standby(request) : decide_attach(request);
    case Operation::kAllowHandover:
      return allow_handover(header.length_bytes);
    case Operation::kClaimHandover:
      return claim_handover(request);
    case Operation::kRequestReconnect:
      request_reconnect(header);
      return ReplyStatus::kOk;
    default:
      std::erase_if(standbys_, [&](const auto& entry) { return entry.second == request.client; });
      if (!is_holder(request, header.attach_generation)) return ReplyStatus::kOk;
      Attachment detached = newest_;
      ++detached.generation;
      detached.client = {};
      return detached;
  }
}

AttachFence::Decision AttachFence::decide_attach(const PendingRequest& request) const {
  if (is_holder(request, request.header.attach_generation + 1)) return ReplyStatus::kOk;
  if (has_permit()) return ReplyStatus::kHandoverOffered;
  if (!has_flag(request.header, kForceFlag)) {
    const ReplyStatus status = check_other_users(request.client);
    if (status != ReplyStatus::kOk) return status;
  }
  return replace_holder(request, generate_owner());
}

AttachFence::Decision AttachFence::decide_resume(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (header.owner > newest_.last_owner) return ReplyStatus::kFenced;
  if (const ReplyStatus status = check_owner(request); status != ReplyStatus::kOk) return status;
  const bool is_standby = header.owner > newest_.owner;
  if (is_standby ? !has_flag(header, kTakeOverFlag)
                 : is_holder(request, header.attach_generation + 1)) {
    return ReplyStatus::kOk;
  }
  return replace_holder(request,
                        is_bug_seeded("takeover_keeps_owner") ? newest_.owner : header.owner);
}

AttachFence::Decision AttachFence::admit_standby(const PendingRequest& request) {
  // A retry finds the permit used, but a number issued since the offer and no other user of it.
  const uint64_t offered_after = request.header.owner;
  const auto is_requester = [&](ClientId client) { return client == request.client; };
  const bool is_retry = newest_.owner <= offered_after && offered_after < newest_.last_owner &&
                        std::ranges::all_of(list_standbys(offered_after), is_requester);
  if (!has_permit() && !is_retry) return ReplyStatus::kAttachedElsewhere;
  Attachment admitted = remove_permit(newest_);
  standbys_.erase(standbys_.upper_bound(is_retry ? offered_after : admitted.last_owner),
                  standbys_.end());
  admitted.last_owner = generate_owner();
  standbys_[admitted.last_owner] = request.client;
  return admitted;
}

AttachFence::Decision AttachFence::replace_holder(const PendingRequest& request,
                                                  uint64_t owner) const {
  if (request.header.attach_generation != newest_.generation) {
    return ReplyStatus::kGenerationMismatch;
  }
  return Attachment{.generation = newest_.generation + 1,
                    .client = request.client,
                    .owner = owner,
                    .last_owner = std::max(newest_.last_owner, owner),
                    .handover_seconds = newest_.handover_seconds};
}

AttachFence::Decision AttachFence::allow_handover(uint64_t timeout_seconds) {
  if (timeout_seconds == 0 || timeout_seconds > static_cast<uint64_t>(kMaxHandoverTimeout / 1s)) {
    return ReplyStatus::kInvalidRequest;
  }
  permit_deadline_ = runtime_.get_time() + std::chrono::seconds(timeout_seconds);
  if (newest_.handover_seconds == timeout_seconds) return ReplyStatus::kOk;
  Attachment permitted = newest_;
  permitted.handover_seconds = timeout_seconds;
  return permitted;
}

AttachFence::Decision AttachFence::claim_handover(const PendingRequest& request) {
  if (const ReplyStatus status = check_request(request); status != ReplyStatus::kOk) return status;
  if (!has_permit()) return ReplyStatus::kAttachedElsewhere;
  return remove_permit(newest_);
}

void AttachFence::request_reconnect(const ClientRequest& request) {
  const ReconnectNotice notice{.volume = request.volume, .size_bytes = request.length_bytes};
  clients_.send_notice(newest_.client, notice);
  for (const ClientId standby : list_standbys(newest_.owner)) clients_.send_notice(standby, notice);
}

ReplyStatus AttachFence::check_other_users(ClientId client) const {
  std::vector<ClientId> users = list_standbys(newest_.owner);
  if (newest_.client != ClientId{}) users.push_back(newest_.client);
  std::erase(users, client);
  const bool is_discovering = runtime_.get_time() < start_time_ + kPrimaryDiscoveryTimeout;
  bool may_be_alive = is_discovering && (!users.empty() || newest_.last_owner > newest_.owner);
  for (const ClientId user : users) {
    const ClientPresence presence = clients_.get_presence(user);
    if (presence == ClientPresence::kConnected) return ReplyStatus::kAttachedElsewhere;
    may_be_alive |= presence == ClientPresence::kRecentlyConnected;
  }
  return may_be_alive ? ReplyStatus::kUnavailable : ReplyStatus::kOk;
}

std::vector<ClientId> AttachFence::list_standbys(uint64_t owner) const {
  std::vector<ClientId> clients;
  for (const auto& [number, client] : standbys_) {
    if (number > owner && clients_.get_presence(client) != ClientPresence::kAbsent) {
      clients.push_back(client);
    }
  }
  return clients;
}

uint64_t AttachFence::generate_owner() const {
  // Other clusters use the same volume identifiers, so a random start keeps their owners out.
  return (newest_.last_owner == 0 ? runtime_.generate_random() / 2 : newest_.last_owner) + 1;
}

bool AttachFence::is_holder(const PendingRequest& request, uint64_t generation) const {
  return newest_.generation == generation && newest_.client == request.client;
}

bool AttachFence::has_permit() const {
  return newest_.handover_seconds != 0 && runtime_.get_time() < permit_deadline_;
}

}  // namespace buddy
