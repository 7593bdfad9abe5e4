#include "frontend/commands/command_executor.h"

#include <algorithm>

#include "common/checksum.h"

namespace buddy {
namespace {

// On a volume with limits, this bounds how long one connection's commands delay another's.
constexpr Duration kRateWindowDuration = 250ms;
constexpr uint64_t kMinPartBytes = 64 * kKiB;
constexpr Duration kWindowStallTimeout = 1s;

Result<BufferList> add_empty_data(const Result<>& result) {
  return result.map([] { return BufferList(); });
}

// Returns the callback for the rest of a read, which passes all of its data to `callback`.
AttachedVolume::Callback<BufferList> prepend_parts(const BlockCommand& command,
                                                   AttachedVolume::Callback<BufferList> callback) {
  if (command.parts == nullptr) return callback;
  return [parts = command.parts, callback = std::move(callback)](Result<BufferList> result) {
    if (result) result->insert(result->begin(), parts->pieces->begin(), parts->pieces->end());
    callback(std::move(result));
  };
}

bool is_shared_writer(const ConnectionGroup& group) {
  return group.attachment && group.attachment->role() == proto::Attachment::SHARED_WRITER;
}

bool needs_digest(const BlockRequest& request, const ConnectionGroup& group) {
  return request.is_modification() && request.identity == WriteIdentity() &&
         is_shared_writer(group);
}

uint64_t compute_digest(const BlockRequest& request, const Buffer& payload) {
  const std::array range = {request.offset_bytes, request.length_bytes};
  return compute_checksum(payload.span(), compute_checksum(encode_struct(range))) | 1;
}

}  // namespace

CommandExecutor::CommandExecutor(GatewayContext& context, ExportHandle& handle,
                                 CommandConnection& connection, bool is_writable, Handlers handlers)
    : runtime_(context.runtime),
      counters_(context.counters),
      statistics_(context.guests.get_statistics(handle.get_group())),
      handle_(handle),
      connection_(connection),
      handlers_(std::move(handlers)),
      queue_(runtime_, context.command_groups, handle.get_volume(), connection, is_writable),
      stall_timer_(runtime_.create_timer([this] {
        is_allocation_stalled_ = true;
        connection_.resume_input();
      })),
      deliveries_(runtime_, handle, connection) {}

void CommandExecutor::handle_input() {
  queue_.handle_input();
  execute_due_commands();
}

bool CommandExecutor::must_await_rate_window(const BlockRequest& request) {
  if (request.is_allocating() && is_allocation_stalled_) return false;
  if (!is_rate_window_full(get_rate_window(request))) return false;
  watch_allocating_window();
  is_waiting_for_rate_window_ = true;
  return true;
}

void CommandExecutor::push_command(BlockRequest request, Buffer payload) {
  request.arrival_time = runtime_.get_time();
  request.initial_throttled_time = handle_.get_volume().get_info().throttled_time;
  deliveries_.check_replies();
  if (needs_digest(request, handle_.get_group())) {
    request.identity.digest = compute_digest(request, payload);
    request.identity.is_digest_reported =
        reported_digests_.contains(request.identity.digest) ? 1 : 0;
  }
  const bool may_be_due = queue_.is_empty() || !request.is_allocating();
  queue_.push({request, std::move(payload)});
  if (may_be_due) execute_due_commands();
}

void CommandExecutor::stop() {
  queue_.stop();
  deliveries_.abandon_replies();
}

void CommandExecutor::inherit_replies() {
  if (is_shared_writer(handle_.get_group())) deliveries_.inherit_replies();
}

CommandExecutor::RateWindow& CommandExecutor::get_rate_window(const BlockRequest& request) {
  return request.is_allocating() ? allocating_window_ : other_window_;
}

bool CommandExecutor::is_rate_window_full(const RateWindow& window) const {
  const VolumeInfo info = handle_.get_volume().get_info();
  const auto exceeds_window = [](uint64_t amount, uint64_t rate) {
    return rate != 0 && amount > rate / (1s / kRateWindowDuration);
  };
  return exceeds_window(window.request_count, info.max_operations_per_second) ||
         exceeds_window(window.transfer_bytes, info.max_bytes_per_second);
}

void CommandExecutor::start_request(RateWindow& window, uint64_t transfer_bytes) {
  ++window.request_count;
  window.transfer_bytes += transfer_bytes;
  if (&window == &allocating_window_) watch_allocating_window();
}

void CommandExecutor::finish_request(RateWindow& window, uint64_t transfer_bytes) {
  --window.request_count;
  window.transfer_bytes -= transfer_bytes;
  if (&window == &allocating_window_) {
    is_allocation_stalled_ = false;
    stall_timer_->stop();
  }
  if (std::exchange(is_waiting_for_rate_window_, false)) connection_.resume_input();
  if (!has_outstanding_requests()) handlers_.on_idle();
}

void CommandExecutor::watch_allocating_window() {
  if (is_allocation_stalled_ || stall_timer_->is_started()) return;
  if (is_rate_window_full(allocating_window_)) stall_timer_->start(kWindowStallTimeout);
}

void CommandExecutor::execute_due_commands() {
  queue_.release_commands([this](BlockCommand& command) { return try_execute_command(command); });
}

ExecutionStatus CommandExecutor::try_execute_command(BlockCommand& command) {
  const BlockRequest& request = command.request;
  if (command.parts != nullptr && !command.parts->pieces) {
    ++counters_.request_count;
    report_result(request, command.parts->pieces);
    return ExecutionStatus::kExecuted;
  }
  if ((command.parts != nullptr && command.parts->is_part_outstanding) ||
      is_rate_window_full(get_rate_window(request))) {
    is_waiting_for_rate_window_ = true;
    return ExecutionStatus::kThrottled;
  }
  if (request.identity.digest != 0 && command.parts == nullptr)
    command.request.identity.number = deliveries_.add_write();
  if (const uint64_t part_bytes = get_part_bytes(command); part_bytes > 0) {
    submit_part(command, part_bytes);
    return ExecutionStatus::kThrottled;
  }
  ++counters_.request_count;
  if (request.operation == BlockOperation::kNone) {
    report_result(request, {});
  } else {
    submit_command(command);
  }
  return ExecutionStatus::kExecuted;
}

uint64_t CommandExecutor::get_part_bytes(const BlockCommand& command) const {
  if (command.request.get_transfer_bytes() <= kMinPartBytes) return 0;
  const uint64_t rate = handle_.get_volume().get_info().max_bytes_per_second;
  const uint64_t max_bytes = std::max(kMinPartBytes, rate / (1s / kRateWindowDuration));
  if (rate == 0 || command.get_remaining_bytes() <= max_bytes) return 0;
  return max_bytes - (command.get_next_offset_bytes() + max_bytes) % kBlockBytes;
}

void CommandExecutor::submit_part(BlockCommand& command, uint64_t length_bytes) {
  if (command.parts == nullptr) command.parts = std::make_shared<BlockCommand::PartResults>();
  command.parts->is_part_outstanding = true;
  const bool is_read = command.request.operation == BlockOperation::kRead;
  // The rest of a read fills its window, so that no further reads queue ahead of a guest's writes.
  const uint64_t window_bytes = is_read ? command.get_remaining_bytes() : length_bytes;
  RateWindow& window = get_rate_window(command.request);
  start_request(window, window_bytes);
  const auto finish_part = [this, &window, window_bytes,
                            parts = command.parts](Result<BufferList> result) {
    parts->is_part_outstanding = false;
    if (result) {
      std::ranges::move(*result, std::back_inserter(*parts->pieces));
    } else {
      parts->pieces = std::move(result);
    }
    is_waiting_for_rate_window_ = true;
    finish_request(window, window_bytes);
  };
  if (is_read) {
    handle_.get_volume().read_pieces(command.get_next_offset_bytes(), length_bytes, finish_part);
  } else {
    submit_modification(command, length_bytes, [finish_part](const Result<>& result) {
      finish_part(add_empty_data(result));
    });
  }
  command.split_bytes += length_bytes;
}

void CommandExecutor::submit_command(const BlockCommand& command) {
  const auto request = submitted_requests_.insert(submitted_requests_.end(), command.request);
  start_request(get_rate_window(*request), request->get_transfer_bytes());
  if (request->operation == BlockOperation::kRead) {
    return handle_.get_volume().read_pieces(
        command.get_next_offset_bytes(), command.get_remaining_bytes(),
        prepend_parts(command, [this, request](Result<BufferList> result) {
          finish_submitted(request, std::move(result));
        }));
  }
  const auto finish = [this, request](const Result<>& result) {
    finish_submitted(request, add_empty_data(result));
  };
  if (request->operation == BlockOperation::kQuery) return handlers_.run_query(*request, finish);
  submit_modification(command, command.get_remaining_bytes(), finish);
}

void CommandExecutor::submit_modification(const BlockCommand& command, uint64_t length_bytes,
                                          AttachedVolume::Callback<void> callback) {
  const BlockOperation operation = command.request.operation;
  // A trim could be rounded inward, but clients are simpler if the whole range reads as zero.
  IdentifiedWrite write{.offset_bytes = command.get_next_offset_bytes(),
                        .length_bytes = length_bytes,
                        .is_deallocating = operation == BlockOperation::kDeallocate,
                        .identity = command.request.identity};
  if (operation == BlockOperation::kWrite)
    write.data = command.payload.slice(command.split_bytes, length_bytes);
  handle_.get_volume().write_identified(std::move(write), std::move(callback));
}

void CommandExecutor::finish_submitted(std::list<BlockRequest>::iterator request,
                                       Result<BufferList> result) {
  report_result(*request, std::move(result));
  finish_request(get_rate_window(*request), request->get_transfer_bytes());
  submitted_requests_.erase(request);
}

void CommandExecutor::report_result(const BlockRequest& request, Result<BufferList> result) {
  if (result) {
    const MonotonicTime now = runtime_.get_time();
    const Duration latency = now - request.arrival_time;
    const Duration throttled_time =
        handle_.get_volume().get_info().throttled_time - request.initial_throttled_time;
    statistics_->record_request(now, request, latency,
                                std::clamp(throttled_time, Duration::zero(), latency));
    if (request.operation == BlockOperation::kRead) counters_.read_bytes += request.length_bytes;
    if (request.operation == BlockOperation::kWrite) {
      counters_.written_bytes += request.length_bytes;
    }
  } else if (const Error& error = result.error(); is_retryable(error.code) ||
                                                  error.code == ErrorCode::kFenced ||
                                                  handle_.get_volume().get_info().is_closed) {
    // An error reply would reach the guest, whereas a client may reconnect after a close.
    if (connection_.is_open()) ++counters_.aborted_connection_count;
    handle_.abort_connections(error.message);
    connection_.close_with_error(error.message);
  } else if (error.code == ErrorCode::kIoError) {
    reported_digests_.insert(request.identity.digest);
  }
  if (request.identity.digest != 0) deliveries_.finish_write(request.identity.number);
  handlers_.on_finished(request, std::move(result));
}

}  // namespace buddy
