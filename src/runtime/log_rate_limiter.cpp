#include "runtime/log_rate_limiter.h"

namespace buddy {

void LogRateLimiter::write_record(LogLevel level, std::string_view event, std::string_view fields) {
  if (event == kAuditEvent) return output_(level, event, fields);
  auto entry = events_.find(event);
  if (entry == events_.end()) entry = events_.emplace(event, EventState()).first;
  EventState& state = entry->second;
  if (++state.record_count <= kMaxRecordsPerInterval) {
    output_(level, event, fields);
    return;
  }
  state.last_level = level;
  state.last_fields = fields;
}

void LogRateLimiter::finish_interval() {
  for (const auto& [event, state] : events_) {
    if (state.record_count <= kMaxRecordsPerInterval) continue;
    output_(state.last_level, event,
            fmt::format("suppressed_count={} last: {}", state.record_count - kMaxRecordsPerInterval,
                        state.last_fields));
  }
  events_.clear();
}

}  // namespace buddy
