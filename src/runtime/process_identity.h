#pragma once

// Identifies processes through the operating system. Deterministic code does not call this.

#include <string>

#include "runtime/runtime.h"

namespace buddy {

// Finds the process behind a Unix socket from its credentials, and behind a TCP connection within
// this host if this process may inspect its descriptors. Any other peer is identified by its user
// or its IP address.
PeerIdentity identify_socket_peer(int socket);

// `id` is a PeerIdentity::id with is_process.
bool is_process_running(const std::string& id);

// For example "buddy (pid 71) on host-a".
std::string describe_own_process();

}  // namespace buddy
