#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "common/identifiers.h"
#include "runtime/runtime.h"

namespace buddy {

// Shares the gateway's buffer memory among connections. Deep queues get only the first half. The
// second is for light accounts, which hold one reservation or at most 1 MiB. Together, the accounts
// of one volume take at most 4/5 of what other volumes leave, and 2/3 with reservations above 1
// MiB. Any number of stalled connections to a volume therefore leave memory for other volumes, and
// their large requests also for that volume's small ones. With several cells, the volumes of one
// cell take at most 8/9 of what other cells leave.
class MemoryBudget {
  struct VolumeUsage {
    size_t account_count = 0;
    uint64_t used_bytes = 0;
  };
  using VolumeUsageMap = std::map<VolumeId, VolumeUsage>;

 public:
  struct Totals {
    std::atomic<uint64_t> used_bytes = 0;
    std::array<std::atomic<uint64_t>, kMaxCellCount> used_bytes_by_cell = {};
    std::atomic<bool> has_several_cells = false;
    // The accounts that hold nothing, and whose last reservation was refused.
    std::atomic<int64_t> starved_account_count = 0;
  };

  class Account {
   public:
    // `on_available` runs from a timer when a refused reservation is worth repeating.
    Account(MemoryBudget& budget, VolumeId volume, std::function<void()> on_available);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    [[nodiscard]] bool try_reserve(uint64_t size_bytes);
    void release(uint64_t size_bytes);
    // Whether it holds at most 1 MiB.
    bool is_small() const;
    // Whether an account is starved, and a new account of this volume could not reserve
    // `max_size_bytes`. Without the latter, the starved account waits only for its own volume's
    // share.
    bool is_blocking_others(uint64_t max_size_bytes) const;

   private:
    friend class MemoryBudget;

    // Whether a light account may add `size_bytes`, which `new_total_bytes` includes.
    bool has_headroom(uint64_t size_bytes, uint64_t new_total_bytes, bool stays_small) const;
    void set_starved(bool is_starved);

    MemoryBudget& budget_;
    const VolumeUsageMap::iterator volume_;
    std::atomic<uint64_t>& cell_used_bytes_;
    std::function<void()> on_available_;
    uint64_t used_bytes_ = 0;
    bool is_waiting_ = false;
    bool is_starved_ = false;
  };

  // An empty account may exceed account_limit_bytes with one reservation. The budgets of several
  // threads have one total limit if they have the same `shared_totals`.
  MemoryBudget(Runtime& runtime, uint64_t total_limit_bytes, uint64_t account_limit_bytes,
               Totals* shared_totals = nullptr);

  // An account of a cell other than the root has the same effect.
  void limit_each_cell() { totals_.has_several_cells = true; }
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  void notify_waiting_accounts();

  const uint64_t total_limit_bytes_;
  const uint64_t account_limit_bytes_;
  uint64_t used_bytes_ = 0;
  Totals unshared_totals_;
  Totals& totals_;
  VolumeUsageMap volumes_;
  std::list<Account*> waiting_accounts_;
  std::unique_ptr<Timer> notification_timer_;
};

}  // namespace buddy
