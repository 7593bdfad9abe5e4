#include "frontend/vhost_user/inflight_region.h"

#include <algorithm>

#include "common/seeded_bug.h"
#include "common/units.h"

namespace buddy::vhost_user {
namespace {

constexpr uint16_t kLayoutVersion = 1;
constexpr uint64_t kQueueAlignmentBytes = 64;

uint64_t get_queue_bytes(const InflightDescription& description) {
  const uint64_t size_bytes =
      sizeof(InflightQueue::Header) + description.queue_size * sizeof(InflightQueue::Entry);
  return divide_rounding_up(size_bytes, kQueueAlignmentBytes) * kQueueAlignmentBytes;
}

Result<uint64_t> get_region_bytes(const InflightDescription& description) {
  if (description.queue_count == 0 || description.queue_count > kMaxQueueCount ||
      description.queue_size > kMaxQueueSize) {
    return make_error(ErrorCode::kOutOfRange,
                      "the inflight region has queue_count={} and queue_size={}, expected 1 to {} "
                      "queues of at most {}",
                      description.queue_count, description.queue_size, kMaxQueueCount,
                      kMaxQueueSize);
  }
  return description.queue_count * get_queue_bytes(description);
}

}  // namespace

std::optional<std::vector<uint16_t>> InflightQueue::recover_heads(uint16_t used_index) {
  region_->unstarted_queues.erase(header_);
  if (load_shared(header_->version) == 0 || is_bug_seeded("inflight_region_is_ignored")) {
    store_shared(header_->entry_count, entries_.size());
    store_shared(header_->used_index, used_index);
    return std::nullopt;
  }
  const uint16_t last_head = load_shared(header_->last_head);
  if (load_shared(header_->used_index) != used_index && last_head < entries_.size()) {
    finish_completion(last_head, used_index);
  }
  std::vector<std::pair<uint64_t, uint16_t>> ordered_heads;
  for (size_t head = 0; head < entries_.size(); ++head) {
    const uint64_t order = load_shared(entries_[head].order);
    if (load_shared(entries_[head].is_inflight) == 0) continue;
    ordered_heads.emplace_back(order, head);
    identities_[head] = {.number = order, .slot = load_shared(entries_[head].slot)};
    region_->slots.reserve_slot(identities_[head].slot);
  }
  std::ranges::sort(ordered_heads);
  std::vector<uint16_t> heads;
  heads.reserve(ordered_heads.size());
  for (const auto& [order, head] : ordered_heads) heads.push_back(head);
  return heads;
}

void InflightQueue::mark_initialized() {
  store_shared(header_->stream, region_->stream);
  store_shared(header_->version, kLayoutVersion);
}

void InflightQueue::record_start(uint16_t head, bool is_new) {
  identities_[head] = {.number = region_->next_order++,
                       .slot = is_new ? region_->slots.allocate_slot() : 0};
  store_shared(entries_[head].order, identities_[head].number);
  store_shared(entries_[head].slot, identities_[head].slot);
  store_shared(entries_[head].is_inflight, 1);
}

WriteIdentity InflightQueue::get_identity(uint16_t head, Runtime& runtime) {
  if (region_->stream == 0) region_->stream = runtime.generate_random() | 1;
  store_shared(header_->stream, region_->stream);
  WriteIdentity identity = identities_[head];
  if (identity.slot != 0) identity.stream = region_->stream;
  return identity;
}

void InflightQueue::begin_completion(uint16_t head) {
  store_shared(header_->last_head, head);
}

void InflightQueue::finish_completion(uint16_t head, uint16_t used_index) {
  store_shared(entries_[head].is_inflight, 0);
  store_shared(header_->used_index, used_index);
  region_->slots.release_slot(std::exchange(identities_[head], {}).slot);
}

Result<FileDescriptor> InflightRegion::create_file(InflightDescription& description) {
  const Result<uint64_t> size_bytes = get_region_bytes(description);
  RETURN_IF_ERROR(size_bytes);
  description.range = {.size_bytes = *size_bytes};
  return create_memory_file("buddy-inflight", *size_bytes);
}

Result<> InflightRegion::map_file(GuestMemory& memory, const InflightDescription& description,
                                  FileDescriptor file) {
  const Result<uint64_t> size_bytes = get_region_bytes(description);
  RETURN_IF_ERROR(size_bytes);
  const FileRange& range = description.range;
  if (range.size_bytes < *size_bytes || range.offset_bytes % kQueueAlignmentBytes != 0) {
    return make_error(ErrorCode::kOutOfRange,
                      "the inflight region has size_bytes={} and offset_bytes={}, expected {} "
                      "bytes at a multiple of {}",
                      range.size_bytes, range.offset_bytes, *size_bytes, kQueueAlignmentBytes);
  }
  auto mapping = memory.map_file(std::move(file), range);
  RETURN_IF_ERROR(mapping);
  description_ = description;
  mapping_ = std::move(*mapping);
  load_state();
  return {};
}

InflightQueue::Header* InflightRegion::get_header(uint32_t index) const {
  return reinterpret_cast<InflightQueue::Header*>(mapping_->get_bytes().data() +
                                                  index * get_queue_bytes(description_));
}

void InflightRegion::load_state() {
  state_ = std::make_shared<RegionState>();
  for (uint32_t index = 0; index < description_.queue_count; ++index) {
    InflightQueue::Header* header = get_header(index);
    if (load_shared(header->version) == 0) continue;
    for (const auto& entry :
         std::span(reinterpret_cast<InflightQueue::Entry*>(header + 1), description_.queue_size)) {
      // The servers may also have the record of a request that has completed.
      state_->next_order = std::max(state_->next_order, load_shared(entry.order) + 1);
      if (load_shared(entry.is_inflight) == 0) continue;
      state_->slots.reserve_slot(load_shared(entry.slot));
      state_->unstarted_queues.insert(header);
      if (state_->stream == 0) state_->stream = load_shared(header->stream);
    }
  }
}

Result<InflightQueue> InflightRegion::get_queue(uint32_t index, uint32_t queue_size) const {
  if (index >= description_.queue_count || queue_size > description_.queue_size) {
    return make_error(ErrorCode::kOutOfRange,
                      "queue {} of size {} is outside the inflight region's {} queues of size {}",
                      index, queue_size, description_.queue_count, description_.queue_size);
  }
  InflightQueue::Header* header = get_header(index);
  return InflightQueue(*header, {reinterpret_cast<InflightQueue::Entry*>(header + 1), queue_size},
                       state_);
}

}  // namespace buddy::vhost_user
