#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>

#include "runtime/runtime.h"

namespace buddy {

// Shares the gateway's buffer memory among connections. Deep queues get only the first half. The
// second is for light accounts, which hold one reservation or at most 1 MiB, and one of those takes
// at most half of what is free. Stalled connections therefore leave memory for the others.
class MemoryBudget {
 public:
  class Account {
   public:
    // `on_available` runs from a timer when a refused reservation is worth repeating.
    Account(MemoryBudget& budget, std::function<void()> on_available)
        : budget_(budget), on_available_(std::move(on_available)) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    [[nodiscard]] bool try_reserve(uint64_t size_bytes);
    void release(uint64_t size_bytes);

   private:
    friend class MemoryBudget;

    MemoryBudget& budget_;
    std::function<void()> on_available_;
    uint64_t used_bytes_ = 0;
    bool is_waiting_ = false;
  };

  // An empty account may exceed account_limit_bytes with one reservation. The budgets of several
  // threads have one total limit if they have the same `shared_bytes`.
  MemoryBudget(Runtime& runtime, uint64_t total_limit_bytes, uint64_t account_limit_bytes,
               std::atomic<uint64_t>* shared_bytes = nullptr);

  uint64_t get_used_bytes() const { return used_bytes_; }
  bool has_waiting_accounts() const { return !waiting_accounts_.empty(); }

 private:
  void notify_waiting_accounts();

  const uint64_t total_limit_bytes_;
  const uint64_t account_limit_bytes_;
  uint64_t used_bytes_ = 0;
  std::atomic<uint64_t> unshared_bytes_ = 0;
  std::atomic<uint64_t>& total_bytes_;
  std::list<Account*> waiting_accounts_;
  std::unique_ptr<Timer> notification_timer_;
};

}  // namespace buddy
