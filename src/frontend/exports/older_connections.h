#pragma once

// Rules A3 and B7: what the connections that a gateway already has to a volume mean for a new one.

#include "frontend/exports/connection_group.h"

namespace buddy {

struct OlderConnections {
  enum class Verdict {
    kNone,         // The new connection may open an attachment.
    kUndecided,    // Ask again later.
    kSameProcess,  // The new connection joins `group`.
    kOtherClient,  // `group` keeps the attachment that the new connection would open.
  };

  Verdict verdict = Verdict::kNone;
  std::shared_ptr<ConnectionGroup> group;
};

// Closes those of `groups` that the new connection replaces. `name` is a bare name or has a token.
// `table` may be outdated. `wait_duration` is the time since the new connection named the export.
OlderConnections settle_older_connections(const ConnectionGroupTable::GroupList& groups,
                                          const ExportName& name,
                                          const std::optional<ProcessId>& process,
                                          const proto::AttachmentTable& table,
                                          Duration wait_duration);

// Whether the process has a connection that may hold its attachment.
bool has_group(const ConnectionGroupTable::GroupList& groups, const ProcessId& process);

}  // namespace buddy
