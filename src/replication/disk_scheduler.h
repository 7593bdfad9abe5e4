#pragma once

// Shares one disk among volumes, fills and the scrub by self-clocked fair queueing.
//
// The store and the device serve in arrival order, so the scheduler gives them only as much as
// keeps their latency near that of an unloaded disk. The rest waits with its volume. A volume that
// uses less than its share never waits. See journal/decisions/overload.md.

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/contention_detector.h"
#include "rpc/server_advice.h"
#include "runtime/runtime.h"
#include "storage/write_class.h"

namespace buddy {

class DiskScheduler {
 public:
  enum class Direction { kRead, kWrite };
  enum class Class {
    kForeground,
    // A fill that replaces a lost copy has twice the share of a volume.
    kRebuild,
    // Other fills and the scrub have a quarter of a share, and do not make the disk contended.
    kBackground,
  };

  // Holds part of the disk's limit from the start of an operation until destruction.
  class Permit;
  // The operations of one volume, fill or scrub in one direction.
  class Flow;

  explicit DiskScheduler(Runtime& runtime);

  // The size to charge for an operation that visits only the index entries of a range.
  static uint64_t estimate_index_bytes(uint64_t block_count) {
    return std::min(block_count * 16, 256 * kKiB);
  }

  // Call it when the store may accept writes again.
  void handle_store_progress();
  ServerAdvice get_advice(VolumeId volume, MonotonicTime now) const;
  // Estimates the share of the disk's capacity that was in use since the previous call.
  double measure_utilization();

 private:
  // The latencies of the latest operations that found the disk unloaded.
  class UnloadedLatency {
   public:
    void add_sample(MonotonicTime start_time, MonotonicTime end_time);
    // The median.
    Duration get_estimate() const { return estimate_; }

   private:
    std::array<Duration, 8> samples_{};
    size_t sample_count_ = 0;
    MonotonicTime last_end_time_ = MonotonicTime::min();
    Duration estimate_{};
  };

  struct LatencySum {
    Duration total{};
    int64_t count = 0;

    void add_sample(Duration latency) {
      total += latency;
      ++count;
    }
  };

  struct UtilizationSample {
    MonotonicTime start_time;
    // With at least one operation running.
    Duration busy_time{};
    // By direction: the completed foreground operations, and those that found the disk idle.
    std::array<LatencySum, 2> all_operations{};
    std::array<LatencySum, 2> idle_operations{};
  };

  using FlowQueue = std::multimap<uint64_t, Flow*>;

  // The flows whose writes of one class the store has refused. They resume in turn after its
  // progress, until it refuses one again, so that a progress costs only what it admits.
  struct RefusedFlows {
    FlowQueue flows;
    bool may_resume = false;
  };

  // The first in virtual time of the flows that wait only for capacity, or null.
  const FlowQueue::value_type* find_next_flow() const;
  bool has_capacity() const;
  void add_busy_time(MonotonicTime now);
  void release_cost(uint64_t cost);
  void adjust_limit(const Permit& permit);
  void resume_flows();

  Runtime& runtime_;
  ContentionDetector contention_;
  std::unique_ptr<Timer> resume_timer_;

  // In units of cost, which are bytes.
  uint64_t virtual_time_;
  uint64_t running_cost_ = 0;
  uint64_t max_running_cost_;
  // A flow is in at most one of these queues, by its virtual time.
  FlowQueue waiting_flows_;
  std::array<RefusedFlows, kWriteClassCount> refused_flows_;

  std::array<UnloadedLatency, 2> unloaded_latencies_;  // By direction.
  // From then on the disk is drained, until an operation has found it unloaded.
  MonotonicTime next_drain_time_{};
  bool was_idle_ = true;  // When the latest operation started.
  bool is_draining_ = false;

  UtilizationSample sample_{runtime_.get_time()};
  MonotonicTime busy_start_time_;
};

class DiskScheduler::Permit {
 public:
  Permit(Permit&& other) noexcept;
  Permit& operator=(Permit&&) = delete;
  ~Permit();

  // Reports that the operation has completed now. A cancelled one says nothing about the disk.
  void record_completion() const { scheduler_->adjust_limit(*this); }

 private:
  friend DiskScheduler;
  friend Flow;

  struct Operation {
    VolumeId volume{};
    Direction direction{};
    Class work_class{};
    uint64_t cost = 0;
    MonotonicTime start_time{};
    bool is_disk_unloaded = false;
    bool is_disk_idle = false;
  };

  Permit(DiskScheduler& scheduler, const Operation& operation)
      : scheduler_(&scheduler), operation_(operation) {}

  DiskScheduler* scheduler_;  // Null after a move.
  Operation operation_;
};

class DiskScheduler::Flow {
 public:
  // `on_ready` runs from a timer when a refused operation is worth repeating.
  Flow(DiskScheduler& scheduler, VolumeId volume, Direction direction,
       std::function<void()> on_ready, Class work_class = Class::kForeground);
  Flow(const Flow&) = delete;
  Flow& operator=(const Flow&) = delete;
  ~Flow() { leave_queue(); }

  void set_class(Class work_class) { class_ = work_class; }
  // Whether an operation that transfers `size_bytes` may start now. If not, on_ready will run.
  bool check_turn(uint64_t size_bytes);
  // Store::can_write has refused `data_bytes`. on_ready runs, in this flow's turn, after the
  // store's progress.
  void wait_for_store(uint64_t data_bytes);
  // Charges the flow. Also for an operation that could not wait for its turn.
  [[nodiscard]] Permit start_operation(uint64_t size_bytes);

 private:
  friend DiskScheduler;

  // Whether the next operation may exceed the disk's limit.
  bool is_within_share() const;
  uint64_t get_cost(uint64_t size_bytes) const;
  uint64_t get_virtual_cost(uint64_t cost) const;
  void enter_queue(FlowQueue& queue);
  void leave_queue();

  DiskScheduler& scheduler_;
  const VolumeId volume_;
  const Direction direction_;
  const std::function<void()> on_ready_;
  Class class_;
  // At which the flow's next operation starts.
  uint64_t virtual_time_ = 0;
  uint64_t next_cost_ = 0;
  FlowQueue* queue_ = nullptr;
  FlowQueue::iterator position_;
};

constexpr DiskScheduler::Class get_fill_class(bool is_rebuild) {
  return is_rebuild ? DiskScheduler::Class::kRebuild : DiskScheduler::Class::kBackground;
}

}  // namespace buddy
