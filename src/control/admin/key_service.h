#pragma once

// The leader's part of `buddy key`. Every controller enforces the result: see ConnectionTable.

#include "control/leader_context.h"

namespace buddy {

// Returns what `change` merges into ClusterState::keys. `key_name` is the requester's.
Result<proto::KeyRecords> plan_key_change(LeaderContext& context, const proto::KeyChange& change,
                                          const std::string& key_name);

proto::KeyReport report_keys(LeaderContext& context, const proto::ListKeys& request);

// A server returns the revocations that a controller once sent it, if the log has since lost them
// to a restore. This logs them again.
void recover_revocations(LeaderContext& context, const proto::KeyRecords& records);

}  // namespace buddy
