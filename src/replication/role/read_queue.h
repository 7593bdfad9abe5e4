#pragma once

#include <functional>
#include <list>

#include "common/lifetime.h"
#include "replication/disk_scheduler.h"

namespace buddy {

// Starts one volume's queries of the store in order, each in the volume's turn. Destroying it
// cancels the callbacks.
class ReadQueue {
 public:
  ReadQueue(DiskScheduler& scheduler, VolumeId volume,
            DiskScheduler::Class work_class = DiskScheduler::Class::kForeground)
      : flow_(
            scheduler, volume, DiskScheduler::Direction::kRead, [this] { start_queries(); },
            work_class) {}

  void set_class(DiskScheduler::Class work_class) { flow_.set_class(work_class); }

  // Whether a query of `size_bytes` would start now. If not, `on_turn` runs later in its place, and
  // the first query that it submits starts at once. The caller can thus still drop or replace it.
  bool check_turn(uint64_t size_bytes, std::function<void()> on_turn) {
    if (may_start(size_bytes)) return true;
    waiting_queries_.push_back({size_bytes, [this, on_turn = std::move(on_turn)] {
                                  has_turn_ = true;
                                  on_turn();
                                  has_turn_ = false;
                                }});
    return false;
  }

  // Calls start(on_finished), where on_finished passes its argument to `callback`.
  template <typename Start, typename Callback>
  void submit(uint64_t size_bytes, Start start, Callback callback) {
    auto run = [=, this, callback = std::move(callback)]() mutable {
      const auto permit = permits_.insert(permits_.end(), flow_.start_operation(size_bytes));
      start(lifetime_.guard([this, permit, callback = std::move(callback)](auto result) {
        permit->record_completion();
        permits_.erase(permit);
        callback(std::move(result));
      }));
    };
    if (std::exchange(has_turn_, false) || may_start(size_bytes)) return run();
    waiting_queries_.push_back({size_bytes, std::move(run)});
  }

 private:
  struct WaitingQuery {
    uint64_t size_bytes = 0;
    std::function<void()> run;
  };

  bool may_start(uint64_t size_bytes) {
    return waiting_queries_.empty() && flow_.check_turn(size_bytes);
  }

  void start_queries() {
    while (!waiting_queries_.empty() && flow_.check_turn(waiting_queries_.front().size_bytes)) {
      const std::function<void()> run = std::move(waiting_queries_.front().run);
      waiting_queries_.pop_front();
      run();
    }
  }

  DiskScheduler::Flow flow_;
  std::list<WaitingQuery> waiting_queries_;
  std::list<DiskScheduler::Permit> permits_;
  bool has_turn_ = false;
  Lifetime lifetime_;
};

}  // namespace buddy
