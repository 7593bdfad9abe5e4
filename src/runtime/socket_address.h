#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace buddy {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6]:port".
Result<HostAndPort> parse_host_and_port(const std::string& address);

// Returns "host:port", or "[host]:port" for an IPv6 address.
std::string join_address(const std::string& host, uint32_t port);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int get_family() const { return storage.ss_family; }
  // For IPv4 and IPv6.
  void set_port(uint16_t port);
};

// Without the port.
std::string format_ip_address(const SocketAddress& address);
// The IP addresses of this machine's interfaces.
std::vector<std::string> list_interface_addresses();

// On success the list is not empty.
using Resolution = Result<std::vector<SocketAddress>>;

// The path of a "unix:/path" address.
std::optional<std::string> get_unix_path(const std::string& address);

// Whether `address` contains a host name, so that resolve_address may block.
bool has_host_name(const std::string& address);
Resolution resolve_address(const std::string& address);

bool is_wildcard_host(const std::string& host);
// The host to listen on for the advertised `address`. A host name may resolve to a loopback address
// on its own machine, so it selects all interfaces, with IPv6 if the kernel has it.
std::string select_listen_host(const std::string& address);

// Whether `address` is a Unix socket or an IPv4 or IPv6 loopback address.
bool is_local_address(const SocketAddress& address);
// Whether the two have the same IPv4 or IPv6 address, whatever their ports.
bool have_same_host(const SocketAddress& left, const SocketAddress& right);

// The family is AF_UNSPEC if the socket has no such address.
SocketAddress get_own_address(int socket);
SocketAddress get_peer_address(int socket);

}  // namespace buddy
