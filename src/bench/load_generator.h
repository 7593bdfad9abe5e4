#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <vector>

#include "bench/bench_options.h"
#include "bench/traffic.h"
#include "bench/volume_sweep.h"

namespace buddy {

// A guest's limit. Further requests of an open loop are skipped, and count as stall time.
inline constexpr size_t kMaxVolumeBacklog = 128;

// The timed part of a bench: sends the load and the probes to one thread's volumes, and records
// latencies and stalls. Every latency counts from the intended send time.
class LoadGenerator {
 public:
  // `rates` is parallel to `volumes`. on_finished runs from a timer, when the duration has passed
  // and every request has completed or been abandoned.
  LoadGenerator(BenchContext& context, const BenchOptions& options, VerifiedVolumes& volumes,
                const std::vector<VolumeRate>& rates, MonotonicTime start_time,
                std::function<void()> on_finished);

 private:
  struct VolumeLoad {
    VerifiedVolume* volume;
    ArrivalProcess arrivals;
    AccessGenerator accesses;
    VolumeResult result;
    MonotonicTime last_write_time;
    // Since when requests are being skipped.
    std::optional<MonotonicTime> overflow_time;
    // The timeline already counts this volume as stalled in the samples below this index.
    size_t next_stalled_sample = 0;
  };

  enum class EventKind : uint8_t { kArrival, kIdleProbe, kFaultProbe };

  struct Event {
    MonotonicTime time;
    uint32_t volume_index = 0;
    uint16_t fault_index = 0;
    EventKind kind = EventKind::kArrival;

    bool operator>(const Event& other) const { return time > other.time; }
  };

  void schedule_first_events(uint32_t volume_index);
  void schedule_event(const Event& event);
  void handle_timer();
  void handle_event(const Event& event, MonotonicTime now);
  void submit_load(VolumeLoad& load, MonotonicTime intended_time);
  void submit_probe(VolumeLoad& load, MonotonicTime intended_time,
                    std::optional<MonotonicTime> fault_time);
  void submit_request(VolumeLoad& load, const BenchRequest& request);
  void handle_completion(VolumeLoad& load, const BenchRequest& request);
  void record_latency(VolumeLoad& load, const BenchRequest& request, MonotonicTime now);
  void finish_overflow(VolumeLoad& load, MonotonicTime now);
  void record_stall(VolumeLoad& load, MonotonicTime start, MonotonicTime end);
  size_t get_sample_index(MonotonicTime time) const;
  void finish_load(MonotonicTime now);

  Runtime& runtime_;
  BenchResult& result_;
  const BenchOptions& options_;
  MonotonicTime start_time_;
  MonotonicTime end_time_;
  std::function<void()> on_finished_;
  // Depends only on the seed and the volumes, so that runs with and without a fault have the same
  // arrivals and bursts.
  TrafficRandom arrival_random_;
  TrafficRandom random_;
  // Conflicts depend on timing, so their redraws must not shift the other draws.
  TrafficRandom redraw_random_{random_()};
  std::vector<VolumeLoad> loads_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  size_t outstanding_count_ = 0;
  bool is_draining_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
