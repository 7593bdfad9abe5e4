#pragma once

#include "etcd/launcher/member_launcher.h"

namespace buddy {

// etcd receives its leader's database in a temporary file, and renames that file before Raft learns
// of it. Call this before each of etcd's renames. It deletes every such file that it cannot verify,
// so the rename fails, the member keeps its own log, and the leader repeats the transfer.
Result<> remove_unverified_databases(const EtcdMemberOptions& options, const EtcdMember& self);

}  // namespace buddy
