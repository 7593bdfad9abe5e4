#pragma once

// A gateway may run on several event loops. Each is a Gateway of its own, and owns the volumes
// whose names select it, with their sessions and attachments. Loop 0 accepts every connection. When
// a client names a volume, its connection moves to that volume's loop.

#include <atomic>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace buddy {

// A connection in the middle of its handshake.
struct MovedConnection {
  size_t loop_index = 0;
  size_t address_index = 0;  // In GatewayOptions::listen_addresses.
  // The client's flags, the options that set its state, and what has not been handled.
  std::vector<std::byte> input;
  size_t answered_option_count = 0;
  PeerIdentity peer;
};

// Thread-safe.
class LoopGroup {
 public:
  // Never changes between two starts, because each loop has its own session files.
  virtual size_t select_loop(const std::string& volume_name) const = 0;
  // Called on the loop `source_index`, whose paused `stream` carries the connection. If it returns
  // true, the stream is unusable, and the connection reaches Gateway::adopt_connection or closes.
  virtual bool try_move_connection(size_t source_index, Stream& stream,
                                   const MovedConnection& connection) = 0;

  // Of all loops, for the limits.
  std::atomic<size_t> connection_count = 0;
  std::atomic<uint64_t> buffer_bytes = 0;

 protected:
  ~LoopGroup() = default;
};

}  // namespace buddy
