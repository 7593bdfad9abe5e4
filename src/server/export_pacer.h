#pragma once

#include <deque>

#include "server/client_sessions.h"
#include "server/leased_pacer.h"

namespace buddy {

// Holds the replies to the imports of other cells, and sends them in order at the rate of this
// disk's flow to kExportTarget. The importers' leases do not cover this server and its rack.
//
// Each importer's window bounds its held replies. It pays for replies, not for requests, because a
// slow disk finishes many requests at once.
class ExportPacer {
 public:
  ExportPacer(ReplicaHost& host, ClientSessions& clients);

  static bool is_export(const PendingRequest& request, const ClientReply& reply);
  void add_reply(const PendingRequest& request, const ClientReply& reply, Buffer payload);
  void apply_lease(const proto::RateLease& lease);
  // Drops the replies of closed sessions, and renews the demand. Call it periodically.
  void update_demand();

 private:
  struct HeldReply {
    uint64_t session = 0;
    Operation operation{};
    ClientReply reply;
    Buffer payload;
    MonotonicTime hold_start_time{};
  };

  void send_replies();

  ReplicaHost& host_;
  ClientSessions& clients_;
  LeasedPacer pacer_{kExportTarget};
  std::deque<HeldReply> replies_;
  MonotonicTime next_demand_time_ = MonotonicTime::min();
  std::unique_ptr<Timer> send_timer_;
};

}  // namespace buddy
