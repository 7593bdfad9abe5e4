#pragma once

// A gateway's new process takes over the connections of the old one, each loop from the loop with
// the same index. See docs/upgrades.md and journal/decisions/gateway-replacement.md.
//
// - Only one process has the listeners and the state files, and it decides every open.
// - Only one process serves a ConnectionGroup. The successor opens no export of a volume before it
//   has all of that volume's groups, so the rules that compare connections see all of them.
// - The successor renews a group's attachment before it sends a request, so the primary rejects
//   whatever the predecessor has left in flight.

#include <functional>
#include <vector>

#include "frontend/exports/peer.h"
#include "frontend/replacement.pb.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

struct ReplacementRecord {
  proto::ReplacementMessage message;
  std::vector<FileDescriptor> descriptors;  // At most kMaxRecordDescriptorCount.
};

// Linux's SCM_MAX_FD.
inline constexpr size_t kMaxRecordDescriptorCount = 253;

// One loop's end of the connection to the other process.
struct ReplacementLink {
  EventLoop& loop;
  // Sets the record's loop_index. It never blocks, and discards the record if the process has gone.
  std::function<void(ReplacementRecord)> send;
};

// A connection in the predecessor.
class TransferableConnection {
 public:
  // Whether its guest's memory holds the state of a live migration that has not ended.
  virtual bool is_migrating() const { return false; }
  // Starts no further request. The received ones run to their end.
  virtual void suspend_requests() = 0;
  // Whether the suspended connection has no request left.
  virtual bool is_quiescent() const = 0;
  // Requires is_quiescent(), which then stays true. Repeat it until it returns the connection's
  // state and descriptors. It then has left its group, and has closed in this process.
  virtual std::optional<ReplacementRecord> try_transfer(EventLoop& loop) = 0;

 protected:
  ~TransferableConnection() = default;
};

proto::TransferredPeer encode_peer(const Peer& peer);
Peer decode_peer(const proto::TransferredPeer& encoded);

}  // namespace buddy
