#include "runtime/tcp_traffic.h"

// The tcp_info of <netinet/tcp.h> lacks the counters, and the two headers conflict.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace buddy {
namespace {

std::optional<tcp_info> read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

}  // namespace

SegmentCounts count_tcp_segments(int socket) {
  const tcp_info info = read_tcp_info(socket).value_or(tcp_info{});
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans, info.tcpi_dsack_dups};
}

std::optional<StreamTraffic> measure_tcp_traffic(int socket, bool is_ipv6) {
  const std::optional<tcp_info> info = read_tcp_info(socket);
  if (!info) return std::nullopt;
  // Ethernet, IP, and TCP with timestamps.
  const uint64_t header_bytes = 14 + (is_ipv6 ? 40 : 20) + 32;
  return StreamTraffic{info->tcpi_bytes_sent + info->tcpi_segs_out * header_bytes,
                       info->tcpi_bytes_received + info->tcpi_segs_in * header_bytes};
}

}  // namespace buddy
