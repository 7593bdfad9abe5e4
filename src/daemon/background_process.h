#pragma once

// Daemons that outlive the command that starts them.
//
// A daemon holds a POSIX record lock on its lock file for as long as it lives. The kernel reports
// the holder, so a reused pid, a zombie or a reboot cannot be mistaken for a running daemon, and no
// daemon can be started twice.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace buddy {

struct LaunchRequest {
  std::filesystem::path executable;
  std::vector<std::string> arguments;
  std::filesystem::path lock_path;
  std::filesystem::path log_path;                // Output is appended.
  std::filesystem::path network_namespace_path;  // Optional.
  // Whether the daemon calls notify_ready.
  bool is_readiness_reported = true;
  // Whether to raise its CPU priority, which takes effect only with CAP_SYS_NICE.
  bool is_prioritized = false;
};

// Returns when each process is ready or has exited, or after a timeout.
Result<> launch_processes(const std::vector<LaunchRequest>& requests);

// Returns only in a new, orphaned process. The caller exits with 0 once that calls notify_ready, or
// with 1 if it exits before. Call it before any thread starts.
Result<> detach_when_ready();

// Tells launch_processes, detach_when_ready or systemd that this daemon has started.
void notify_ready();
// Tells systemd that this process is now the main one of its unit. Does nothing outside a unit.
void notify_main_process();

std::optional<pid_t> find_lock_holder(const std::filesystem::path& lock_path);
// Like find_lock_holder, but omits a process that has been killed and is still exiting.
std::optional<pid_t> find_running_process(const std::filesystem::path& lock_path);

// Polls `condition`, and returns false if it is still false after `timeout`.
bool wait_until(const std::function<bool()>& condition, Duration timeout);

}  // namespace buddy
