#pragma once

// Identifies processes through the operating system. Deterministic code does not call this. The
// cost of each function is independent of the number of processes and sockets.

#include <sys/types.h>

#include <string>

#include "runtime/runtime.h"

namespace buddy {

struct LoopContext;

// The process that sent the first unread bytes of a Unix socket with SO_PASSCRED, which is not the
// one that connected if the descriptor has been passed on. 0 if it is outside this pid namespace.
pid_t find_unix_sender(int socket);

// The result has no process if `pid` is 0 or /proc hides it. Fails if the process has exited, and
// after a transient error.
Result<PeerIdentity> inspect_process(pid_t pid);

// For a process that this pid namespace has seen in the boot `boot_id`. Empty without /proc.
std::optional<ProcessId> make_process_id(const std::string& boot_id, uint32_t pid,
                                         uint64_t start_ticks);

// Both as in Runtime.
ProcessState get_process_state(const ProcessId& process);
std::unique_ptr<ProcessWatch> watch_process(LoopContext& context, const ProcessId& process,
                                            std::function<void()> on_exit);

// For example "buddy (pid 71) on host-a".
std::string describe_own_process();

}  // namespace buddy
