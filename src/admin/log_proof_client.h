#pragma once

#include "config/client_config.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Asks every controller for the proof of control/membership/log_witness.h, and blocks briefly for
// the first. The error lists each controller's reason.
Result<proto::LogProof> fetch_log_proof(const ClientConfig& cluster);

}  // namespace buddy
