#include "frontend/memory_budget.h"

#include "common/check.h"

namespace buddy {
namespace {

constexpr uint64_t kLightAccountBytes = 1 * kMiB;
constexpr Duration kSharedRetryDelay = 5ms;

}  // namespace

MemoryBudget::Account::Account(MemoryBudget& budget, VolumeId volume,
                               std::function<void()> on_available)
    : budget_(budget),
      volume_(budget.volumes_.try_emplace(volume).first),
      on_available_(std::move(on_available)) {
  ++volume_->second.account_count;
}

MemoryBudget::Account::~Account() {
  if (is_waiting_) budget_.waiting_accounts_.remove(this);
  release(used_bytes_);
  if (--volume_->second.account_count == 0) budget_.volumes_.erase(volume_);
}

bool MemoryBudget::Account::try_reserve(uint64_t size_bytes) {
  const uint64_t new_used_bytes = used_bytes_ + size_bytes;
  const uint64_t new_total_bytes = budget_.total_bytes_ += size_bytes;
  const bool is_small = new_used_bytes <= kLightAccountBytes;
  const bool is_light = used_bytes_ == 0 || is_small;
  const uint64_t headroom_bytes = (volume_->second.used_bytes + size_bytes) / (is_small ? 4 : 2);
  if (is_light ? new_total_bytes + headroom_bytes <= budget_.total_limit_bytes_
               : new_total_bytes <= budget_.total_limit_bytes_ / 2 &&
                     new_used_bytes <= budget_.account_limit_bytes_) {
    used_bytes_ = new_used_bytes;
    volume_->second.used_bytes += size_bytes;
    budget_.used_bytes_ += size_bytes;
    return true;
  }
  // Another thread's release starts no timer here.
  budget_.total_bytes_ -= size_bytes;
  const bool is_shared = &budget_.total_bytes_ != &budget_.unshared_bytes_;
  if (is_shared && !budget_.notification_timer_->is_started())
    budget_.notification_timer_->start(kSharedRetryDelay);
  if (!is_waiting_) budget_.waiting_accounts_.push_back(this);
  is_waiting_ = true;
  return false;
}

void MemoryBudget::Account::release(uint64_t size_bytes) {
  if (size_bytes == 0) return;
  CHECK_LE(size_bytes, used_bytes_);
  used_bytes_ -= size_bytes;
  volume_->second.used_bytes -= size_bytes;
  budget_.used_bytes_ -= size_bytes;
  budget_.total_bytes_ -= size_bytes;
  if (!budget_.waiting_accounts_.empty()) budget_.notification_timer_->start(Duration::zero());
}

MemoryBudget::MemoryBudget(Runtime& runtime, uint64_t total_limit_bytes,
                           uint64_t account_limit_bytes, std::atomic<uint64_t>* shared_bytes)
    : total_limit_bytes_(total_limit_bytes),
      account_limit_bytes_(account_limit_bytes),
      total_bytes_(shared_bytes != nullptr ? *shared_bytes : unshared_bytes_),
      notification_timer_(runtime.create_timer([this] { notify_waiting_accounts(); })) {}

void MemoryBudget::notify_waiting_accounts() {
  // In the order of their refusals. An account that is refused again goes to the end.
  for (size_t count = waiting_accounts_.size(); count > 0 && !waiting_accounts_.empty(); --count) {
    Account* account = waiting_accounts_.front();
    waiting_accounts_.pop_front();
    account->is_waiting_ = false;
    account->on_available_();
  }
}

}  // namespace buddy
