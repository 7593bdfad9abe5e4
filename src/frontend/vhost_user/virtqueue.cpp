#include "frontend/vhost_user/virtqueue.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy::vhost_user {
namespace {

template <typename Ring>
Ring* find_ring(const GuestMemory& memory, uint64_t address, uint64_t size_bytes,
                uintptr_t alignment_bytes) {
  std::byte* ring = memory.find_front_end_range(address, size_bytes);
  const bool is_aligned = reinterpret_cast<uintptr_t>(ring) % alignment_bytes == 0;
  return is_aligned ? reinterpret_cast<Ring*>(ring) : nullptr;
}

}  // namespace

Result<> Virtqueue::start(const InflightRegion& region, bool has_event_index) {
  CHECK(state_ == State::kStopped);
  Result<InflightQueue> record = region.get_queue(index_, settings_.size);
  RETURN_IF_ERROR(record);
  RETURN_IF_ERROR(locate_rings());
  state_ = State::kRunning;
  is_broken_ = false;
  has_event_index_ = has_event_index;
  inflight_record_ = *record;
  arrival_numbers_.assign(settings_.size, 0);
  used_ring_.start(has_event_index);
  notified_index_ = used_ring_.get_index();
  recover_inflight_heads();
  handle_logging_change();
  // The last interrupt of an earlier process, or of a migration's source, may have been lost.
  if (settings_.call != nullptr) settings_.call->signal_event();
  return {};
}

void Virtqueue::recover_inflight_heads() {
  std::optional<std::vector<uint16_t>> heads =
      inflight_record_.recover_heads(used_ring_.get_index());
  if (!heads) used_ring_.check_migrated_memory(load_shared(available_ring_->idx));
  if (!heads && !is_bug_seeded("used_ring_record_is_ignored")) {
    heads = used_ring_.read_recorded_heads(load_shared(available_ring_->idx));
    for (const uint16_t head : *heads) inflight_record_.record_start(head, /*is_new=*/false);
    if (heads->empty()) heads.reset();
  }
  inflight_record_.mark_initialized();
  if (heads) {
    // After a disconnect, the front end knows only the used index.
    available_index_ = used_ring_.get_index() + heads->size();
    for (const uint16_t head : *heads) add_inflight_head(head);
    repeat_inflight_chains();
  }
  used_ring_.set_available_event(available_index_);
}

Result<> Virtqueue::locate_rings() {
  const uint32_t size = settings_.size;
  const RingAddresses& addresses = settings_.addresses;
  const auto* descriptors = find_ring<vring_desc>(memory_, addresses.descriptor_table,
                                                  size * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE);
  available_ring_ = find_ring<vring_avail>(memory_, addresses.available_ring,
                                           get_available_ring_bytes(size), VRING_AVAIL_ALIGN_SIZE);
  auto* used_ring = find_ring<vring_used>(memory_, addresses.used_ring, get_used_ring_bytes(size),
                                          VRING_USED_ALIGN_SIZE);
  if (size == 0 || descriptors == nullptr || available_ring_ == nullptr || used_ring == nullptr) {
    return make_error(ErrorCode::kOutOfRange,
                      "queue {} of size {} is empty, misaligned or outside the guest's memory",
                      index_, size);
  }
  descriptors_ = {descriptors, size};
  const bool is_logged = (addresses.flags & kRingLogFlag) != 0;
  used_ring_.locate(used_ring, size,
                    is_logged ? std::optional(addresses.log_address) : std::nullopt);
  return {};
}

void Virtqueue::handle_logging_change() {
  if (state_ == State::kStopped) return;
  used_ring_.set_logging(memory_.is_logging());
  // An earlier process may have died between a change of the used ring and its log entry.
  used_ring_.log_all();
}

void Virtqueue::begin_draining() {
  if (state_ == State::kRunning) state_ = State::kDraining;
}

void Virtqueue::stop() {
  CHECK(!has_inflight_requests());
  if (state_ != State::kStopped) used_ring_.set_logging(false);
  state_ = State::kStopped;
  settings_.kick.reset();
  inflight_record_ = {};
}

std::optional<DescriptorChain> Virtqueue::take_chain(bool may_take_new) {
  while (!repeated_heads_.empty()) {
    const uint16_t head = repeated_heads_.front();
    repeated_heads_.pop_front();
    Result<DescriptorChain> chain = read_descriptor_chain(memory_, descriptors_, head);
    if (chain) return std::move(*chain);
    remove_inflight_head(head);
    mark_broken(chain.error());
  }
  if (!may_take_new || state_ != State::kRunning || !settings_.is_enabled || is_broken_)
    return std::nullopt;
  Result<std::optional<DescriptorChain>> chain = take_new_chain();
  if (chain) return std::move(*chain);
  mark_broken(chain.error());
  return std::nullopt;
}

Result<std::optional<uint16_t>> Virtqueue::peek_available_head() {
  uint16_t guest_index = load_shared(available_ring_->idx);
  if (guest_index == available_index_ && has_event_index_) {
    // The guest must have seen the event index before it omits a kick.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    guest_index = load_shared(available_ring_->idx);
  }
  const uint16_t count = guest_index - available_index_;
  if (count == 0) return std::nullopt;
  if (count > settings_.size) {
    return make_error(ErrorCode::kProtocolViolation, "{} requests are available in a queue of {}",
                      count, settings_.size);
  }
  const uint16_t head = load_shared(available_ring_->ring[available_index_ % settings_.size]);
  if (head < settings_.size && arrival_numbers_[head] == 0) return head;
  return make_error(ErrorCode::kProtocolViolation, "head {} is in flight, or outside a queue of {}",
                    head, settings_.size);
}

Result<std::optional<DescriptorChain>> Virtqueue::take_new_chain() {
  Result<std::optional<uint16_t>> peeked = peek_available_head();
  RETURN_IF_ERROR(peeked);
  const std::optional<uint16_t> head = *peeked;
  if (!head) return std::nullopt;
  Result<DescriptorChain> chain = read_descriptor_chain(memory_, descriptors_, *head);
  RETURN_IF_ERROR(chain);
  inflight_record_.record_start(*head, /*is_new=*/true);
  add_inflight_head(*head);
  used_ring_.set_available_event(++available_index_);
  return std::move(*chain);
}

void Virtqueue::repeat_inflight_chains() {
  repeated_heads_.clear();
  for (size_t head = 0; head < arrival_numbers_.size(); ++head) {
    if (arrival_numbers_[head] != 0) repeat_chain(head);
  }
  std::ranges::sort(repeated_heads_, {}, [this](uint16_t head) { return arrival_numbers_[head]; });
}

void Virtqueue::complete_chain(uint16_t head, uint32_t written_bytes) {
  inflight_record_.begin_completion(head);
  used_ring_.publish_completion(head, written_bytes);
  remove_inflight_head(head);
}

void Virtqueue::notify_guest() {
  const uint16_t previous_index = std::exchange(notified_index_, used_ring_.get_index());
  if (previous_index == notified_index_ || state_ == State::kStopped) return;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const bool is_awaited =
      has_event_index_ ? vring_need_event(load_shared(available_ring_->ring[settings_.size]),
                                          notified_index_, previous_index) != 0
                       : (load_shared(available_ring_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  if (is_awaited && settings_.call != nullptr) settings_.call->signal_event();
}

void Virtqueue::add_inflight_head(uint16_t head) {
  arrival_numbers_[head] = ++last_arrival_number_;
  ++inflight_count_;
  used_ring_.add_head(head);
}

void Virtqueue::remove_inflight_head(uint16_t head) {
  CHECK(arrival_numbers_[head] != 0);
  arrival_numbers_[head] = 0;
  --inflight_count_;
  inflight_record_.finish_completion(head, used_ring_.get_index());
}

void Virtqueue::mark_broken(const Error& error) {
  if (std::exchange(is_broken_, true)) return;
  log_event(LogLevel::kWarning, "virtqueue_broken", "queue={} reason={:?}", index_, error.message);
}

}  // namespace buddy::vhost_user
