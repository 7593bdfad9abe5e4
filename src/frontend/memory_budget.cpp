#include "frontend/memory_budget.h"

#include <utility>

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
      cell_used_bytes_(budget.totals_.used_bytes_by_cell[to_integer(get_cell(volume))]),
      on_available_(std::move(on_available)) {
  if (get_cell(volume) != kRootCell) budget.limit_each_cell();
  ++volume_->second.account_count;
}

MemoryBudget::Account::~Account() {
  if (is_waiting_) budget_.waiting_accounts_.remove(this);
  set_starved(false);
  release(used_bytes_);
  if (--volume_->second.account_count == 0) budget_.volumes_.erase(volume_);
}

bool MemoryBudget::Account::try_reserve(uint64_t size_bytes) {
  const uint64_t new_used_bytes = used_bytes_ + size_bytes;
  const uint64_t new_total_bytes = budget_.totals_.used_bytes += size_bytes;
  const bool stays_small = new_used_bytes <= kLightAccountBytes;
  const bool is_light = used_bytes_ == 0 || stays_small;
  if (is_light ? has_headroom(size_bytes, new_total_bytes, stays_small)
               : new_total_bytes <= budget_.total_limit_bytes_ / 2 &&
                     new_used_bytes <= budget_.account_limit_bytes_) {
    used_bytes_ = new_used_bytes;
    volume_->second.used_bytes += size_bytes;
    cell_used_bytes_ += size_bytes;
    budget_.used_bytes_ += size_bytes;
    set_starved(false);
    return true;
  }
  set_starved(used_bytes_ == 0);
  // Another thread's release starts no timer here.
  budget_.totals_.used_bytes -= size_bytes;
  const bool is_shared = &budget_.totals_ != &budget_.unshared_totals_;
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
  cell_used_bytes_ -= size_bytes;
  budget_.used_bytes_ -= size_bytes;
  budget_.totals_.used_bytes -= size_bytes;
  if (!budget_.waiting_accounts_.empty()) budget_.notification_timer_->start(Duration::zero());
}

bool MemoryBudget::Account::is_small() const {
  return used_bytes_ <= kLightAccountBytes;
}

bool MemoryBudget::Account::is_blocking_others(uint64_t max_size_bytes) const {
  const Totals& totals = budget_.totals_;
  return used_bytes_ > 0 && totals.starved_account_count > 0 &&
         !has_headroom(max_size_bytes, totals.used_bytes + max_size_bytes, /*stays_small=*/false);
}

bool MemoryBudget::Account::has_headroom(uint64_t size_bytes, uint64_t new_total_bytes,
                                         bool stays_small) const {
  uint64_t headroom_bytes = (volume_->second.used_bytes + size_bytes) / (stays_small ? 4 : 2);
  if (budget_.totals_.has_several_cells) headroom_bytes += (cell_used_bytes_ + size_bytes) / 8;
  return new_total_bytes + headroom_bytes <= budget_.total_limit_bytes_;
}

void MemoryBudget::Account::set_starved(bool is_starved) {
  if (std::exchange(is_starved_, is_starved) == is_starved) return;
  budget_.totals_.starved_account_count += is_starved ? 1 : -1;
}

MemoryBudget::MemoryBudget(Runtime& runtime, uint64_t total_limit_bytes,
                           uint64_t account_limit_bytes, Totals* shared_totals)
    : total_limit_bytes_(total_limit_bytes),
      account_limit_bytes_(account_limit_bytes),
      totals_(shared_totals != nullptr ? *shared_totals : unshared_totals_),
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
