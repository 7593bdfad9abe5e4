#pragma once

// A gateway may run on several event loops. Each is a Gateway of its own, and owns the volumes
// whose names select it, with their markers and attachments. Loop 0 accepts every connection. When
// a client names a volume, its connection moves to that volume's loop.

#include <atomic>
#include <string>
#include <vector>

#include "frontend/exports/peer.h"
#include "frontend/memory_budget.h"
#include "runtime/runtime.h"

namespace buddy {

// What the answered options of a handshake have set.
struct NbdOptionState {
  bool has_structured_replies = false;
  // The selected metadata contexts, and the export for which they were selected.
  std::vector<std::string> context_names;
  std::string context_export_name;
};

// A connection in the middle of its handshake.
struct MovedConnection {
  size_t loop_index = 0;
  // The client's flags, the option that named the volume, and what has not been handled.
  std::vector<std::byte> input;
  NbdOptionState options;
  Peer peer;
};

// Thread-safe.
class LoopGroup {
 public:
  // Never changes between two starts, because each loop has its own markers.
  virtual size_t select_loop(const std::string& volume_name) const = 0;
  // Called on the loop `source_index`, whose paused `stream` carries the connection. If it returns
  // true, the stream is unusable, and the connection reaches Gateway::adopt_connection or closes.
  virtual bool try_move_connection(size_t source_index, Stream& stream,
                                   const MovedConnection& connection) = 0;

  // Of all loops, for the limits.
  std::atomic<size_t> connection_count = 0;
  MemoryBudget::Totals memory_totals;

 protected:
  ~LoopGroup() = default;
};

}  // namespace buddy
