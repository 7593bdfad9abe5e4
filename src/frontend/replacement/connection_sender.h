#pragma once

#include <map>

#include "common/lifetime.h"
#include "frontend/gateway_context.h"
#include "frontend/replacement/replacement_link.h"

namespace buddy {

// One loop's part of a replacement in the predecessor. It serves each group until the successor
// requests that, so a volume that the successor cannot reach delays no other.
class ConnectionSender {
 public:
  struct Handlers {
    // The connections that have no export yet.
    std::function<std::vector<TransferableConnection*>()> list_handshakes;
    // Every group has been announced, and the state files are closed.
    std::function<void()> on_released;
    // The successor has started, and no group or handshake remains.
    std::function<void()> on_finished;
  };

  ConnectionSender(GatewayContext& context, ReplacementLink link, Handlers handlers);

  void handle_message(const proto::ReplacementMessage& message);

 private:
  struct PendingGroup {
    std::shared_ptr<ConnectionGroup> group;
    std::optional<MonotonicTime> suspension_time;
    std::unique_ptr<Timer> timer;
  };

  void poll_handshakes();
  void announce_groups();
  // Returns false while a migration of its guest must first end in this process.
  bool try_suspend_group(PendingGroup& pending);
  void poll_group(uint64_t id);
  void try_transfer(TransferableConnection& connection, uint64_t group_id);
  Duration get_poll_interval(MonotonicTime start_time) const;

  GatewayContext& context_;
  const ReplacementLink link_;
  const Handlers handlers_;
  const MonotonicTime start_time_;
  bool has_announced_ = false;
  bool has_successor_started_ = false;
  bool does_successor_continue_migrations_ = false;
  std::map<uint64_t, PendingGroup> groups_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace buddy
