#include "replication/reconfiguration/report_window.h"

#include <algorithm>

namespace buddy {

ReportWindow::ReportWindow(Runtime& runtime)
    : reopen_timer_(runtime.create_timer([this] { set_size(std::max<size_t>(size_, 1)); })) {}

void ReportWindow::record_refusal(Duration retry_delay) {
  // The unused part of the window would admit one volume after another, for the same answer.
  const size_t used_size = std::min(size_, limiter_.get_admitted_count());
  set_size(used_size == 0 ? 0 : used_size - 1);
  if (size_ == 0 && !reopen_timer_->is_started()) reopen_timer_->start(retry_delay);
}

// The window grows even if every second volume has a reason of its own for a refusal.
void ReportWindow::record_commit() {
  set_size(std::min(size_ + 2, kMaxSize));
}

void ReportWindow::reset() {
  set_size(kInitialSize);
}

void ReportWindow::set_saturated(bool is_saturated) {
  is_saturated_ = is_saturated;
  set_size(size_);
}

void ReportWindow::set_size(size_t size) {
  size_ = size;
  limiter_.set_limit(is_saturated_ ? std::min(size, kMaxSaturatedSize) : size);
}

}  // namespace buddy
