#pragma once

// The rules that keep a repeated or delayed administrative change from acting twice, or on the
// result of a later change. rpc/admin.proto describes the exchange.

#include "common/result.h"
#include "control/state/cluster_state.h"

namespace buddy {

// The existing volume that `request` changes, or null.
const std::string* get_changed_volume_name(const proto::AdminRequest& request);
// Whether `request` changes the settings or a server's mode.
bool is_cluster_change(const proto::AdminRequest& request);
// Whether `request` changes the state, and so needs a ticket.
bool needs_ticket(const proto::AdminRequest& request);

// What the log keeps of `request` once it has been applied.
proto::RecordedRequest make_request_record(const proto::AdminRequest& request);
// Records that `request` was refused, so that a delayed copy of it is refused too.
proto::LogEntry make_refusal_entry(const proto::AdminRequest& request, const Error& error);

bool is_request_applied(const ClusterState& state, uint64_t request_id);

// Fails if `request`, which has not been applied, is outdated. Such a failure is permanent.
Result<> check_ticket(const ClusterState& state, const proto::AdminRequest& request);

}  // namespace buddy
