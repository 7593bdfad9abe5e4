#pragma once

#include "etcd/launcher/member_launcher.h"
#include "etcd/launcher/start_decision.h"

namespace buddy {

// Whether `self` is an unproven disk that waits only for an unreachable member, beside a running
// one.
bool is_proof_useful(const MemberReport& self, const std::vector<MemberReport>& peers);

// Succeeds if that disk has every entry that the running member knows to be committed, and that
// member has every record that has taken effect. Blocks, with timeouts.
Result<> prove_disk(const EtcdMemberOptions& options, const MemberReport& self,
                    const std::vector<MemberReport>& peers);

}  // namespace buddy
