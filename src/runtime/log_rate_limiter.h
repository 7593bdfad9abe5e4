#pragma once

#include <map>
#include <string>

#include "common/log.h"
#include "common/units.h"

namespace buddy {

// Passes the first records of each event name in an interval, and replaces the rest with one
// summary. Not thread-safe.
class LogRateLimiter {
 public:
  static constexpr size_t kMaxRecordsPerInterval = 20;

  explicit LogRateLimiter(LogSink output) : output_(std::move(output)) {}

  void write_record(LogLevel level, std::string_view event, std::string_view fields);
  // Writes the summaries and begins a new interval.
  void finish_interval();

 private:
  struct EventState {
    size_t record_count = 0;
    LogLevel last_level = LogLevel::kInfo;
    std::string last_fields;
  };

  LogSink output_;
  std::map<std::string, EventState, std::less<>> events_;
};

}  // namespace buddy
