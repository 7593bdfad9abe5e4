#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace buddy {

// See Stream::measure_traffic. Empty unless `socket` is a TCP socket.
std::optional<StreamTraffic> measure_tcp_traffic(int socket, bool is_ipv6);
// See Stream::count_segments.
SegmentCounts count_tcp_segments(int socket);

}  // namespace buddy
