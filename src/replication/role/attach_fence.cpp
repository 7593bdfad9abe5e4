#include "replication/role/attach_fence.h"

#include <algorithm>

#include "common/seeded_bug.h"
#include "replication/role/client_table.h"

namespace buddy {
namespace {

constexpr size_t kMaxRecordedClients = 64;
constexpr uint64_t kPermitStride = 2 * kOwnerStride;
// A permit's number is at least kOwnerStride above the owner, which leaves room for 16 such claims.
constexpr uint64_t kLastWriterStride = kOwnerStride / 16;

bool has_flag(const ClientRequest& request, uint32_t flag) {
  return (request.flags & flag) != 0;
}

bool is_tag_claim_request(const PendingRequest& request) {
  ByteSpan payload = request.data.span();
  ClaimRequest query;
  return request.header.operation == Operation::kRequestClaim && consume_struct(payload, query) &&
         get_client_kind(query.key) == ClientKind::kTag;
}

// Of kAttach and kRequestClaim.
Duration get_request_age(const ClientRequest& request) {
  return std::chrono::milliseconds(
      std::min<uint64_t>(request.length_bytes, kMaxHandoverTimeout / 1ms));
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

Sequence decode_rollback_snapshot(const Attachment& attachment) {
  const uint64_t client = to_integer(attachment.client);
  return client % 2 == 0 ? client / 2 : 0;
}

// The owner_limit of a claim that was granted under a permit.
uint64_t get_permit_number(uint64_t owner) {
  return owner - owner % kOwnerStride;
}

Attachment remove_permit(Attachment attachment) {
  attachment.handover_seconds = 0;
  return attachment;
}

// A timeout of 0 revokes the permit.
void replace_permit(Attachment& changed, uint64_t timeout_seconds) {
  changed.last_owner =
      get_permit_number(changed.last_owner) + kPermitStride + (timeout_seconds == 0 ? 1 : 0);
  changed.permit_count = timeout_seconds == 0 ? 0 : changed.permit_count + 1;
  changed.handover_seconds = timeout_seconds;
}

}  // namespace

bool AttachFence::is_control_operation(Operation operation) {
  return operation == Operation::kAttach || operation == Operation::kDetach ||
         (operation >= Operation::kInspect && operation <= Operation::kForgetClients);
}

void encode_running_rollback(const CopyState& copy, proto::CopyReport& report) {
  const Attachment attachment = find_newest_attachment(copy);
  const Sequence snapshot = decode_rollback_snapshot(attachment);
  if (snapshot == 0) return;
  report.mutable_rollback()->set_sequence(snapshot);
  report.mutable_rollback()->set_reservation(attachment.reservation);
}

AttachFence::AttachFence(Runtime& runtime, const CopyState& copy, ClientDirectory& clients)
    : runtime_(runtime),
      copy_(copy),
      clients_(clients),
      start_time_(runtime.get_time()),
      newest_(find_newest_attachment(copy)),
      permit_deadline_(start_time_ + std::chrono::seconds(newest_.handover_seconds)),
      reservation_deadline_(start_time_ + kReservationTimeout),
      max_last_write_(copy.watermark),
      was_opened_(newest_.last_owner != 0) {
  for (const LogEntry& entry : copy.tail) {
    if (changes_blocks(entry.kind)) record_write(entry.sequence);
  }
}

ReplyStatus AttachFence::check_request(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  record_moved_owner(request);
  retain_live_sessions(request);
  if (!is_holder(request, header.attach_generation) &&
      !is_bug_seeded("attach_generation_is_ignored")) {
    if (has_flag(header, kReaderFlag | kStandbyFlag) && !is_modification(header.operation)) {
      return are_reads_blocked() ? ReplyStatus::kRollingBack : admit_user(request);
    }
    // kFenced is final, so it must rest on a committed entry.
    return header.attach_generation < copy_.attachment.generation ? ReplyStatus::kFenced
                                                                  : ReplyStatus::kUnavailable;
  }
  if (is_reserved()) return ReplyStatus::kRollingBack;
  if (header.connection_number < highest_connection_number_ &&
      !is_bug_seeded("connection_number_is_ignored"))
    return ReplyStatus::kSuperseded;
  highest_connection_number_ = header.connection_number;
  return ReplyStatus::kOk;
}

std::optional<Sequence> AttachFence::find_sequence_to_scan(const PendingRequest& request) const {
  if (request.header.operation == Operation::kRecordClient) return std::nullopt;
  // A ClaimRequest starts with its shared claim.
  const std::optional<WriteClaim> claim = decode_claim(request.data.span());
  if (!claim || newest_.owner >= claim->owner_limit || claim->generation == newest_.generation ||
      claim->sequence < min_last_write_ || claim->sequence >= max_last_write_) {
    return std::nullopt;
  }
  return claim->sequence;
}

void AttachFence::record_scan(Sequence sequence, bool has_later_write) {
  if (sequence < min_last_write_) return;  // A write has entered the log during the scan.
  if (has_later_write) {
    min_last_write_ = sequence + 1;
  } else {
    max_last_write_ = sequence;
  }
}

ReplyStatus AttachFence::get_scan_status(const PendingRequest& request) const {
  const ReplyStatus status = check_other_writers(request);
  if (status == ReplyStatus::kAttachedElsewhere) return ReplyStatus::kWaitingForDetach;
  return status == ReplyStatus::kOk ? ReplyStatus::kWaitingForWriter : status;
}

bool AttachFence::may_append(Operation operation) const {
  return operation != Operation::kInspect && !is_reserved() &&
         (operation != Operation::kRequestClaim || newest_.last_owner == 0);
}

AttachFence::Decision AttachFence::decide_change(const PendingRequest& request,
                                                 uint64_t decided_reservation) {
  const Operation operation = request.header.operation;
  record_moved_owner(request);
  retain_live_sessions(request);
  if (operation == Operation::kInspect) {
    const ReplyStatus status = admit_user(request);
    if (const auto user = users_.find(request.client); user != users_.end()) {
      user->second.disconnected_owner =
          has_flag(request.header, kNoWriterFlag) ? std::optional(newest_.owner) : std::nullopt;
      user->second.previous_inspect_time =
          std::exchange(user->second.last_inspect_time, runtime_.get_time());
    }
    return status;
  }
  // An even holder denotes a rollback.
  if (to_integer(request.client) % 2 == 0) return ReplyStatus::kInvalidRequest;
  if (is_reserved() && operation != Operation::kReserve) return ReplyStatus::kRollingBack;
  if (!record_change(request)) return ReplyStatus::kSuperseded;
  if (is_change_in_flight()) return ReplyStatus::kUnavailable;
  Decision decision = decide_operation(request, decided_reservation);
  if (auto* attachment = std::get_if<Attachment>(&decision)) {
    if (attachment->last_owner != 0 && operation != Operation::kForgetClients) {
      inherit_clients(*attachment);
    }
    if (attachment->generation != newest_.generation) {
      highest_connection_number_ = 0;
      mark_disconnected_readers();
    }
    if (attachment->owner != newest_.owner) moved_owners_.clear();
    newest_ = *attachment;
    std::erase_if(users_, [this](const auto& user) {
      return user.second.owner != 0 && get_permit_number(user.second.owner) <= newest_.owner;
    });
  }
  return decision;
}

bool AttachFence::awaits_client_record(Operation operation) const {
  return operation != Operation::kInspect && newest_.generation == copy_.attachment.generation &&
         newest_.client_records != copy_.attachment.client_records;
}

bool AttachFence::has_expired_permit() const {
  return newest_.handover_seconds != 0 && !has_permit() && !is_change_in_flight();
}

Attachment AttachFence::expire_permit() {
  return newest_ = remove_permit(newest_);
}

// A rollback that an earlier release began has no reservation number.
bool AttachFence::is_reserved() const {
  return newest_.reservation != 0 || get_rollback_snapshot() != 0 ||
         newest_.rollback_outcome != RollbackOutcome::kNone;
}

bool AttachFence::has_expired_reservation() const {
  return newest_.reservation != 0 && runtime_.get_time() >= reservation_deadline_;
}

bool AttachFence::are_reads_blocked() const {
  return is_reserved() && newest_.rollback_outcome == RollbackOutcome::kNone;
}

// Clients have odd identifiers, so an even one can name a snapshot.
Attachment AttachFence::begin_rollback(Sequence snapshot) {
  const uint64_t owner = generate_owner();
  std::erase_if(users_, [](const auto& user) { return user.second.owner != 0; });
  inherit_clients(newest_);
  ClientTable table(newest_.client_records);
  table.abandon_readers();
  return newest_ = {.generation = newest_.generation + 1,
                    .client = ClientId{2 * snapshot},
                    .owner = owner,
                    .last_owner = owner,
                    .reservation = newest_.reservation,
                    .client_records = table.encode_records()};
}

Attachment AttachFence::end_rollback(RollbackOutcome outcome) {
  if (get_rollback_snapshot() != 0) {
    ++newest_.generation;
    newest_.client = {};
  }
  newest_.rollback_outcome = outcome;
  return newest_;
}

Attachment AttachFence::end_reservation() {
  newest_.reservation = 0;
  newest_.rollback_outcome = RollbackOutcome::kNone;
  return newest_;
}

Sequence AttachFence::get_rollback_snapshot() const {
  return decode_rollback_snapshot(newest_);
}

ClientReply AttachFence::make_reply(ReplyStatus status, Epoch epoch) const {
  const Attachment& attachment = copy_.attachment;
  return {.status = status,
          .epoch = epoch,
          .attach_generation = attachment.generation,
          .owner = attachment.owner};
}

Buffer AttachFence::make_report(const PendingRequest& request) const {
  const Operation operation = request.header.operation;
  const bool is_admission = operation == Operation::kAttach && request.data.empty() &&
                            !is_holder(request, request.header.attach_generation + 1);
  if (is_admission) return encode_claim(make_claim(request));
  if (operation == Operation::kRequestClaim) return make_claim_report(request);
  if (operation < Operation::kInspect || operation == Operation::kRecordClient) return {};
  const Attachment& attachment = copy_.attachment;
  AttachmentReport report{
      .has_standbys = static_cast<uint16_t>(is_handover_pending()),
      .may_omit_clients = static_cast<uint16_t>(may_omit_clients()),
      .has_active_client =
          static_cast<uint16_t>(check_other_writers({}) == ReplyStatus::kAttachedElsewhere),
      .has_possible_reader = static_cast<uint16_t>(has_possible_reader()),
      .may_have_moved_owner = static_cast<uint16_t>(may_have_other_moved_owner(request.client)),
      .volume = request.header.volume,
      .generation = attachment.generation,
      .reservation = attachment.reservation};
  if (attachment.client != ClientId{}) {
    report.has_holder = 1;
    report.is_holder_connected = may_be_connected(attachment.client) ? 1 : 0;
    report.is_holder_unconfirmed =
        clients_.probe_client(attachment.client) == ClientPresence::kUnconfirmed ? 1 : 0;
  }
  std::string lines;
  for (const ClientId client : list_clients()) lines += clients_.describe_client(client) + '\n';
  if (lines.empty() && has_open_session()) lines = "an NBD client whose gateway is absent\n";
  if (has_permit()) {
    report.handover_seconds =
        std::chrono::ceil<std::chrono::seconds>(permit_deadline_ - runtime_.get_time()).count();
  }
  if (operation == Operation::kReserve) {
    Attachment inherited = newest_;
    inherit_clients(inherited);
    lines = ClientTable(inherited.client_records).encode_all_keys();
  }
  Buffer payload = Buffer::allocate(sizeof(report) + lines.size());
  copy_bytes(std::as_bytes(std::span(lines)), copy_bytes(encode_struct(report), payload.data()));
  return payload;
}

void AttachFence::record_moved_owner(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  const bool is_current = has_flag(header, kMovedOwnerFlag) && header.owner == newest_.owner;
  if (!is_current && !moved_owners_.contains(request.client)) return;
  MovedOwner& entry = moved_owners_[request.client];
  if (header.connection_number < entry.connection_number) return;
  entry = {header.connection_number, is_current ? header.owner : 0,
           has_flag(header, kMovedStandbyFlag)};
}

std::vector<ClientId> AttachFence::list_moved_owner_clients() const {
  std::vector<ClientId> clients;
  for (const auto& [client, entry] : moved_owners_) {
    if (entry.owner == newest_.owner) clients.push_back(client);
  }
  return clients;
}

ReplyStatus AttachFence::admit_user(const PendingRequest& request) {
  const ClientRequest& header = request.header;
  if (has_flag(header, kStandbyFlag) && get_permit_number(header.owner) <= newest_.owner) {
    // Its own takeover may have succeeded without a reply.
    if (header.owner == newest_.owner) return ReplyStatus::kOk;
    return is_change_in_flight() ? ReplyStatus::kUnavailable : ReplyStatus::kFenced;
  }
  if (!has_flag(header, kReaderFlag | kStandbyFlag)) return ReplyStatus::kOk;
  if (const auto user = users_.find(request.client); user != users_.end()) {
    user->second.is_idle = has_flag(header, kIdleFlag);
    user->second.may_have_ended = false;
    return ReplyStatus::kOk;
  }
  // An abandoned attempt must not undo its client's detach.
  const auto change = std::ranges::find(last_changes_, request.client, &LastChange::client);
  if (change != last_changes_.end() && header.connection_number < change->connection_number) {
    return ReplyStatus::kSuperseded;
  }
  mark_disconnected_readers();
  users_[request.client] = {has_flag(header, kStandbyFlag) ? header.owner : 0,
                            has_flag(header, kIdleFlag)};
  return ReplyStatus::kOk;
}

void AttachFence::mark_disconnected_readers() {
  if (users_.size() >= kMaxRecordedClients) {
    std::erase_if(users_,
                  [this](const auto& user) { return !is_user_present(user.first, user.second); });
  }
  for (auto& [client, user] : users_) {
    user.may_have_ended = user.owner == 0 && !may_be_connected(client);
  }
}

std::vector<ClientId> AttachFence::list_clients() const {
  const ClientId holder = copy_.attachment.client;
  std::vector<ClientId> clients;
  if (holder != ClientId{}) clients.push_back(holder);
  for (const auto& [client, user] : users_) {
    if (client != holder && is_user_present(client, user)) clients.push_back(client);
  }
  return clients;
}

bool AttachFence::has_open_session() const {
  const ClientTable table(copy_.attachment.client_records);
  return table.has_possible_writer(copy_.attachment.owner) || table.has_open_reader();
}

bool AttachFence::has_possible_reader() const {
  return ClientTable(copy_.attachment.client_records).has_possible_reader();
}

bool AttachFence::is_user_present(ClientId client, const User& user) const {
  return !user.may_have_ended || may_be_connected(client);
}

bool AttachFence::may_be_connected(ClientId client) const {
  return clients_.probe_client(client) <= ClientPresence::kUnconfirmed;
}

bool AttachFence::may_any_be_connected(const std::vector<ClientId>& clients) const {
  return std::ranges::any_of(clients, [this](ClientId id) { return may_be_connected(id); });
}

bool AttachFence::is_discovering_clients() const {
  return runtime_.get_time() < start_time_ + kClientPresenceTimeout;
}

bool AttachFence::record_change(const PendingRequest& request) {
  const auto previous = std::ranges::find(last_changes_, request.client, &LastChange::client);
  LastChange change{request.client, request.header.connection_number};
  if (previous != last_changes_.end()) {
    if (change.connection_number < previous->connection_number) return false;
    change.repeated_owner = previous->repeated_owner;
    change.permit_arrival_time = previous->permit_arrival_time;
    change.reconnect_arrival_time = previous->reconnect_arrival_time;
    change.sent_notice = std::move(previous->sent_notice);
    last_changes_.erase(previous);
  } else if (last_changes_.size() == kMaxRecordedClients) {
    last_changes_.erase(last_changes_.begin());
  }
  last_changes_.push_back(change);
  return true;
}

AttachFence::Decision AttachFence::decide_operation(const PendingRequest& request,
                                                    uint64_t decided_reservation) {
  const ClientRequest& header = request.header;
  switch (header.operation) {
    case Operation::kAttach:
      if (const auto claim = decode_claim(request.data.span())) {
        return decide_claimed_attach(request, *claim);
      }
      return decide_attach(request);
    case Operation::kAllowHandover:
      return allow_handover(header.length_bytes);
    case Operation::kReserve:
      return decide_reservation(request, decided_reservation + 1);
    case Operation::kRequestClaim:
      admit_user(request);
      last_claimant_ = request.client;
      return decide_claim_request(request);
    case Operation::kForgetClients:
      return forget_clients(has_flag(request.header, kForceFlag));
    case Operation::kRecordClient:
      return decide_client_record(request);
    case Operation::kRequestReconnect:
      return request_reconnect(header);
    default:
      users_.erase(request.client);
      if (has_flag(header, kReaderFlag)) admit_user(request);
      if (!is_holder(request, header.attach_generation)) return ReplyStatus::kOk;
      Attachment detached = newest_;
      ++detached.generation;
      detached.client = {};
      return detached;
  }
}

AttachFence::Decision AttachFence::decide_reservation(const PendingRequest& request,
                                                      uint64_t number) {
  const bool is_unused = newest_.reservation == number && get_rollback_snapshot() == 0 &&
                         newest_.rollback_outcome == RollbackOutcome::kNone;
  if (is_reserved() && !is_unused) return ReplyStatus::kRollingBack;
  if (!has_flag(request.header, kForceFlag)) {
    if (!list_clients().empty() || has_open_session() ||
        (request.header.length_bytes == kCountDisconnectedReaders && has_possible_reader())) {
      return ReplyStatus::kAttachedElsewhere;
    }
    if (may_omit_clients()) return ReplyStatus::kWaitingForWriter;
  }
  if (request.header.length_bytes != kIgnoreAllClients) {
    if (const ReplyStatus status = check_other_writers({}); status != ReplyStatus::kOk)
      return status;
  }
  // A repetition does not extend it. Of several requesters, the controller admits one.
  if (is_unused) return ReplyStatus::kOk;
  reservation_deadline_ = runtime_.get_time() + kReservationTimeout;
  Attachment reserved = newest_;
  reserved.reservation = number;
  return reserved;
}

AttachFence::Decision AttachFence::decide_claim_request(const PendingRequest& request) const {
  if (newest_.last_owner == 0) return make_first_owner();
  if (is_standby_request(request) || has_flag(request.header, kForceFlag)) return ReplyStatus::kOk;
  const ReplyStatus status = check_other_writers(request);
  if (status == ReplyStatus::kAttachedElsewhere) return ReplyStatus::kOk;
  // An uncommitted write would void the claim.
  return max_last_write_ > copy_.watermark ? ReplyStatus::kUnavailable : status;
}

AttachFence::Decision AttachFence::decide_client_record(const PendingRequest& request) const {
  const ClientRecord update = decode_client_records(request.data.span()).at(0);
  if (update.state > ClientState::kDisconnected || update.state == ClientState::kEvicted ||
      get_client_kind(update.key) == ClientKind{}) {
    return ReplyStatus::kInvalidRequest;
  }
  // A session file may be from another cluster, whose volume had the same identifier.
  const bool may_be_granted = update.claim.owner_limit <= newest_.last_owner + 1 &&
                              are_owners_of_one_volume(update.claim.owner, newest_.last_owner);
  if (update.state != ClientState::kAbsent && !may_be_granted) return ReplyStatus::kOk;
  ClientTable table(newest_.client_records);
  table.update_record(update, newest_.owner);
  return replace_client_records(table.encode_records());
}

AttachFence::Decision AttachFence::forget_clients(bool is_forced) {
  if (newest_.last_owner == 0) return make_first_owner();
  ClientTable table(newest_.client_records);
  table.remove_fenced_records(newest_.owner);
  ForgottenSessions sessions{table.list_anonymous_records(), list_clients()};
  if (is_forced && !sessions.records.empty() && !may_any_be_connected(sessions.absent_clients)) {
    if (may_omit_clients()) return ReplyStatus::kWaitingForWriter;
    forgotten_sessions_ = std::move(sessions);
  }
  return replace_client_records(table.encode_records());
}

void AttachFence::retain_live_sessions(const PendingRequest& request) {
  if (std::ranges::count(forgotten_sessions_.absent_clients, request.client) != 0) {
    forgotten_sessions_ = {};
  }
  // A gateway that has restarted with its session file has another identifier.
  if (request.header.operation != Operation::kAttach) return;
  if (const std::optional<WriteClaim> claim = decode_claim(request.data.span())) {
    std::erase_if(forgotten_sessions_.records,
                  [&](const ClientRecord& record) { return record.claim.owner == claim->owner; });
  }
}

Attachment AttachFence::make_first_owner() const {
  Attachment numbered = newest_;
  numbered.owner = numbered.last_owner = generate_owner();
  return numbered;
}

void AttachFence::inherit_clients(Attachment& changed) const {
  if (newest_.last_owner != 0) return;
  ClientTable table(changed.client_records);
  table.insert_evicted_keys(predecessor_client_keys_);
  changed.client_records = table.encode_records();
}

AttachFence::Decision AttachFence::replace_client_records(std::string client_records) const {
  if (client_records == newest_.client_records) return ReplyStatus::kOk;
  Attachment changed = newest_;
  changed.client_records = std::move(client_records);
  return changed;
}

AttachFence::Decision AttachFence::decide_attach(const PendingRequest& request) {
  if (is_holder(request, request.header.attach_generation + 1)) return ReplyStatus::kOk;
  ClientPresence standby_presence = ClientPresence::kAbsent;
  for (const auto& [client, user] : users_) {
    if (client == request.client || user.owner <= newest_.last_owner) continue;
    standby_presence = std::min(standby_presence, clients_.probe_client(client));
  }
  // A forced attach fences the holder at once, which a standby would not.
  const bool may_be_standby = has_permit() && !has_flag(request.header, kForceFlag);
  if (may_be_standby && standby_presence == ClientPresence::kUnconfirmed) {
    if (!has_flag(request.header, kWaitExpiredFlag)) return ReplyStatus::kWaitingForWriter;
    standby_presence = ClientPresence::kAbsent;
  }
  if (may_be_standby && standby_presence == ClientPresence::kAbsent) {
    users_[request.client] = {generate_owner()};
    return ReplyStatus::kOk;
  }
  const ReplyStatus status = check_other_writers(request);
  if (status == ReplyStatus::kAttachedElsewhere) return status;
  // If the permit expired in an earlier epoch, permit_deadline_ is this one's start.
  const bool has_missed_permit =
      is_handover_pending() && !has_permit() && !has_flag(request.header, kForceFlag) &&
      runtime_.get_time() - get_request_age(request.header) < permit_deadline_;
  if (has_missed_permit && newest_.client != ClientId{} && newest_.client != request.client) {
    return ReplyStatus::kPermitExpired;
  }
  if (status != ReplyStatus::kOk) return status;
  return replace_holder(request, generate_owner());
}

AttachFence::Decision AttachFence::decide_claimed_attach(const PendingRequest& request,
                                                         const WriteClaim& claim) {
  if (claim.owner == newest_.owner) {
    if (is_holder(request, request.header.attach_generation + 1)) return ReplyStatus::kOk;
    return replace_holder(request, claim.owner);
  }
  if (!is_claim_valid(claim) && !is_bug_seeded("replaced_owner_resumes"))
    return ReplyStatus::kFenced;
  const bool has_permit_claim =
      is_handover_pending() && claim.is_handover() && claim.owner_limit % kOwnerStride == 0 &&
      newest_.last_owner - claim.owner_limit < newest_.permit_count * kPermitStride;
  const ReplyStatus status = has_permit_claim ? ReplyStatus::kOk : check_other_writers(request);
  // The holder was absent at the grant and has not written since, so it may have reconnected only
  // to detach.
  if (status == ReplyStatus::kAttachedElsewhere && !claim.is_handover() &&
      !has_flag(request.header, kOtherWriterFlag | kDetachWaitExpiredFlag)) {
    return ReplyStatus::kWaitingForDetach;
  }
  if (status != ReplyStatus::kOk) return status;
  if (require_repetition(request, claim.owner)) return ReplyStatus::kGenerationMismatch;
  Decision decision = replace_holder(request, claim.owner);
  // A standby also uses up the permits that were issued during an absence of the holder.
  auto* attachment = std::get_if<Attachment>(&decision);
  if (attachment != nullptr && has_permit_claim && attachment->permit_count > 0 &&
      !list_connected_holders().empty())
    replace_permit(*attachment, /*timeout_seconds=*/0);
  return decision;
}

bool AttachFence::require_repetition(const PendingRequest& request, uint64_t owner) {
  // record_change has moved the client's entry to the end.
  return last_claimant_ != ClientId{} && last_claimant_ != request.client &&
         request.header.attach_generation == newest_.generation &&
         std::exchange(last_changes_.back().repeated_owner, owner) != owner;
}

AttachFence::Decision AttachFence::replace_holder(const PendingRequest& request,
                                                  uint64_t owner) const {
  if (request.header.attach_generation != newest_.generation) {
    return ReplyStatus::kGenerationMismatch;
  }
  const bool ends_permit = owner > newest_.last_owner;
  ClientTable table(newest_.client_records);
  table.record_attach(owner);
  if (!may_any_be_connected(forgotten_sessions_.absent_clients)) {
    table.remove_fenced_sessions(forgotten_sessions_.records, owner);
  }
  return Attachment{.generation = newest_.generation + 1,
                    .client = request.client,
                    .owner = owner,
                    .last_owner = std::max(newest_.last_owner, owner),
                    .handover_seconds = ends_permit ? 0 : newest_.handover_seconds,
                    .permit_count = ends_permit ? 0 : newest_.permit_count,
                    .client_records = table.encode_records()};
}

AttachFence::Decision AttachFence::allow_handover(uint64_t timeout_seconds) {
  if (timeout_seconds > static_cast<uint64_t>(kMaxHandoverTimeout / 1s)) {
    return ReplyStatus::kInvalidRequest;
  }
  if (timeout_seconds == 0 && !is_handover_pending()) return ReplyStatus::kOk;
  const std::vector<ClientId> holders = list_connected_holders();
  const bool is_extension = is_handover_pending() && timeout_seconds != 0 && !holders.empty();
  // record_change has moved the client's entry to the end.
  std::optional<MonotonicTime>& arrival_time = last_changes_.back().permit_arrival_time;
  if (!arrival_time) arrival_time = runtime_.get_time();
  const Duration age = runtime_.get_time() - *arrival_time;
  const auto is_unconfirmed = [&](ClientId id) { return is_idle_holder_unconfirmed(id, age); };
  // If the source's process has just ended, this permit is for the next migration.
  if (is_extension && std::ranges::all_of(holders, is_unconfirmed)) {
    return ReplyStatus::kWaitingForDetach;
  }
  arrival_time.reset();
  permit_deadline_ = runtime_.get_time() + std::chrono::seconds(timeout_seconds);
  Attachment changed = newest_;
  if (changed.last_owner == 0) changed.owner = changed.last_owner = generate_owner();
  if (is_extension) {
    changed.handover_seconds = timeout_seconds;
  } else {
    replace_permit(changed, timeout_seconds);
  }
  return changed;
}

// A notice is lost with its channel, so each client must prove that its channel works, before and
// after it. The notices are sent only once, because an anonymous guest survives only one broken
// connection.
ReplyStatus AttachFence::request_reconnect(const ClientRequest& request) {
  // record_change has moved the client's entry to the end.
  std::optional<SentNotice>& sent_notice = last_changes_.back().sent_notice;
  if (sent_notice && sent_notice->size_bytes == request.length_bytes) {
    return check_sent_notice(sent_notice);
  }
  std::optional<MonotonicTime>& arrival_time = last_changes_.back().reconnect_arrival_time;
  if (!arrival_time) arrival_time = runtime_.get_time();
  bool are_all_confirmed = !may_omit_clients();
  for (const ClientId client : list_clients()) {
    are_all_confirmed &= clients_.probe_path(client, *arrival_time, /*accepts_write=*/false) ==
                         ClientPath::kConfirmed;
  }
  if (!are_all_confirmed && runtime_.get_time() < *arrival_time + kClientPresenceTimeout) {
    return ReplyStatus::kWaitingForWriter;
  }
  arrival_time.reset();
  const ReconnectNotice notice{.volume = request.volume, .size_bytes = request.length_bytes};
  if (!users_.contains(newest_.client)) clients_.send_notice(newest_.client, notice);
  for (const auto& [client, user] : users_) clients_.send_notice(client, notice);
  if (!are_all_confirmed) return ReplyStatus::kClientUnreachable;
  sent_notice = SentNotice{runtime_.get_time(), notice.size_bytes, list_clients()};
  return check_sent_notice(sent_notice);
}

ReplyStatus AttachFence::check_sent_notice(std::optional<SentNotice>& notice) {
  SentNotice& sent = notice.value();
  const std::vector<ClientId> clients = list_clients();
  std::erase_if(sent.unconfirmed_clients, [&](ClientId client) {
    return std::ranges::count(clients, client) == 0 || clients_.confirm_notice(client, sent.time);
  });
  const bool are_all_confirmed = sent.unconfirmed_clients.empty();
  if (!are_all_confirmed && runtime_.get_time() < sent.time + kClientPresenceTimeout) {
    return ReplyStatus::kWaitingForWriter;
  }
  notice.reset();
  return are_all_confirmed ? ReplyStatus::kOk : ReplyStatus::kClientUnreachable;
}

WriteClaim AttachFence::make_claim(const PendingRequest& request) const {
  WriteClaim claim{.owner = generate_owner(),
                   .generation = newest_.client == ClientId{} ? newest_.generation : UINT64_MAX,
                   .sequence = kMaxSequence};
  if (has_flag(request.header, kLastWriterFlag) && is_handover_pending()) {
    claim.owner = newest_.owner + 1 + runtime_.generate_random() % kLastWriterStride;
  }
  if (is_standby_request(request) || request.header.operation == Operation::kAttach) {
    claim.owner_limit = newest_.last_owner;
  } else if (check_other_writers(request) == ReplyStatus::kOk) {
    claim.owner_limit = newest_.owner + 1;
    const bool is_forced = has_flag(request.header, kForceFlag) && newest_.client != ClientId{};
    if (!is_forced) claim.sequence = copy_.watermark;
  }
  return claim;
}

Buffer AttachFence::make_claim_report(const PendingRequest& request) const {
  ClaimRequest query;
  ByteSpan query_bytes = request.data.span();
  if (!consume_struct(query_bytes, query)) return encode_claim(make_claim(request));
  const ClaimReport report{
      make_claim(request),
      query.shared_claim.is_granted() && is_claim_valid(query.shared_claim) ? 1U : 0U};
  const auto records = ClientTable(newest_.client_records).list_records(query.key);
  const ByteSpan record_bytes = std::as_bytes(std::span(records));
  Buffer payload = Buffer::allocate(sizeof(report) + record_bytes.size());
  copy_bytes(record_bytes, copy_bytes(encode_struct(report), payload.data()));
  return payload;
}

bool AttachFence::is_claim_valid(const WriteClaim& claim) const {
  if (claim.owner == newest_.owner) return true;
  const bool is_unwritten = max_last_write_ <= claim.sequence ||
                            claim.generation == newest_.generation ||
                            is_bug_seeded("claim_survives_a_write");
  // The claim is the client's input, and its owner number is stored.
  const bool may_be_granted = claim.owner_limit <= newest_.last_owner + 1 &&
                              claim.owner >= claim.owner_limit &&
                              claim.owner < newest_.last_owner + kOwnerStride;
  return may_be_granted && claim.is_current(newest_.owner) && is_unwritten;
}

ReplyStatus AttachFence::check_other_writers(const PendingRequest& request) const {
  std::vector<ClientId> writers = list_moved_owner_clients();
  if (has_flag(request.header, kOtherWriterFlag) &&
      (newest_.client == request.client || std::ranges::count(writers, request.client) != 0)) {
    return ReplyStatus::kAttachedElsewhere;
  }
  if (has_flag(request.header, kForceFlag)) return ReplyStatus::kOk;
  // A rollback, which has no client, must not change the data under a reader either.
  const bool is_rollback = request.client == ClientId{};
  const bool is_owner = is_owner_request(request);
  // The owner's earlier sessions may attach, but a tag gets no further connection.
  const bool ignores_moved_owner = is_owner && !is_tag_claim_request(request);
  if (ignores_moved_owner) writers.clear();
  const auto is_exempt = [&](ClientId client) {
    const auto user = users_.find(client);
    return is_rollback ? user != users_.end() && user->second.is_idle
                       : is_owner && find_idle_holder(client) != nullptr;
  };
  std::erase_if(writers, is_exempt);
  for (const auto& [client, user] : users_) {
    if (!is_user_present(client, user)) continue;
    if (user.owner != 0 || (is_rollback && !user.is_idle)) writers.push_back(client);
  }
  if (newest_.client != ClientId{} && !is_exempt(newest_.client)) writers.push_back(newest_.client);
  std::erase(writers, request.client);
  bool may_be_alive =
      is_discovering_clients() &&
      (!writers.empty() || newest_.last_owner > newest_.owner ||
       (!ignores_moved_owner && ClientTable(newest_.client_records)
                                    .has_moved_owner(newest_.owner, /*includes_standbys=*/true)));
  for (const ClientId writer : writers) {
    const ClientPresence presence = clients_.probe_client(writer);
    if (presence == ClientPresence::kConnected) {
      // A new primary learns that the holder is idle only from its next kInspect.
      const bool may_yield = is_idle_holder_unconfirmed(writer, get_request_age(request.header)) ||
                             (writer == newest_.client && is_owner && may_omit_clients());
      return !is_rollback && may_yield ? ReplyStatus::kWaitingForDetach
                                       : ReplyStatus::kAttachedElsewhere;
    }
    may_be_alive |= presence != ClientPresence::kAbsent;
  }
  may_be_alive &= !has_flag(request.header, kWaitExpiredFlag);
  return may_be_alive ? ReplyStatus::kWaitingForWriter : ReplyStatus::kOk;
}

bool AttachFence::is_idle_holder_unconfirmed(ClientId client, Duration age) const {
  const User* holder = find_idle_holder(client);
  // The gateway checks the process before each kInspect. The first may have been in flight.
  return holder != nullptr && age < kClientPresenceTimeout &&
         holder->previous_inspect_time < runtime_.get_time() - age;
}

const AttachFence::User* AttachFence::find_idle_holder(ClientId client) const {
  const auto holder = users_.find(client);
  const bool is_idle = holder != users_.end() && holder->second.disconnected_owner == newest_.owner;
  return is_idle ? &holder->second : nullptr;
}

bool AttachFence::is_owner_request(const PendingRequest& request) const {
  const ClientTable table(newest_.client_records);
  const std::optional<ClientKey> key = table.find_client_key(newest_.owner);
  ByteSpan payload = request.data.span();
  if (request.header.operation == Operation::kRequestClaim) {
    ClaimRequest query;
    return consume_struct(payload, query) && query.key == key;
  }
  const std::optional<WriteClaim> claim = decode_claim(payload);
  return key && claim && table.find_client_key(claim->owner) == key;
}

uint64_t AttachFence::generate_owner() const {
  const uint64_t random = runtime_.generate_random();
  return newest_.last_owner + 1 +
         (newest_.last_owner == 0 ? random / 2 : random % (kOwnerStride - 1));
}

bool AttachFence::is_holder(const PendingRequest& request, uint64_t generation) const {
  return newest_.generation == generation && newest_.client == request.client;
}

bool AttachFence::has_permit() const {
  return newest_.handover_seconds != 0 && runtime_.get_time() < permit_deadline_ &&
         is_handover_pending();
}

bool AttachFence::has_owner_moved_without_permit() const {
  return ClientTable(newest_.client_records)
      .has_moved_owner(newest_.owner, /*includes_standbys=*/false);
}

bool AttachFence::may_have_other_moved_owner(ClientId client) const {
  const auto is_other = [&](ClientId moved) {
    return moved != client && !moved_owners_.at(moved).is_standby && may_be_connected(moved);
  };
  return (is_discovering_clients() || std::ranges::any_of(list_moved_owner_clients(), is_other)) &&
         has_owner_moved_without_permit();
}

std::vector<ClientId> AttachFence::list_connected_holders() const {
  std::vector<ClientId> clients;
  // A destination that keeps the owner's tag is no source of the pending permit.
  if (has_owner_moved_without_permit()) clients = list_moved_owner_clients();
  if (newest_.client != ClientId{}) clients.push_back(newest_.client);
  std::erase_if(clients, [this](ClientId client) { return !may_be_connected(client); });
  return clients;
}

bool AttachFence::is_standby_request(const PendingRequest& request) const {
  return has_permit() && !has_flag(request.header, kLastWriterFlag);
}

bool AttachFence::is_handover_pending() const {
  return newest_.last_owner > newest_.owner && newest_.last_owner % kOwnerStride == 0;
}

}  // namespace buddy
