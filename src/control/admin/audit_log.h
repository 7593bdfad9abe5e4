#pragma once

#include "common/log.h"
#include "common/result.h"
#include "rpc/admin.pb.h"

namespace buddy {

// Call before the change can become durable, so that no crash leaves a change without a record.
inline void log_admin_change(proto::AdminRequest request, const Result<>& result) {
  if (!is_log_enabled(LogLevel::kInfo)) return;
  const std::string key_name = request.key_name();
  request.clear_key_name();
  request.clear_request_id();
  request.clear_ticket();
  if (request.has_restore_backup()) request.mutable_restore_backup()->clear_data();
  log_event(LogLevel::kInfo, kAuditEvent, "key={} outcome={} request={{{}}}", key_name,
            result ? "accepted" : "refused", request.ShortDebugString());
}

}  // namespace buddy
