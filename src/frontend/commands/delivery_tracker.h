#pragma once

// Follows the replies to one connection's writes with a digest. The primary thereby learns which of
// them the guest could still repeat. See docs/protocol.md, "Repeated writes".

#include <deque>
#include <set>

#include "frontend/commands/block_command.h"
#include "frontend/exports/connection_group.h"

namespace buddy {

class DeliveryTracker {
 public:
  // `handle` and `connection` outlive the tracker.
  DeliveryTracker(Runtime& runtime, ExportHandle& handle, const CommandConnection& connection);

  // Returns the number of a write that is about to be submitted.
  uint64_t add_write();
  // The reply to that write is about to be sent.
  void finish_write(uint64_t number);
  // The connection may hold replies of the gateway's previous process.
  void inherit_replies();
  // Call it before a command, so that this tells the primary of the latest deliveries.
  void check_replies();

  // The guest may never get the remaining replies, and may repeat those writes elsewhere.
  void abandon_replies();
  // The gateway's next process follows the remaining replies.
  void release_replies();

 private:
  struct Reply {
    uint64_t number = 0;
    std::optional<uint64_t> end_bytes;  // At least its end in the connection's output.
  };

  void remove_delivered_replies();
  void remove_write(uint64_t number);
  void report_deliveries(bool needs_notice);

  ExportHandle& handle_;
  GroupDeliveries& group_;
  const CommandConnection& connection_;
  std::multiset<uint64_t> pending_numbers_;  // This connection's part of the group's.
  std::deque<Reply> replies_;
  // Runs from the last reply until a notice has reported every reply.
  const std::unique_ptr<Timer> notice_timer_;
};

}  // namespace buddy
