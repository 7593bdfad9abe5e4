#include "replication/unreserved_window.h"

#include <algorithm>
#include <utility>

namespace buddy {

UnreservedWindow::Flow::~Flow() {
  if (is_waiting_) {
    std::erase(window_.waiting_flows_, this);
    window_.schedule_waiting_flows();
  }
  set_bytes_in_flight(0);
}

bool UnreservedWindow::Flow::check_turn(uint64_t size_bytes) {
  // An unaligned request covers one more block.
  requested_bytes_ = std::min(size_bytes, kMaxRequestBytes);
  // The credit of one request lets a quiet flow overtake the busy flows of the current round.
  const uint64_t finish_tag =
      std::max(sent_tag_, subtract_saturating(window_.virtual_time_, kMaxRequestBytes)) +
      requested_bytes_;
  auto& waiting_flows = window_.waiting_flows_;
  const bool is_running = window_.running_flow_ == this;
  if ((is_running || waiting_flows.empty()) && window_.has_space(requested_bytes_)) {
    if (!waiting_flows.empty()) sent_tag_ = finish_tag;
    return true;
  }
  if (!std::exchange(is_waiting_, true)) {
    waiting_tag_ = finish_tag;
    waiting_flows.insert(
        std::ranges::upper_bound(waiting_flows, waiting_tag_, {}, &Flow::waiting_tag_), this);
  }
  window_.schedule_waiting_flows();
  return false;
}

void UnreservedWindow::Flow::set_bytes_in_flight(uint64_t size_bytes) {
  window_.bytes_in_flight_ -= std::exchange(bytes_in_flight_, size_bytes);
  window_.bytes_in_flight_ += size_bytes;
  window_.schedule_waiting_flows();
}

void UnreservedWindow::set_limit(uint64_t limit_bytes) {
  limit_bytes_ = std::max(limit_bytes, kMaxRequestBytes);
  schedule_waiting_flows();
}

bool UnreservedWindow::can_run_first_flow() const {
  return !waiting_flows_.empty() && has_space(waiting_flows_.front()->requested_bytes_);
}

// The timer keeps one replica from re-entering another.
void UnreservedWindow::schedule_waiting_flows() {
  if (can_run_first_flow() && !timer_->is_started()) timer_->start(Duration::zero());
}

void UnreservedWindow::run_waiting_flows() {
  while (can_run_first_flow()) {
    Flow& flow = *waiting_flows_.front();
    waiting_flows_.pop_front();
    flow.is_waiting_ = false;
    virtual_time_ = std::max(virtual_time_, flow.waiting_tag_);
    running_flow_ = &flow;
    flow.on_turn_();
    running_flow_ = nullptr;
  }
}

}  // namespace buddy
