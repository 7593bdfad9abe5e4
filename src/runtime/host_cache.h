#pragma once

// The process's last known addresses of host names. A known name never waits for DNS: its entry is
// refreshed in the background, and survives failed lookups. All functions are thread-safe.

#include <functional>
#include <optional>
#include <string>

#include "runtime/socket_address.h"

namespace buddy {

// Never blocks. Returns nothing if `address` has a host name that is not yet known, and starts
// looking it up.
std::optional<Resolution> find_cached_address(const std::string& address);

// Runs `callback` once find_cached_address has a result or the lookup has failed: inside this call,
// or on another thread.
void await_cached_address(const std::string& address, std::function<void(Resolution)> callback);

// Uses the IP address `ip_address` for the host name in `address` until a lookup of it succeeds.
void add_address_hint(const std::string& address, const std::string& ip_address);

// Records that a connection to `resolved`, an address of the host name in `address`, was abandoned
// before it was established. Later resolutions list it last, so that a retry starts with another.
void demote_cached_address(const std::string& address, const SocketAddress& resolved);

// Whether `resolved`, to which a connection for `address` was made, has passed from the host name
// in `address` to another that this process uses with the same port. The connection then leads to
// the wrong process. A changed DNS record alone does not count, because it may be the one in error.
// Call it repeatedly: it refreshes the name only while another name has `resolved`.
bool is_address_reassigned(const std::string& address, const SocketAddress& resolved);

// An IP address by which other machines can reach the host name in `address`. Empty if `address`
// has no host name, or the name is not yet known or has only loopback addresses.
std::string find_address_hint(const std::string& address);

}  // namespace buddy
