#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "common/identifiers.h"
#include "health/load_meter.h"

namespace buddy {

// Admits the reconfigurations that move volumes back after an outage, by the spare capacity of
// their servers and the leader. Each costs both members durable writes and messages, pauses its
// volume, and is followed by a fill and a release. Volumes that return to the same pair of disks
// share all of those, so they return in batches.
class ReturnQueue {
 public:
  // A disk returns a volume every `max_interval`, or as often as finishes all in `max_duration`.
  // With more than kMaxLightCount volumes, a batch delays the next by at most `max_batch_interval`.
  struct Pace {
    Duration max_interval;
    Duration max_duration;
    Duration max_batch_interval;
  };
  // By LoadLevel. A saturated disk still has turns, because each relieves it of a volume.
  static constexpr std::array<Pace, 4> kPaces{
      {{5ms, 27s, 1s}, {20ms, 27s, 1s}, {400ms, 2min, 1s}, {400ms, 6min, 1500ms}}};
  static constexpr size_t kMaxBatchCount = 16;

  // The volumes of about one server. More would load the returned disks before their reports show
  // it, so light load then has the interval of kBusy.
  static constexpr size_t kMaxLightCount = 200;

  explicit ReturnQueue(std::function<LoadLevel(VolumeId)> get_load_level)
      : get_load_level_(std::move(get_load_level)) {}

  // Replaces the volume's entry for `disk`.
  void push(DiskId disk, DiskId partner, VolumeId volume, uint64_t urgency);
  // Returns the most urgent volume of a disk whose turn it is, and then the rest of its batch.
  std::optional<VolumeId> pop(MonotonicTime now);
  bool is_idle() const { return turns_.empty(); }
  Duration estimate_remaining_time() const;

 private:
  struct Entry {
    DiskId partner{};
    uint64_t urgency = 0;
  };
  // By descending urgency.
  using Order = std::set<std::pair<uint64_t, VolumeId>, std::greater<>>;

  struct Backlog {
    std::map<VolumeId, Entry> entries;
    std::map<DiskId, Order> orders;  // By partner. None is empty.
    size_t peak_count = 0;

    void erase_volume(VolumeId volume);
  };

  // Moves the next batch of `backlog`, which is not empty, to batch_. Returns its interval.
  Duration take_batch(Backlog& backlog);
  // The time that `count` volumes of `order`, which belongs to `backlog`, take as batches.
  Duration get_interval(const Backlog& backlog, const Order& order, size_t count) const;

  std::function<LoadLevel(VolumeId)> get_load_level_;
  // A disk has a backlog, which may be empty, for as long as it has a turn.
  std::map<DiskId, Backlog> backlogs_;
  std::set<std::pair<MonotonicTime, DiskId>> turns_;
  std::deque<VolumeId> batch_;   // Of the latest turn.
  size_t total_peak_count_ = 0;  // Of backlogs_.
};

}  // namespace buddy
