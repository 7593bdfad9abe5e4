#pragma once

#include <functional>
#include <string_view>
#include <utility>

#include <fmt/format.h>

#include "common/identifiers.h"

namespace buddy {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Records an administrative change with the name of its key. Its rate is not limited.
inline constexpr std::string_view kAuditEvent = "admin_change";

using LogSink = std::function<void(LogLevel, std::string_view event, std::string_view fields)>;

// Routes this process's records of `minimum_level` and above to `sink`. Without a sink, records
// are discarded. Call it before starting threads.
void set_log_sink(LogLevel minimum_level, LogSink sink);

bool is_log_enabled(LogLevel level);
void write_log_record(LogLevel level, std::string_view event, std::string_view fields);

// Logs an event name with "key=value" fields. The daemons' sink limits the rate per event name and
// prints a summary of the rest, so callers may log once per volume.
template <typename... Arguments>
void log_event(LogLevel level, std::string_view event, fmt::format_string<Arguments...> fields,
               Arguments&&... arguments) {
  if (!is_log_enabled(level)) return;
  write_log_record(level, event, fmt::format(fields, std::forward<Arguments>(arguments)...));
}

}  // namespace buddy
