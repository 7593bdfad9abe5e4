#pragma once

#include <memory>
#include <vector>

#include "replication/replica_host.h"

namespace buddy {

// Reads every stored block in turn, so that damage is repaired while the other copy is intact.
class Scrubber {
 public:
  explicit Scrubber(ReplicaHost& host);

  // An upper limit: a small store is read more slowly. 0 pauses the scrub.
  void set_rate_limit(uint64_t bytes_per_second) { rate_limit_ = bytes_per_second; }
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void start_pass();
  void scan_next_chunk();
  void handle_scan(VolumeId volume, const ScanResult& result);
  void schedule_next_chunk(uint64_t scanned_bytes);

  ReplicaHost& host_;
  std::unique_ptr<Timer> timer_;
  uint64_t rate_limit_ = 0;
  std::vector<VolumeId> remaining_volumes_;  // The current one is last.
  uint64_t next_block_ = 0;
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace buddy
