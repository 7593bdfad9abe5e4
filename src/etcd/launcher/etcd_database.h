#pragma once

// The database file of etcd 3.4 or 3.5, which has no checksums of its own.

#include <compare>
#include <set>

#include "common/buffer.h"
#include "common/result.h"
#include "etcd/client/etcd_api.h"

namespace buddy {

// While any alarm is active, etcd rejects every put, even a committed one.
struct EtcdAlarm {
  uint64_t member_identifier = 0;
  uint64_t type = 0;  // NOSPACE or CORRUPT, as etcdserverpb.AlarmType.

  auto operator<=>(const EtcdAlarm&) const = default;
};

struct DatabaseSummary {
  uint64_t consistent_index = 0;               // etcd applies only the Raft entries after it.
  uint64_t consistent_index_offset_bytes = 0;  // Where the file stores it, in big-endian order.
  uint64_t last_record_index = 0;              // Of the control log.
  // The keys that an append compares, with "" for an absent one. Empty during an alarm of etcd,
  // when no append succeeds.
  std::vector<KeyValue> compared_values;
  std::set<EtcdAlarm> alarms;
};

// Verifies the page tree, the encoding of every version of every key, and that the control log is
// intact and complete. Fails with kDamaged.
Result<DatabaseSummary> inspect_database(ByteSpan database);

// Fails with kDamaged if `database` claims a Raft entry after `max_raft_index`, because etcd would
// skip that entry.
Result<> check_consistent_index(const DatabaseSummary& database, uint64_t max_raft_index);

}  // namespace buddy
