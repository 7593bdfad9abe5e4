#pragma once

// A truncated copy cannot tell whether the writes that it has dropped were acknowledged. Their
// client can, if it is the only one that could have sent them, and has not restarted.

#include "attachment/attachment_table.h"
#include "replication/replica_host.h"

namespace buddy {

// Whether the key `peer` may write as the client of `attachment`. Any key can claim that client's
// identifier and generation.
bool may_give_evidence(const Principal& peer, const proto::Attachment& attachment);

// Whether `request` shows that the truncated `copy` of a primary has every acknowledged entry. Only
// the primary may ask: a client has one channel to it, so no earlier reply can still arrive.
bool is_truncation_harmless(const CopyState& copy, const PendingRequest& request);

}  // namespace buddy
