#pragma once

#include <cstdint>

namespace buddy {

struct GatewayCounters {
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t error_reply_count = 0;
  // Connections closed because a request timed out, or the volume was fenced or deleted.
  uint64_t aborted_connection_count = 0;
  uint64_t refused_connection_count = 0;
};

}  // namespace buddy
