#pragma once

#include <functional>

#include "replication/replica_table.h"

namespace buddy {

// Tracks whether a disk has spare space. See replication/spare_space.h.
class SpareSpaceMonitor {
 public:
  // `on_changed` runs when is_exhausted() has changed, and must not call a replica.
  SpareSpaceMonitor(Store& store, const ReplicaTable& replicas, std::function<void()> on_changed)
      : store_(store), replicas_(replicas), on_changed_(std::move(on_changed)) {}

  bool is_exhausted() const { return is_exhausted_; }

  // Examines every copy. Call it periodically.
  void update();
  // Updates early once the writes since the last update may have taken the spare space.
  void record_write(uint64_t size_bytes);

 private:
  Store& store_;
  const ReplicaTable& replicas_;
  std::function<void()> on_changed_;
  bool is_exhausted_ = false;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace buddy
