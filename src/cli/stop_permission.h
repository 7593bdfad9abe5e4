#pragma once

#include <functional>
#include <string>

#include "admin/admin_client.h"

namespace buddy {

// Asks the leader until the processes may stop, or `timeout` has passed, and returns its last
// verdict. `on_wait` gets each earlier refusal.
Result<proto::StopVerdict> wait_for_stop_verdict(
    AdminClient& client, const proto::CheckStop& selection, Duration timeout,
    const std::function<void(const std::string&)>& on_wait);

// Fails with the obstacles of `verdict`.
Result<> check_stop_verdict(const proto::StopVerdict& verdict);

}  // namespace buddy
