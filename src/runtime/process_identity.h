#pragma once

// Identifies processes through the operating system. Deterministic code does not call this.
// An identity is empty if this process lacks the descriptors to determine it. A process that may be
// a proxy gets a parent_id, as a proxy's child does.

#include <string>
#include <string_view>

#include "runtime/runtime.h"

namespace buddy {

// Starts the PeerIdentity::id of a sender in another pid namespace, whose program is unknown.
inline constexpr std::string_view kHiddenProcessPrefix = "user ";

// Identifies the process that sent the first unread bytes of a Unix socket with SO_PASSCRED, which
// is not the one that connected if the descriptor has been passed on. Before Linux 6.9, a process
// outside this pid namespace is identified only by its user.
PeerIdentity identify_unix_sender(int socket);

// Finds the process behind a TCP connection within this host, if this process may inspect its
// descriptors. Any other peer is identified by its IP address.
PeerIdentity identify_tcp_peer(int socket);

// Whether the other socket of a TCP connection within this network namespace has stopped sending.
bool has_local_tcp_peer_closed(int socket);

// `id` is a PeerIdentity::id with is_process, or a parent_id, as seen from this pid namespace and
// by this user.
ProcessState get_process_state_by_id(const std::string& id);
// `origin` may come from any observer.
ProcessState get_process_state(const PeerOrigin& origin);

// For example "buddy (pid 71) on host-a".
std::string describe_own_process();

}  // namespace buddy
