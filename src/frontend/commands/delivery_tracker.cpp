#include "frontend/commands/delivery_tracker.h"

#include <ranges>

namespace buddy {
namespace {

constexpr Duration kNoticeDelay = 100ms;
// Stands for all writes of the earlier generations.
constexpr uint64_t kInheritedNumber = 0;

}  // namespace

DeliveryTracker::DeliveryTracker(Runtime& runtime, ExportHandle& handle,
                                 const CommandConnection& connection)
    : handle_(handle),
      group_(handle.get_deliveries()),
      connection_(connection),
      notice_timer_(runtime.create_timer([this] {
        remove_delivered_replies();
        report_deliveries(/*needs_notice=*/true);
        if (!replies_.empty()) notice_timer_->start(kNoticeDelay);
      })) {}

uint64_t DeliveryTracker::add_write() {
  const uint64_t number = handle_.get_volume().allocate_write_number();
  pending_numbers_.insert(number);
  group_.pending_numbers.insert(number);
  report_deliveries(/*needs_notice=*/false);
  return number;
}

void DeliveryTracker::finish_write(uint64_t number) {
  if (!pending_numbers_.contains(number)) return;
  replies_.push_back({number});
  notice_timer_->start(kNoticeDelay);
}

void DeliveryTracker::inherit_replies() {
  pending_numbers_.insert(kInheritedNumber);
  group_.pending_numbers.insert(kInheritedNumber);
  finish_write(kInheritedNumber);
}

// One check for each batch of replies bounds the number of system calls.
void DeliveryTracker::check_replies() {
  if (replies_.empty() || (replies_.back().end_bytes && pending_numbers_.size() > replies_.size()))
    return;
  remove_delivered_replies();
  report_deliveries(/*needs_notice=*/false);
}

void DeliveryTracker::abandon_replies() {
  if (!notice_timer_->is_started() && pending_numbers_.empty()) return;
  remove_delivered_replies();
  report_deliveries(/*needs_notice=*/true);
  if (!pending_numbers_.empty()) {
    group_.start = std::max(group_.start, {handle_.get_group().attachment.value().generation(),
                                           *pending_numbers_.rbegin() + 1});
  }
  release_replies();
  report_deliveries(/*needs_notice=*/false);
}

void DeliveryTracker::release_replies() {
  while (!pending_numbers_.empty()) remove_write(*pending_numbers_.begin());
  replies_.clear();
  notice_timer_->stop();
}

// A peer that closes discards its queue, so that is checked last.
void DeliveryTracker::remove_delivered_replies() {
  const uint64_t queued_bytes = connection_.get_queued_bytes();
  for (Reply& reply : std::views::reverse(replies_)) {
    if (reply.end_bytes) break;
    reply.end_bytes = queued_bytes;
  }
  const uint64_t unread_bytes =
      connection_.get_unsent_bytes() + connection_.get_kernel_queue_bytes();
  if (connection_.has_peer_closed()) return;
  while (!replies_.empty() && replies_.front().end_bytes.value() + unread_bytes <= queued_bytes) {
    remove_write(replies_.front().number);
    replies_.pop_front();
  }
}

void DeliveryTracker::remove_write(uint64_t number) {
  pending_numbers_.extract(number);
  group_.pending_numbers.extract(number);
}

void DeliveryTracker::report_deliveries(bool needs_notice) {
  AttachedVolume& volume = handle_.get_volume();
  const uint64_t end_number = group_.pending_numbers.empty() ? volume.allocate_write_number()
                                                             : *group_.pending_numbers.begin();
  volume.confirm_delivery({group_.start, end_number}, needs_notice);
}

}  // namespace buddy
