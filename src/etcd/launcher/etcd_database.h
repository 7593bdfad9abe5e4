#pragma once

// The database file of etcd 3.4 or 3.5, which has no checksums of its own.

#include "common/buffer.h"
#include "common/result.h"

namespace buddy {

struct DatabaseSummary {
  uint64_t consistent_index = 0;   // etcd applies only the Raft entries after it.
  uint64_t last_record_index = 0;  // Of the control log.
};

// Verifies the page tree, the encoding of every version of every key, and that the control log is
// intact and complete. The database must claim no Raft entry after `max_raft_index`, because etcd
// would skip those. Fails with kDamaged.
Result<DatabaseSummary> inspect_database(ByteSpan database, uint64_t max_raft_index);

}  // namespace buddy
