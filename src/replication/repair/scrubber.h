#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replication/repair/block_repairer.h"

namespace buddy {

// Reads every stored block in turn, so that damage is repaired while the other copy is intact.
class Scrubber {
 public:
  using SourceLister = std::function<std::vector<DiskId>(VolumeId)>;

  // `list_sources` names the other copies of a volume.
  Scrubber(ReplicaHost& host, SourceLister list_sources);

  // An upper limit: a small store is read more slowly. 0 pauses the scrub.
  void set_rate_limit(uint64_t bytes_per_second) { rate_limit_ = bytes_per_second; }
  // Blocks that could not be repaired, in the current pass or the previous one.
  uint64_t get_damaged_block_count() const {
    return std::max(damaged_count_, previous_damaged_count_);
  }
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void start_pass();
  void scan_next_chunk();
  void handle_scan(VolumeId volume, const ScanResult& result);
  void schedule_next_chunk(uint64_t scanned_bytes);

  ReplicaHost& host_;
  SourceLister list_sources_;
  std::unique_ptr<Timer> timer_;
  uint64_t rate_limit_ = 0;
  std::vector<VolumeId> remaining_volumes_;  // The current one is last.
  uint64_t next_block_ = 0;
  uint64_t damaged_count_ = 0;
  uint64_t previous_damaged_count_ = 0;
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace buddy
