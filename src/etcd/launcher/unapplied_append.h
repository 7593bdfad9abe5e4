#pragma once

#include <optional>
#include <string>
#include <vector>

#include "etcd/client/etcd_api.h"

namespace buddy {

// Finds the first append in a Raft log whose comparisons hold in a given database.
//
// A controller compares only with a head that was committed before, and a successful append
// replaces that head for good. So a database that has applied an append never satisfies it.
class UnappliedAppendFinder {
 public:
  // `compared_values` is DatabaseSummary::compared_values.
  explicit UnappliedAppendFinder(std::vector<KeyValue> compared_values)
      : compared_values_(std::move(compared_values)) {}

  // Call it in the order of the write-ahead log. An entry replaces those at and after its `index`.
  // `request` is etcd's InternalRaftRequest, or empty for another kind of entry.
  void add_entry(uint64_t index, std::string_view request);
  // The leader's snapshot has replaced the log, whose last entries may never have been committed.
  void discard_entries() { append_index_.reset(); }

  // Of the last entry that deactivates an alarm, or 0.
  uint64_t get_alarm_end_index() const { return alarm_end_index_; }
  std::optional<uint64_t> get_append_index() const { return append_index_; }

 private:
  bool is_satisfied(const std::string& transaction) const;

  std::vector<KeyValue> compared_values_;
  std::optional<uint64_t> append_index_;
  uint64_t alarm_end_index_ = 0;
};

}  // namespace buddy
