#pragma once

// What a key may do with one volume. A gateway's key without self-attach is confined to the
// attachments of the gateway after which it is named, so it never sees a volume of another host.
// attachment_rules.h then decides among the clients that have the right.

#include "attachment/attachment_table.h"
#include "common/buffer.h"
#include "rpc/client_messages.h"
#include "rpc/principal.h"

namespace buddy {

// For every operation but kChangeAttachments.
bool may_send_request(const Principal& peer, const proto::AttachmentTable& table,
                      const ClientRequest& request);

// Whether a request may have any effect beyond its refusal. `payload` is the request's.
bool may_affect_volume(const Principal& peer, const proto::AttachmentTable& table,
                       const ClientRequest& request, ByteSpan payload);

// A client's identifier is a secret, because whoever connects under it counts as that client. This
// replaces those that `peer` has no right to use with values that are of no use.
void mask_foreign_clients(const Principal& peer, proto::AttachmentResult& result);

// The error is for the sender.
Result<> check_change_right(const Principal& peer, const proto::AttachmentTable& table,
                            const proto::AttachmentChange& change);

}  // namespace buddy
