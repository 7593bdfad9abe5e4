#pragma once

#include <netinet/in.h>
#include <sys/types.h>

namespace buddy {

// Whether the process may forward the connections of others, instead of being an NBD client itself.
// Nothing in a proxy's bytes shows that, so this judges by its command line and its other sockets.
// True for a process that cannot be inspected, unless its command line is that of a known client.
// `gateway_port` is the TCP port that it has connected to, in network byte order, or 0.
bool may_be_proxy(pid_t pid, in_port_t gateway_port);

}  // namespace buddy
