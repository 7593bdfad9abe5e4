#include "frontend/vhost_user/used_ring.h"

#include "common/identifiers.h"

namespace buddy::vhost_user {

void UsedRing::locate(vring_used* ring, uint32_t size, std::optional<uint64_t> log_address) {
  ring_ = ring;
  size_ = size;
  log_address_ = log_address;
}

void UsedRing::start(bool has_event_index) {
  has_event_index_ = has_event_index;
  record_end_index_ = index_ = load_shared(ring_->idx);
  log_state_ = LogState{load_shared(ring_->flags)};
  heads_by_slot_.assign(size_, 0);
  slots_by_head_.assign(size_, 0);
}

std::vector<uint16_t> UsedRing::read_recorded_heads(uint16_t guest_available_index) const {
  if (!has_event_index_) return {};
  const uint16_t count = load_shared(get_available_event()) - index_;
  if (count > static_cast<uint16_t>(guest_available_index - index_)) return {};
  std::vector<uint16_t> heads;
  std::vector<bool> is_recorded(size_);
  while (heads.size() < count) {
    vring_used_elem& entry = ring_->ring[(index_ + heads.size()) % size_];
    uint32_t head = load_shared(entry.id);
    // A crash has interrupted the exchange in publish_completion.
    if (!heads.empty() && head == heads.front()) head = load_shared(entry.len);
    if (head >= size_ || is_recorded[head]) return {};
    is_recorded[head] = true;
    heads.push_back(head);
  }
  return heads;
}

void UsedRing::log_all() const {
  if (log_address_) memory_.log_write({*log_address_, get_used_ring_bytes(size_)});
}

// In kStarted, the used index is that of the state's start. The guest's own index is never
// outdated, so equal ones prove that the source had no request.
void UsedRing::check_migrated_memory(uint16_t guest_available_index) {
  if (log_state_ == LogState::kHasCompletions ||
      (log_state_ == LogState::kStarted && guest_available_index != index_)) {
    set_log_state(LogState::kLost);
  }
}

void UsedRing::set_logging(bool is_logging) {
  const bool was_logging =
      log_state_ == LogState::kStarted || log_state_ == LogState::kHasCompletions;
  if (is_logging != was_logging && !is_memory_outdated())
    set_log_state(is_logging ? LogState::kStarted : LogState::kNone);
}

void UsedRing::set_log_state(LogState state) {
  log_state_ = state;
  store(ring_->flags, to_integer(state));
}

void UsedRing::add_head(uint16_t head) {
  place_head(head, record_end_index_++ % size_);
}

void UsedRing::set_available_event(uint16_t available_index) {
  if (has_event_index_) store(get_available_event(), available_index);
}

// The head changes places with the record's first. The record is readable after each store.
void UsedRing::publish_completion(uint16_t head, uint32_t written_bytes) {
  if (log_state_ == LogState::kStarted) set_log_state(LogState::kHasCompletions);
  const uint32_t first_slot = index_ % size_;
  if (const uint32_t slot = slots_by_head_[head]; slot != first_slot) {
    store(ring_->ring[slot].len, head);
    place_head(heads_by_slot_[first_slot], slot);
  }
  store(ring_->ring[first_slot].id, head);
  store(ring_->ring[first_slot].len, written_bytes);
  store(ring_->idx, ++index_);
}

void UsedRing::place_head(uint16_t head, uint32_t slot) {
  heads_by_slot_[slot] = head;
  slots_by_head_[head] = slot;
  store(ring_->ring[slot].id, head);
}

// The first log entry covers a crash before the second.
template <typename Integer>
void UsedRing::store(Integer& destination, std::type_identity_t<Integer> value) {
  if (!log_address_) return store_shared(destination, value);
  const auto offset_bytes =
      reinterpret_cast<std::byte*>(&destination) - reinterpret_cast<std::byte*>(ring_);
  const Segment segment{*log_address_ + offset_bytes, sizeof(Integer)};
  memory_.log_write(segment);
  store_shared(destination, value);
  memory_.log_write(segment);
}

}  // namespace buddy::vhost_user
