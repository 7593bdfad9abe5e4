#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace buddy {

inline constexpr size_t kMaxLogRecordBytes = 512 * kKiB;
// The quota of etcd's database, which no snapshot or backup can exceed.
inline constexpr uint64_t kMaxLogBytes = 8 * kGiB;

struct LogHead {
  uint64_t term = 0;
  uint64_t last_index = 0;  // 0 for an empty log.
  // Committed records after last_index may have been lost with the other members' disks. The next
  // append clears this.
  bool is_truncated = false;

  bool operator==(const LogHead&) const = default;
};

struct LogPage {
  LogHead head;
  // The index of the latest complete snapshot, or 0. Records through it may have been deleted.
  uint64_t snapshot_index = 0;
  // Consecutive records from the requested index; possibly only the first few. Empty if that index
  // is past the head or has been deleted.
  std::vector<std::string> records;
};

struct LogSnapshot {
  uint64_t index = 0;
  std::string data;
};

// The controllers' shared, linearizable log. Production uses etcd and the simulator a model.
//
// Callbacks run on the event loop, never inside the call and never after destruction. Every call
// finishes: `append` and `read` within 1.5 s while the log is unreachable. After an error, a
// write may or may not have been applied, and may still be applied later.
class DurableLog {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  virtual ~DurableLog() = default;

  // While urgent, the log replaces a silent leading member sooner, at the risk of deposing one that
  // has only paused.
  virtual void set_urgent(bool /*is_urgent*/) {}

  virtual void read(uint64_t first_index, Callback<LogPage> callback) = 0;

  // If the head equals `expected`, stores `record` at the next index, sets the head's term to
  // `term`, and reports true. A controller takes over by appending with a higher term.
  virtual void append(LogHead expected, uint64_t term, std::string record,
                      Callback<bool> callback) = 0;

  // Stores a snapshot of any size, then deletes the records through its index and older snapshots.
  // Never replaces a snapshot with a higher index. Does not delay `append` or `read`.
  virtual void write_snapshot(LogSnapshot snapshot, Callback<void> callback) = 0;
  virtual void read_snapshot(Callback<LogSnapshot> callback) = 0;
};

}  // namespace buddy
