#pragma once

#include "rpc/admin.pb.h"

namespace buddy {

// For a reply with a ticket. Returns whether `request` took it, and so must be sent again. A
// request keeps its first ticket, because a copy with that one may already have been applied.
inline bool adopt_ticket(proto::AdminRequest& request, const proto::AdminReply& reply) {
  if (request.has_ticket()) return false;
  *request.mutable_ticket() = reply.ticket();
  return true;
}

}  // namespace buddy
