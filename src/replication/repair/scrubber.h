#pragma once

#include <functional>
#include <memory>

#include "common/lifetime.h"
#include "replication/background_window.h"
#include "replication/replica_host.h"

namespace buddy {

// The scrub continues at this block of the first copy from `volume` upwards.
struct ScrubPosition {
  VolumeId volume{};
  uint64_t next_block = 0;
};

// Reads every stored block in turn, so that damage is repaired while the other copy is intact. It
// slows down when its reads have to queue.
class Scrubber {
 public:
  // `limits` must outlive it. `save_position` makes a position durable, for the next process.
  Scrubber(ReplicaHost& host, const BackgroundLimits& limits, ScrubPosition position,
           std::function<void(ScrubPosition)> save_position);

  // An upper limit: a small store is read more slowly. 0 pauses the scrub.
  void set_rate_limit(uint64_t bytes_per_second) { rate_limit_ = bytes_per_second; }
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  // Moves the position to an existing copy. Returns false, and rewinds it, at the end of a pass.
  bool find_next_copy();
  void scan_next_chunk();
  void handle_scan(const ScanResult& result, MonotonicTime start_time);
  void schedule_next_chunk(uint64_t scanned_bytes, MonotonicTime start_time);

  ReplicaHost& host_;
  const BackgroundLimits& limits_;
  ScrubPosition position_;
  std::function<void(ScrubPosition)> save_position_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
  BackgroundWindow window_;
  uint64_t rate_limit_ = 0;
  MonotonicTime save_time_;
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace buddy
