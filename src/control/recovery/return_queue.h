#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "common/identifiers.h"
#include "health/load_meter.h"

namespace buddy {

// Admits the reconfigurations that move volumes back after an outage, by the spare capacity of
// their servers and the leader. Each costs both members durable writes and messages, pauses its
// volume, and is followed by a fill and a release.
class ReturnQueue {
 public:
  // A disk has a turn every `max_interval`, or as often as finishes its volumes in `max_duration`.
  struct Pace {
    Duration max_interval;
    Duration max_duration;
  };
  // By LoadLevel. A saturated disk still has turns, because each relieves it of a volume.
  static constexpr std::array<Pace, 4> kPaces{
      {{5ms, 27s}, {20ms, 27s}, {400ms, 2min}, {400ms, 6min}}};

  // The volumes of about one server. More would load the returned disks before their reports show
  // it, so light load then has the interval of kBusy.
  static constexpr size_t kMaxLightCount = 200;

  explicit ReturnQueue(std::function<LoadLevel(VolumeId)> get_load_level)
      : get_load_level_(std::move(get_load_level)) {}

  // Replaces the volume's entry for that disk.
  void push(DiskId disk, VolumeId volume, uint64_t urgency);
  // Returns the most urgent volume of a disk whose turn it is.
  std::optional<VolumeId> pop(MonotonicTime now);
  bool is_idle() const { return turns_.empty(); }
  Duration estimate_remaining_time() const;

 private:
  struct Backlog {
    std::map<VolumeId, uint64_t> urgencies;
    std::set<std::pair<uint64_t, VolumeId>, std::greater<>> order;
    size_t peak_count = 0;
  };

  // After the first volume of `backlog`, which is not empty.
  Duration get_interval(const Backlog& backlog) const;

  std::function<LoadLevel(VolumeId)> get_load_level_;
  // A disk has a backlog, which may be empty, for as long as it has a turn.
  std::map<DiskId, Backlog> backlogs_;
  std::set<std::pair<MonotonicTime, DiskId>> turns_;
  size_t total_peak_count_ = 0;  // Of backlogs_.
};

}  // namespace buddy
