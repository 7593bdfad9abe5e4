#include "replication/role/access_gate.h"

#include <algorithm>

#include "attachment/former_attachment.h"
#include "common/log.h"
#include "common/seeded_bug.h"
#include "replication/lineage/snapshot_list.h"
#include "replication/role/volume_rights.h"

namespace buddy {
namespace {

constexpr size_t kMaxRecordedClients = 64;

VolumeAccess get_access(const PendingRequest& request) {
  return {request.header.generation, request.header.rollback_count};
}

Buffer encode_text(const std::string& text) {
  return Buffer::copy_from(std::as_bytes(std::span(text)));
}

// A clock that is wrong can end the permit early, or at worst begin its timeout again.
Duration get_permit_age(const proto::AttachmentTable& table, WallTime now) {
  const uint64_t start = table.handover_start_milliseconds();
  const auto end = static_cast<uint64_t>(now.time_since_epoch() / 1ms);
  if (start == 0 || end < start) return {};
  return std::chrono::milliseconds(
      std::min(end - start, 1000 * uint64_t{table.handover_timeout_seconds()}));
}

// Opens and releases are the clients' own traffic, and an open holds a token.
void log_admin_change(const PendingRequest& request, proto::AttachmentChange change) {
  if (change.has_open_token() || change.has_open_name() || change.has_open_library() ||
      change.has_renew() || change.has_release() || change.has_report_exit() ||
      change.has_claim_former() || change.has_inspect()) {
    return;
  }
  change.clear_id();
  change.clear_expected_version();
  log_event(LogLevel::kInfo, kAuditEvent, "key={} outcome=accepted volume={} request={{{}}}",
            request.peer->name, request.header.volume, change.ShortDebugString());
}

}  // namespace

AccessGate::AccessGate(Runtime& runtime, ClientDirectory& clients, AttachmentLog& attachments,
                       Reservation& reservation)
    : runtime_(runtime),
      clients_(clients),
      attachments_(attachments),
      reservation_(reservation),
      start_time_(runtime.get_time()),
      permit_start_time_(start_time_ -
                         get_permit_age(attachments.get_table(), runtime.get_wall_time())),
      permit_expiry_time_(start_time_) {}

ReplyStatus AccessGate::check_key(const PendingRequest& request) const {
  if (request.header.operation == Operation::kChangeAttachments ||
      may_send_request(*request.peer, attachments_.get_table(), request.header)) {
    return ReplyStatus::kOk;
  }
  return attachments_.is_committed() ? ReplyStatus::kDenied : ReplyStatus::kUnavailable;
}

ReplyStatus AccessGate::check_access(const PendingRequest& request) const {
  const bool is_write = is_modification(request.header.operation);
  const AccessDecision decision = (is_write ? check_write : check_read)(
      attachments_.get_table(), request.client, get_access(request));
  const bool is_refused =
      decision == AccessDecision::kFenced || decision == AccessDecision::kReadOnly;
  if (is_refused && !is_bug_seeded("attach_generation_is_ignored")) {
    if (!attachments_.is_committed()) return ReplyStatus::kUnavailable;
    return decision == AccessDecision::kFenced ? ReplyStatus::kFenced
                                               : ReplyStatus::kAttachedElsewhere;
  }
  const bool is_blocked = is_write ? reservation_.is_in_force() : reservation_.are_reads_blocked();
  return is_blocked ? ReplyStatus::kRollingBack : ReplyStatus::kOk;
}

ReplyStatus AccessGate::check_request(const PendingRequest& request) {
  const ReplyStatus status = check_access(request);
  if (status != ReplyStatus::kOk || request.header.generation == 0) return status;
  if (!connection_numbers_.contains(request.header.generation)) {
    std::erase_if(connection_numbers_, [this](const auto& entry) {
      return find_by_generation(attachments_.get_table(), entry.first) == nullptr;
    });
  }
  uint64_t& highest_number = connection_numbers_[request.header.generation];
  if (request.header.connection_number < highest_number &&
      !is_bug_seeded("connection_number_is_ignored"))
    return ReplyStatus::kSuperseded;
  highest_number = request.header.connection_number;
  return ReplyStatus::kOk;
}

bool AccessGate::try_promote_writer(const PendingRequest& write) {
  const proto::AttachmentTable& table = attachments_.get_table();
  if (check_write(table, write.client, get_access(write)) != AccessDecision::kNeedsPromotion)
    return true;
  if (!attachments_.can_append()) return false;
  attachments_.append_table(admit_first_write(table, get_access(write)));
  return true;
}

Answer AccessGate::change_attachments(const PendingRequest& request, uint64_t volume_size_bytes,
                                      const PrimaryLog& log) {
  proto::AttachmentChange change;
  if (!change.ParseFromArray(request.data.data(), static_cast<int>(request.data.size())))
    return {ReplyStatus::kInvalidRequest};
  change.DiscardUnknownFields();
  if (const Result<> right = check_change_right(*request.peer, attachments_.get_table(), change);
      !right) {
    log_event(LogLevel::kWarning, "request_denied", "key={} volume={}", request.peer->name,
              request.header.volume);
    proto::AttachmentResult refusal;
    refusal.set_error_code(to_integer(right.error().code));
    refusal.set_error_message(right.error().message);
    return {ReplyStatus::kOk, encode_text(refusal.SerializeAsString())};
  }
  const bool is_query = change.has_inspect() && !change.inspect().has_added_reader();
  if (reservation_.is_in_force() && !is_query) return {ReplyStatus::kRollingBack};
  if (!record_change(request)) return {ReplyStatus::kSuperseded};
  if (const ReplyStatus status = append_correction(); status != ReplyStatus::kOk) return {status};
  expire_permit();
  const auto probe = [&](ClientId client) {
    const Liveness liveness = probe_client(client, request);
    // Its client expects to become a successor, so it must not replace a silent writer.
    const bool must_wait =
        liveness == Liveness::kAbsent && change.has_open_library() && has_missed_permit(request);
    return must_wait ? Liveness::kUnknown : liveness;
  };
  const auto is_snapshot_deleted = [&copy = log.get_copy()](Sequence snapshot) {
    return snapshot <= copy.watermark && !has_snapshot(copy, snapshot);
  };
  const bool is_provisional = change.accepts_provisional_result() &&
                              (change.has_inspect() || change.release().has_removed_reader()) &&
                              !log.get_link().is_reachable();
  if (is_provisional && change.has_release()) {
    proto::AttachmentResult result;
    result.set_is_provisional(true);
    return {ReplyStatus::kOk, encode_text(result.SerializeAsString()), is_provisional};
  }
  ChangeDecision decision = decide_change(
      attachments_.get_table(), change,
      {request.client, probe, [this] { return generate_secret(); },
       attachments_.get_cluster_version(), runtime_.get_wall_time(), is_snapshot_deleted});
  decision.result.set_size_bytes(volume_size_bytes);
  decision.result.set_is_provisional(is_provisional);
  mask_foreign_clients(*request.peer, decision.result);
  // Its sender may have lost the right to inspect the table.
  if (change.release().has_removed_reader()) {
    const uint64_t version = decision.result.table().version();
    decision.result.clear_table();
    decision.result.mutable_table()->set_version(version);
  }
  Buffer payload = encode_text(decision.result.SerializeAsString());
  switch (decision.action) {
    case ChangeDecision::Action::kWaitForLiveness:
      return {ReplyStatus::kWaitingForClient};
    case ChangeDecision::Action::kRepeatWithVersion:
      return {ReplyStatus::kVersionMismatch, std::move(payload)};
    case ChangeDecision::Action::kCommit:
      if (!attachments_.can_append()) {
        if (is_provisional) break;  // The gateway repeats the change.
        return {ReplyStatus::kUnavailable};
      }
      log_admin_change(request, change);
      attachments_.append_table(decision.table);
      break;
    case ChangeDecision::Action::kReply:
      break;
  }
  if (change.has_allow_handover() && decision.result.error_code() == 0)
    permit_start_time_ = runtime_.get_time();
  return {ReplyStatus::kOk, std::move(payload), is_provisional};
}

Answer AccessGate::reserve_volume(const PendingRequest& request, uint64_t number) {
  if (reservation_.is_in_force() && !reservation_.is_unused(number))
    return {ReplyStatus::kRollingBack};
  if (!record_change(request)) return {ReplyStatus::kSuperseded};
  if (const ReplyStatus status = append_correction(); status != ReplyStatus::kOk) return {status};
  if ((request.header.flags & kForceFlag) == 0) {
    const Result<> unattached = check_unattached(
        attachments_.get_table(), [&](ClientId client) { return probe_client(client, request); });
    if (!unattached && is_retryable(unattached.error().code))
      return {ReplyStatus::kWaitingForClient};
    if (!unattached)
      return {ReplyStatus::kAttachedElsewhere, encode_text(unattached.error().message)};
  }
  // A repetition does not extend it. Of several requesters, the controller admits one.
  if (!reservation_.is_in_force()) {
    if (request.header.length_bytes != attachments_.get_table().version()) {
      proto::AttachmentResult result;
      result.mutable_table()->set_version(attachments_.get_table().version());
      return {ReplyStatus::kVersionMismatch, encode_text(result.SerializeAsString())};
    }
    if (!attachments_.can_append()) return {ReplyStatus::kUnavailable};
    reservation_.begin_reservation(number);
  }
  const ReservationReport report{number, attachments_.get_table().version()};
  const ByteSpan header = encode_struct(report);
  std::string payload(reinterpret_cast<const char*>(header.data()), header.size());
  payload += make_inherited_table(attachments_.get_table());
  return {ReplyStatus::kOk, encode_text(payload)};
}

ReplyStatus AccessGate::record_reconnect(const PendingRequest& request) {
  if (const ReplyStatus status = append_correction(); status != ReplyStatus::kOk) return status;
  const proto::AttachmentTable& table = attachments_.get_table();
  if (table.reconnect_size_bytes() >= request.header.length_bytes) return ReplyStatus::kOk;
  if (reservation_.is_in_force()) return ReplyStatus::kRollingBack;
  if (!attachments_.can_append()) return ReplyStatus::kUnavailable;
  attachments_.append_table(set_reconnect_size(table, request.header.length_bytes));
  return ReplyStatus::kOk;
}

void AccessGate::expire_permit() {
  const proto::AttachmentTable& table = attachments_.get_table();
  if (!table.is_handover_allowed() || table.handover_timeout_seconds() == 0) return;
  const std::chrono::seconds timeout(table.handover_timeout_seconds());
  if (runtime_.get_time() >= permit_start_time_ + timeout && !reservation_.is_in_force() &&
      attachments_.can_append()) {
    permit_expiry_time_ = runtime_.get_time();
    attachments_.append_table(expire_handover(table));
  }
}

ReplyStatus AccessGate::append_correction() {
  if (!attachments_.get_table().has_correction()) return ReplyStatus::kOk;
  if (reservation_.is_in_force()) return ReplyStatus::kRollingBack;
  if (!attachments_.can_append()) return ReplyStatus::kUnavailable;
  attachments_.append_table(apply_correction(attachments_.get_table()));
  return ReplyStatus::kOk;
}

bool AccessGate::record_change(const PendingRequest& request) {
  // A key that can only inspect has abandoned no change, and must not displace a record.
  if (request.peer->role == KeyRole::kReadOnly) return true;
  const Sender sender{request.peer->name, request.client};
  auto& numbers = change_connection_numbers_;
  const auto previous = std::ranges::find(numbers, sender, &std::pair<Sender, uint64_t>::first);
  if (previous != numbers.end()) {
    if (request.header.connection_number < previous->second) return false;
    numbers.erase(previous);
  } else if (numbers.size() == kMaxRecordedClients) {
    numbers.erase(numbers.begin());
  }
  numbers.emplace_back(sender, request.header.connection_number);
  return true;
}

bool AccessGate::has_missed_permit(const PendingRequest& request) const {
  const proto::AttachmentTable& table = attachments_.get_table();
  const Duration age = 1ms * std::min<uint64_t>(request.header.length_bytes, 1h / 1ms);
  return !table.is_handover_allowed() && table.handover_timeout_seconds() != 0 &&
         request.arrival_time - age < permit_expiry_time_;
}

Liveness AccessGate::probe_client(ClientId client, const PendingRequest& request) const {
  const ClientPresence presence = clients_.probe_client(client);
  if (presence == ClientPresence::kConnected) return Liveness::kAlive;
  if (presence == ClientPresence::kRecentlyConnected) return Liveness::kUnknown;
  // A live client needs time to connect to a new primary.
  const bool may_be_alive = presence == ClientPresence::kUnconfirmed ||
                            runtime_.get_time() < start_time_ + kClientPresenceTimeout;
  return may_be_alive && (request.header.flags & kWaitExpiredFlag) == 0 ? Liveness::kUnknown
                                                                        : Liveness::kAbsent;
}

uint64_t AccessGate::generate_secret() const {
  uint64_t secret = 0;
  runtime_.generate_secret(std::as_writable_bytes(std::span(&secret, 1)));
  return secret;
}

}  // namespace buddy
