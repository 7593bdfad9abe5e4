#pragma once

// Carries a gateway's clients from the session files of releases up to 0.3.0 to markers.

#include "frontend/gateway.h"

namespace buddy {

// Adds the markers of the sessions, and then renames each file to NAME.converted. It may be
// interrupted and repeated. Fails while another process has one of the files open.
Result<> convert_session_files(const GatewayOptions& options);

// One line for each client in the session files that will not continue. Changes nothing.
Result<std::vector<std::string>> list_upgrade_losses(const GatewayOptions& options);

}  // namespace buddy
