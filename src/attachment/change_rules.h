#pragma once

// What each kind of AttachmentChange does to a table. decide_change calls it on a copy, which it
// discards after a refusal.

#include "attachment/attachment_rules.h"

namespace buddy {

// `table` already has the version of the change. Returns the attachment that was opened or
// attached, or null. kUnavailable means that a library client's liveness is unknown.
Result<const proto::Attachment*> apply_change(proto::AttachmentTable& table,
                                              const proto::AttachmentChange& change,
                                              const ChangeContext& context);

}  // namespace buddy
