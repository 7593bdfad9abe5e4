#include "runtime/socket_address.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <cstring>

#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

SocketAddress copy_address(const void* source, socklen_t size) {
  SocketAddress address{.size = size};
  std::memcpy(&address.storage, source, size);
  return address;
}

Resolution resolve_unix_path(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(address.sun_path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "socket path \"{}\" has {} bytes, expected 1 to {}", path, path.size(),
                      sizeof(address.sun_path) - 1);
  }
  path.copy(address.sun_path, path.size());
  return std::vector{copy_address(&address, sizeof(address))};
}

}  // namespace

Result<HostAndPort> parse_host_and_port(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index != std::string::npos) {
    HostAndPort parsed{.host = address.substr(0, colon_index)};
    const bool has_brackets = parsed.host.starts_with('[') && parsed.host.ends_with(']');
    if (has_brackets) parsed.host = parsed.host.substr(1, parsed.host.size() - 2);
    const char* end = address.data() + address.size();
    const auto port = std::from_chars(address.data() + colon_index + 1, end, parsed.port);
    if (port.ec == std::errc() && port.ptr == end && !parsed.host.empty() &&
        (has_brackets || parsed.host.find(':') == std::string::npos)) {
      return parsed;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid address \"{}\", expected host:port or [IPv6]:port", address);
}

std::string join_address(const std::string& host, uint32_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

void SocketAddress::set_port(uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in*>(&storage)->sin_port = htons(port);
}

std::string format_ip_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(address.get(), address.size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  const std::string_view host = text.data();
  return std::string(host.substr(0, host.find('%')));  // A scope is valid on one machine only.
}

std::vector<std::string> list_interface_addresses() {
  std::vector<std::string> addresses;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    addresses.push_back(format_ip_address(copy_address(
        entry->ifa_addr, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6))));
  }
  freeifaddrs(first);
  return addresses;
}

std::optional<std::string> get_unix_path(const std::string& address) {
  if (!address.starts_with(kUnixPrefix)) return std::nullopt;
  return address.substr(kUnixPrefix.size());
}

bool has_host_name(const std::string& address) {
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  if (get_unix_path(address) || !parsed) return false;
  in6_addr binary{};
  return inet_pton(AF_INET, parsed->host.c_str(), &binary) != 1 &&
         inet_pton(AF_INET6, parsed->host.c_str(), &binary) != 1;
}

Resolution resolve_address(const std::string& address) {
  if (const auto path = get_unix_path(address)) return resolve_unix_path(*path);
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  if (!parsed) return tl::unexpected(parsed.error());

  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int status =
      getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &first);
  if (status != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", parsed->host,
                      gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(copy_address(entry->ai_addr, entry->ai_addrlen));
  }
  freeaddrinfo(first);
  return addresses;
}

bool is_wildcard_host(const std::string& host) {
  return host == "0.0.0.0" || host == "::";
}

std::string select_listen_host(const std::string& address) {
  std::string host = parse_host_and_port(address).value_or(HostAndPort{}).host;
  if (!has_host_name(address)) return host;
  if (host == "localhost") return "127.0.0.1";
  return FileDescriptor(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)).is_open() ? "::"
                                                                                   : "0.0.0.0";
}

bool is_local_address(const SocketAddress& address) {
  if (address.get_family() == AF_INET) {
    const in_addr& host = reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr;
    return ntohl(host.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  if (address.get_family() == AF_INET6) {
    const in6_addr& host = reinterpret_cast<const sockaddr_in6*>(address.get())->sin6_addr;
    constexpr size_t kMappedAddressOffset = 12;
    return IN6_IS_ADDR_LOOPBACK(&host) ||
           (IN6_IS_ADDR_V4MAPPED(&host) && host.s6_addr[kMappedAddressOffset] == IN_LOOPBACKNET);
  }
  return address.get_family() == AF_UNIX;
}

bool have_same_host(const SocketAddress& left, const SocketAddress& right) {
  if (left.get_family() != right.get_family()) return false;
  if (left.get_family() == AF_INET) {
    return reinterpret_cast<const sockaddr_in*>(left.get())->sin_addr.s_addr ==
           reinterpret_cast<const sockaddr_in*>(right.get())->sin_addr.s_addr;
  }
  return left.get_family() == AF_INET6 &&
         IN6_ARE_ADDR_EQUAL(&reinterpret_cast<const sockaddr_in6*>(left.get())->sin6_addr,
                            &reinterpret_cast<const sockaddr_in6*>(right.get())->sin6_addr);
}

SocketAddress get_own_address(int socket) {
  SocketAddress address{.size = sizeof(address.storage)};
  getsockname(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

SocketAddress get_peer_address(int socket) {
  SocketAddress address{.size = sizeof(address.storage)};
  getpeername(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

}  // namespace buddy
