#include "common/log.h"

namespace buddy {
namespace {

LogLevel enabled_level = LogLevel::kError;
LogSink current_sink;

}  // namespace

void set_log_sink(LogLevel minimum_level, LogSink sink) {
  enabled_level = minimum_level;
  current_sink = std::move(sink);
}

bool is_log_enabled(LogLevel level) {
  return current_sink && level >= enabled_level;
}

void write_log_record(LogLevel level, std::string_view event, std::string_view fields) {
  current_sink(level, event, fields);
}

}  // namespace buddy
