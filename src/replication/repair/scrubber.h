#pragma once

#include <functional>
#include <memory>

#include "replication/replica_host.h"
#include "replication/role/read_queue.h"

namespace buddy {

// The scrub continues at this block of the first copy from `volume` upwards.
struct ScrubPosition {
  VolumeId volume{};
  uint64_t next_block = 0;
};

// Reads every stored block in turn, so that damage is repaired while the other copy is intact.
class Scrubber {
 public:
  // `save_position` makes a position durable, for the next process.
  Scrubber(ReplicaHost& host, ScrubPosition position,
           std::function<void(ScrubPosition)> save_position);

  // An upper limit: a small store is read more slowly. 0 pauses the scrub.
  void set_rate_limit(uint64_t bytes_per_second) { rate_limit_ = bytes_per_second; }
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  // Moves the position to an existing copy. Returns false, and rewinds it, at the end of a pass.
  bool find_next_copy();
  void scan_next_chunk();
  void start_scan(const std::function<void(ScanResult)>& on_finished);
  void handle_scan(const ScanResult& result, MonotonicTime start_time);
  void schedule_next_chunk(uint64_t scanned_bytes, MonotonicTime start_time);

  ReplicaHost& host_;
  ScrubPosition position_;
  std::function<void(ScrubPosition)> save_position_;
  std::unique_ptr<Timer> timer_;
  ReadQueue reads_{host_.get_disk_scheduler(), VolumeId{}, DiskScheduler::Class::kBackground};
  uint64_t rate_limit_ = 0;
  MonotonicTime save_time_;
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace buddy
