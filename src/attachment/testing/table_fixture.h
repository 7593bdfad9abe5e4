#pragma once

// Applies changes to one table as the primary and the native client do together.

#include <map>

#include "attachment/attachment_rules.h"

namespace buddy {

inline constexpr ClientId kGatewayClient{101};

inline proto::AttachmentPeer make_peer(uint32_t pid, const std::string& gateway = "a",
                                       bool is_incoming = false) {
  proto::AttachmentPeer peer;
  peer.set_gateway(gateway);
  peer.set_is_incoming(is_incoming);
  if (pid != 0) peer.mutable_process()->set_pid(pid);
  return peer;
}

class TableFixture {
 public:
  using Change = proto::AttachmentChange;
  using Outcome = Result<proto::AttachmentResult>;

  ChangeDecision send_change(const Change& change, ClientId client = kGatewayClient) {
    ChangeDecision decision =
        decide_change(table, change,
                      {client, [this](ClientId id) { return get_liveness(id); },
                       [this] { return ++counter_; }, cluster_version});
    if (decision.action == ChangeDecision::Action::kCommit) table = decision.table;
    return decision;
  }

  Outcome apply(Change change, ClientId client = kGatewayClient) {
    change.set_id(++counter_);
    change.set_volume_name("disk");
    change.set_expected_version(table.version());
    last_change = change;
    const ChangeDecision decision = send_change(change, client);
    if (decision.action == ChangeDecision::Action::kWaitForLiveness) {
      return make_error(ErrorCode::kUnavailable, "waits");
    }
    if (decision.result.error_code() == 0) return decision.result;
    return make_error(static_cast<ErrorCode>(decision.result.error_code()), "{}",
                      decision.result.error_message());
  }

  Outcome open_name(const proto::AttachmentPeer& peer) {
    Change change;
    *change.mutable_open_name()->mutable_peer() = peer;
    change.mutable_open_name()->set_rollback_count(table.rollback_count());
    return apply(change);
  }

  Outcome open_token(const std::string& token, const proto::AttachmentPeer& peer,
                     uint32_t absent_pid = 0) {
    Change change;
    change.mutable_open_token()->set_token(token);
    *change.mutable_open_token()->mutable_peer() = peer;
    change.mutable_open_token()->add_absent_processes()->set_pid(absent_pid);
    return apply(change);
  }

  Outcome open_library(ClientId client, bool is_forced = false) {
    Change change;
    change.mutable_open_library()->set_is_forced(is_forced);
    return apply(change, client);
  }

  Outcome attach(Change::Attach request) {
    if (request.gateway().empty()) request.set_gateway("a");
    Change change;
    *change.mutable_attach() = std::move(request);
    return apply(change);
  }

  Outcome detach(const std::string& name, bool requires_successor = false) {
    Change change;
    change.mutable_detach()->set_name(name);
    change.mutable_detach()->set_requires_successor(requires_successor);
    return apply(change);
  }

  Outcome release(uint64_t generation) {
    Change change;
    change.mutable_release()->set_generation(generation);
    return apply(change);
  }

  Outcome report_exit(uint32_t pid) {
    Change change;
    change.mutable_report_exit()->mutable_process()->set_pid(pid);
    return apply(change);
  }

  Outcome allow_handover() {
    Change change;
    change.mutable_allow_handover();
    return apply(change);
  }

  Outcome unlock() {
    Change change;
    change.mutable_unlock();
    return apply(change);
  }

  // Never returns kNeedsPromotion.
  AccessDecision write(const Outcome& open) {
    const VolumeAccess access = get_volume_access(open.value());
    const ClientId client{open->attachment().client()};
    if (check_write(table, client, access) == AccessDecision::kNeedsPromotion) {
      table = admit_first_write(table, access);
    }
    return check_write(table, client, access);
  }

  AccessDecision read(const Outcome& open) const {
    return check_read(table, ClientId{open.value().attachment().client()},
                      get_volume_access(*open));
  }

  Liveness get_liveness(ClientId client) const {
    const auto found = liveness.find(client);
    return found == liveness.end() ? Liveness::kAlive : found->second;
  }

  proto::AttachmentTable table;
  ClusterVersion cluster_version = kReleaseVersions.max;
  Change last_change;
  std::map<ClientId, Liveness> liveness;

 private:
  uint64_t counter_ = 0;
};

}  // namespace buddy
