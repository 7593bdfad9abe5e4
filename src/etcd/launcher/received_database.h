#pragma once

#include "etcd/launcher/member_launcher.h"

namespace buddy {

// etcd receives its leader's database in a temporary file, and renames that file before Raft learns
// of it. Call this before each of etcd's renames. It deletes every such file that it cannot verify,
// so the rename fails, the member keeps its own log, and the leader repeats the transfer.
// `is_vote_needed` carries from call to call whether the others could not commit without `self`.
Result<> remove_unverified_databases(const EtcdMemberOptions& options, const EtcdMember& self,
                                     bool& is_vote_needed);

}  // namespace buddy
