#pragma once

// The files of a stopped etcd 3.4 or 3.5.

#include <filesystem>
#include <optional>
#include <set>

#include "common/result.h"
#include "etcd/client/etcd_api.h"
#include "etcd/launcher/etcd_database.h"
#include "etcd/launcher/start_decision.h"

namespace buddy {

struct WriteAheadLogSummary {
  RaftPosition position;
  RaftPosition snapshot_position;  // Of the snapshot that etcd would start from, or zeros.
  uint64_t cluster_identifier = 0;
  uint64_t member_identifier = 0;
  std::optional<uint64_t> unapplied_append_index;  // See UnappliedAppendFinder.
  // Later entries may be uncommitted, and applying them again leaves every key's value unchanged.
  uint64_t replay_index = 0;
};

// Verifies every record's checksum, allowing a torn tail. Fails with kNotFound or kDamaged.
// `compared_values` is DatabaseSummary::compared_values.
Result<WriteAheadLogSummary> inspect_write_ahead_log(const std::filesystem::path& directory,
                                                     std::vector<KeyValue> compared_values);

// Appends an entry that puts `marker`, which etcd then applies before any client's request, and
// marks every entry as committed. etcd persists its commit index lazily, and --force-new-cluster
// drops the entries after it, although they may have been acknowledged. Also makes this member a
// voter, because that option removes every other one.
//
// etcd would reject `marker` during an alarm, so earlier entries deactivate `database_alarms` and
// every alarm that the log names.
//
// Fails without a change if the log removes this member, because etcd never adds it again.
Result<> commit_write_ahead_log(const std::filesystem::path& directory, const KeyValue& marker,
                                const std::set<EtcdAlarm>& database_alarms);

// Verifies the file with etcd's membership as of `position`. Fails with kDamaged.
Result<> inspect_raft_snapshot(const std::filesystem::path& directory, RaftPosition position);

}  // namespace buddy
