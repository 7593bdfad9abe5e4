#include "frontend/vhost_user/block_device.h"

#include <algorithm>

#include "common/log.h"

namespace buddy::vhost_user {
namespace {

// After this many requests the loop sends them, so that the primary works while it takes the next.
constexpr size_t kMaxBatchRequestCount = 16;
// A zero delay would run again before the loop sends.
constexpr Duration kBatchDelay = 1ns;
// Of the submitted and held requests together. It bounds the cost of the conflict checks.
constexpr size_t kMaxRequestCount = 2048;
constexpr Duration kMinReopenDelay = 10ms;
constexpr Duration kMaxReopenDelay = 1s;
constexpr Duration kStartRetryDelay = 1ms;
constexpr Duration kSpaceRetryDelay = 1s;

// Any other failure of an open may pass, such as the refusal of a key that is being replaced.
bool is_final_refusal(const Error& error) {
  return error.code == ErrorCode::kFenced || error.code == ErrorCode::kAttachedElsewhere;
}

uint32_t get_memory_bytes(const DescriptorChain& chain, const BlockRequest& request) {
  const bool has_data =
      request.operation == BlockOperation::kRead || request.operation == BlockOperation::kWrite;
  return kCommandOverheadBytes + (has_data ? request.length_bytes : 0) +
         (chain.readable.size() + chain.writable.size()) * sizeof(Segment);
}

template <typename List>
void add_if_absent(List& queues, Virtqueue* queue) {
  if (std::ranges::find(queues, queue) == queues.end()) queues.push_back(queue);
}

}  // namespace

BlockDevice::BlockDevice(GatewayContext& context, GuestMemory& memory, std::string endpoint,
                         DiskProperties disk, Peer peer, Handlers handlers)
    : context_(context),
      memory_(memory),
      endpoint_(std::move(endpoint)),
      disk_(std::move(disk)),
      peer_(std::move(peer)),
      handlers_(std::move(handlers)),
      service_timer_(context.runtime.create_timer([this] { run_service(); })),
      reopen_timer_(context.runtime.create_timer([this] { run_service(); })),
      hold_timer_(context.runtime.create_timer([this] { repeat_held_requests(); })) {}

void BlockDevice::wake_queue(Virtqueue& queue) {
  add_if_absent(awake_queues_, &queue);
  schedule_service();
}

void BlockDevice::wake_started_queues() {
  for (auto& [index, queue] : queues_) {
    if (queue.get_state() != Virtqueue::State::kStopped) wake_queue(queue);
  }
}

void BlockDevice::notify_guest() {
  for (Virtqueue* queue : unnotified_queues_) queue->notify_guest();
  unnotified_queues_.clear();
}

void BlockDevice::refuse_requests(const Error& reason) {
  if (state_ != State::kServing) return;
  state_ = State::kRefused;
  log_event(LogLevel::kWarning, "vhost_user_refused", "volume={} client={:?} reason={:?}",
            disk_.volume_name, peer_.description, reason.message);
  if (export_ != nullptr) export_->close(reason);
  schedule_service();
}

void BlockDevice::stop() {
  state_ = State::kStopped;
  if (export_ != nullptr) export_->close({ErrorCode::kConnectionClosed, "the device has stopped"});
  replace_closed_export();
  awake_queues_.clear();
  unnotified_queues_.clear();
  queues_.clear();
  schedule_service();
}

void BlockDevice::join_group(const std::shared_ptr<ConnectionGroup>& group) {
  create_export();
  export_->join_group(group);
  if (is_refused()) export_->close({ErrorCode::kFenced, "the attachment has ended"});
}

void BlockDevice::leave_group() {
  if (export_ != nullptr) export_->leave_group();
}

void BlockDevice::run_service() {
  replace_closed_export();
  closed_exports_.remove_if([](const auto& closed) { return closed->is_idle(); });
  if (state_ == State::kServing && export_ == nullptr && !awake_queues_.empty() &&
      !reopen_timer_->is_started() && !context_.is_being_replaced) {
    create_export();
    export_->open_export(endpoint_);
  }
  if (has_open_export()) {
    disk_.size_bytes = export_->get_size_bytes();
    export_->handle_input();
  }
  serve_queues();
  notify_guest();
  handlers_.on_progress();
}

void BlockDevice::create_export() {
  export_ = std::make_unique<ExportConnection>(
      context_, peer_,
      ExportConnection::Handlers{.on_changed = [this] { schedule_service(); },
                                 .on_finished = std::bind_front(&BlockDevice::handle_result, this),
                                 .has_front_end_closed = handlers_.has_front_end_closed,
                                 .transferable = handlers_.transferable});
}

void BlockDevice::replace_closed_export() {
  if (export_ == nullptr) return;
  const std::optional<Error> reason = export_->get_close_reason();
  if (!reason) return;
  closed_exports_.push_back(std::move(export_));
  next_request_.reset();
  submitted_requests_.clear();
  free_tags_.clear();
  held_requests_.clear();
  for (auto& [index, queue] : queues_) queue.repeat_inflight_chains();
  wake_started_queues();
  if (is_final_refusal(*reason)) refuse_requests(*reason);
  reopen_delay_ = std::clamp(2 * reopen_delay_, kMinReopenDelay, kMaxReopenDelay);
  reopen_timer_->start(add_jitter(context_.runtime, reopen_delay_));
}

void BlockDevice::serve_queues() {
  for (size_t count = 0; count < kMaxBatchRequestCount; ++count) {
    if (!(is_refused() || has_open_export()) || is_suspended_ || memory_.is_awaiting_log()) return;
    if ((!next_request_ && !take_request()) || !next_request_ || memory_.has_faulted()) return;
    if (!is_refused() && !has_started_serving_) {
      if (!handlers_.may_start_serving()) return service_timer_->start(kStartRetryDelay);
      has_started_serving_ = true;
    }
    if (!is_refused() && !export_->try_admit(next_request_->parsed.block)) return;
    submit_request(std::move(*next_request_));
    next_request_.reset();
  }
  service_timer_->start(kBatchDelay);
}

// Repetitions come first, and in their original order, across all queues. A write's record stands
// for the earlier writes that it overlaps, and ends with its slot, so those must finish before it.
bool BlockDevice::take_request() {
  const bool may_take_new = count_submitted_requests() + held_requests_.size() < kMaxRequestCount;
  has_reached_request_limit_ |= !may_take_new;
  while (!awake_queues_.empty()) {
    const auto next = std::ranges::min_element(awake_queues_, {}, &Virtqueue::get_repetition_order);
    Virtqueue* queue = *next;
    if (queue->must_await_other_queue()) return false;
    awake_queues_.erase(next);
    std::optional<DescriptorChain> chain = queue->take_chain(may_take_new);
    if (!chain) continue;
    awake_queues_.push_back(queue);
    VirtioRequest parsed = parse_request(memory_, *chain, disk_);
    parsed.block.attributes = get_memory_bytes(*chain, parsed.block);
    next_request_ = {queue, std::move(*chain), parsed};
    return true;
  }
  return false;
}

void BlockDevice::submit_request(Request request) {
  if (is_refused()) return complete_request(request, VIRTIO_BLK_S_IOERR, {});
  BlockRequest block = request.parsed.block;
  Buffer payload;
  if (block.operation == BlockOperation::kWrite) {
    // A fault replaces the guest's data with zeros.
    if (auto copy = copy_payload(memory_, request.chain); copy && !memory_.has_faulted()) {
      payload = std::move(*copy);
    } else {
      block.operation = BlockOperation::kNone;
      request.parsed.status = VIRTIO_BLK_S_IOERR;
    }
  }
  if (block.is_modification()) {
    block.identity = request.queue->get_write_identity(request.chain.head, context_.runtime);
    if (!held_requests_.empty()) block.identity.follows_overlapping_write = 1;
  }
  if (free_tags_.empty()) {
    free_tags_.push_back(submitted_requests_.size());
    submitted_requests_.emplace_back();
  }
  block.tag = free_tags_.back();
  free_tags_.pop_back();
  submitted_requests_[block.tag] = std::move(request);
  export_->push_command(block, std::move(payload));
}

void BlockDevice::handle_result(const BlockRequest& block, Result<BufferList> result) {
  const Request request = std::move(submitted_requests_[block.tag]);
  free_tags_.push_back(block.tag);
  schedule_service();
  if (std::exchange(has_reached_request_limit_, false)) wake_started_queues();
  // The front end cannot pause the guest for a full disk, as QEMU does for NBD.
  const bool lacks_space = !result && result.error().code == ErrorCode::kNoSpace;
  if (lacks_space) {
    log_event(LogLevel::kWarning, "vhost_user_request_held", "reason={:?}", result.error().message);
  }
  if (try_hold_request(request, block, lacks_space)) return;
  if (!result) {
    log_event(LogLevel::kWarning, "vhost_user_error_reply", "reason={:?}", result.error().message);
    return complete_request(request, VIRTIO_BLK_S_IOERR, {});
  }
  if (block.operation != BlockOperation::kNone) reopen_delay_ = {};
  if (request.parsed.is_identity_query) result->push_back(make_identity(request.chain, disk_));
  complete_request(request, request.parsed.status, *result);
}

// The volume finishes conflicting requests in order, so a held one precedes each that has no entry.
// Such a later one has taken effect too early, which its repetition corrects.
bool BlockDevice::try_hold_request(const Request& request, const BlockRequest& block,
                                   bool lacks_space) {
  const auto entry = std::ranges::find_if(held_requests_, [&](const HeldRequest& held) {
    return held.queue == request.queue && held.head == request.chain.head;
  });
  const auto is_predecessor = [&](const HeldRequest& held) {
    return block.operation != BlockOperation::kNone && is_conflict(held.block, block);
  };
  const bool must_hold = lacks_space || memory_.is_awaiting_log() ||
                         std::any_of(held_requests_.begin(), entry, is_predecessor);
  if (must_hold) {
    held_requests_.insert(entry, {request.queue, request.chain.head, block, /*is_waiting=*/true});
    if (!hold_timer_->is_started()) hold_timer_->start(kSpaceRetryDelay);
  }
  if (entry != held_requests_.end()) held_requests_.erase(entry);
  return must_hold;
}

void BlockDevice::complete_request(const Request& request, uint8_t status, const BufferList& data) {
  const DescriptorChain& chain = request.chain;
  SegmentCursor output(memory_, chain.writable);
  uint32_t written_bytes = sizeof(status);
  for (const Buffer& piece : data) {
    if (!output.write(piece.span())) status = VIRTIO_BLK_S_IOERR;
    written_bytes += piece.size();
  }
  if (status != VIRTIO_BLK_S_OK) {
    ++context_.counters.error_reply_count;
    written_bytes = sizeof(status);
  }
  if (!memory_.write(chain.status_address, encode_struct(status))) written_bytes = 0;
  if (memory_.has_faulted()) return;
  request.queue->complete_chain(chain.head, written_bytes);
  add_if_absent(unnotified_queues_, request.queue);
}

void BlockDevice::repeat_held_requests() {
  for (HeldRequest& held : held_requests_) {
    if (!std::exchange(held.is_waiting, false)) continue;
    held.queue->repeat_chain(held.head);
    wake_queue(*held.queue);
  }
}

}  // namespace buddy::vhost_user
