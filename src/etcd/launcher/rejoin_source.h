#pragma once

#include <functional>
#include <vector>

#include "etcd/client/etcd_api.h"

namespace buddy {

// A joining member may receive the leader's database file as it is. Succeeds if that file is intact
// and has every record that another of `peers` has. A leader with a damaged file is asked to hand
// over. Fails with kDamaged if no other member can take over, and otherwise with a retryable error.
// A peer has `status_timing` to answer.
// Calls `on_damage` as soon as the leader's database has proved damaged.
Result<> verify_rejoin_source(const TlsFiles& tls, const std::vector<ListedMember>& peers,
                              CallTiming status_timing, const std::function<void()>& on_damage);

}  // namespace buddy
