#pragma once

#include <functional>

#include "daemon/http/http_server.h"
#include "rpc/admin.pb.h"
#include "runtime/runtime.h"

namespace buddy {

// Executes a read-only administrative request, as Controller::query does.
using QueryFunction = std::function<proto::AdminReply(const proto::AdminRequest&)>;

// The dashboard's page and its /api/summary. The summary is computed at most once a second however
// many browsers ask, because the controller's event loop also serves failovers.
HttpRoutes make_dashboard_routes(Runtime& runtime, QueryFunction query);

}  // namespace buddy
