#pragma once

// Through which gateways the client of an attachment can reach its volume.

#include "attachment/attachment_table.h"

namespace buddy {

// Of each list in a preemptible token.
inline constexpr int kMaxListedGatewayCount = 16;

// Whether a client of `gateway` may read or write with the attachment, now or after a reconnect.
bool may_be_used_at(const proto::Attachment& attachment, const std::string& gateway);

// Whether `table` proves that a gateway has this name.
bool names_gateway(const proto::AttachmentTable& table, const std::string& gateway);

// Fails, with the remedy, if may_be_used_at holds for an attachment.
Result<> check_detached_from(const proto::AttachmentTable& table, const std::string& volume_name,
                             const std::string& gateway);

// The rest is for preemptible tokens.
bool is_gateway_fenced(const proto::Attachment& token, const std::string& gateway);
// For a new token.
void begin_known_gateways(proto::Attachment& token);
// The token is attached or opened at `gateway`, which ends that gateway's fence.
void admit_gateway(proto::Attachment& token, const std::string& gateway);
// Has no effect if the token's list is full.
void fence_gateway(proto::Attachment& token, const std::string& gateway);

}  // namespace buddy
