#pragma once

#include <cstdint>

namespace buddy {

// What the kernel has told a process about a connection's peer. How much that is depends on the
// observer's namespaces and user, so two observations of one client can differ. A field is 0 if it
// is unknown. Stored as it is.
struct PeerOrigin {
  // For a peer that may only forward another's connection.
  PeerOrigin omit_process() const {
    return {boot_hash, network_namespace, observation_ticks, is_remote};
  }

  // Of the observer. Without boot_hash, nothing is known.
  uint32_t boot_hash = 0;
  uint32_t network_namespace = 0;
  uint64_t observation_ticks = 0;  // Clock ticks since the boot.
  // The connection comes from outside network_namespace.
  uint32_t is_remote = 0;

  // Of the peer's process. `pid` is valid only in pid_namespace, which is the observer's.
  uint32_t pid = 0;
  uint32_t pid_namespace = 0;
  uint32_t pidfd_inode = 0;  // The same in every namespace. Needs Linux 6.9.
  uint64_t start_ticks = 0;
};

// Whether the observations prove one process.
inline bool is_same_process(const PeerOrigin& left, const PeerOrigin& right) {
  return left.boot_hash == right.boot_hash && left.pidfd_inode != 0 &&
         left.pidfd_inode == right.pidfd_inode;
}

// Whether both observations can be of one process on the observers' host.
inline bool may_be_same_process(const PeerOrigin& left, const PeerOrigin& right) {
  if (left.boot_hash == 0 || left.boot_hash != right.boot_hash) return false;
  if (left.pidfd_inode != 0 && right.pidfd_inode != 0) return is_same_process(left, right);
  if (left.pid != 0 && left.pid_namespace == right.pid_namespace && left.pid != right.pid) {
    return false;
  }
  if (left.network_namespace == right.network_namespace && left.is_remote != right.is_remote) {
    return false;
  }
  const auto get_max_start_ticks = [](const PeerOrigin& origin) {
    return origin.start_ticks != 0 ? origin.start_ticks : origin.observation_ticks;
  };
  return left.start_ticks <= get_max_start_ticks(right) &&
         right.start_ticks <= get_max_start_ticks(left);
}

enum class ProcessState { kUnknown, kRunning, kEnded };

}  // namespace buddy
