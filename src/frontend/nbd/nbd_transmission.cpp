#include "frontend/nbd/nbd_transmission.h"

#include <algorithm>

#include "common/log.h"
#include "frontend/gateway.h"

namespace buddy {
namespace {

// Charged for every command, which bounds their number.
constexpr uint64_t kCommandOverheadBytes = 1 * kKiB;
constexpr size_t kMaxExtentCount = 8192;
// On a volume with limits, this bounds how long one connection's commands delay another's.
constexpr Duration kRateWindowDuration = 250ms;
constexpr uint64_t kMinPartBytes = 64 * kKiB;
constexpr Duration kProgressCheckInterval = 500ms;
constexpr Duration kWindowStallTimeout = 1s;
// These apply only while other connections are starved of memory. The connections with the most
// memory close first, which may spare the others.
constexpr Duration kLargeAccountStallTimeout = 3s;
constexpr Duration kSmallAccountStallTimeout = 4s;

uint64_t get_data_bytes(const nbd::RequestHeader& command) {
  const bool has_data = (command.command == nbd::kRead || command.command == nbd::kWrite) &&
                        command.length_bytes <= kMaxNbdPayloadBytes;
  return has_data ? command.length_bytes.value() : 0;
}

// What counts toward a bandwidth limit.
uint64_t get_transfer_bytes(const nbd::RequestHeader& command) {
  return (command.flags & nbd::kNoHole) != 0 ? command.length_bytes.value()
                                             : get_data_bytes(command);
}

uint64_t get_memory_bytes(const nbd::RequestHeader& command) {
  if (command.command == nbd::kBlockStatus) return kMaxExtentCount * sizeof(nbd::Extent);
  return kCommandOverheadBytes + get_data_bytes(command);
}

// Empty for a command that is not supported.
std::optional<uint16_t> get_allowed_flags(uint16_t command, const NegotiatedExport& negotiated) {
  switch (command) {
    case nbd::kRead:
      return negotiated.has_structured_replies ? nbd::kFua | nbd::kDontFragment : nbd::kFua;
    case nbd::kWrite:
    case nbd::kFlush:
    case nbd::kTrim:
      return nbd::kFua;
    case nbd::kWriteZeroes:
      return nbd::kFua | nbd::kNoHole | nbd::kFastZero;
    case nbd::kBlockStatus:
      if (negotiated.meta_contexts.empty()) return std::nullopt;
      return nbd::kFua | nbd::kRequestOne;
    default:
      return std::nullopt;
  }
}

// Returns the callback for the rest of a read, which passes all of its data to `callback`.
AttachedVolume::Callback<BufferList> prepend_parts(const NbdCommand& command,
                                                   AttachedVolume::Callback<BufferList> callback) {
  if (command.parts == nullptr) return callback;
  return [parts = command.parts, callback = std::move(callback)](Result<BufferList> result) {
    if (result) result->insert(result->begin(), parts->pieces->begin(), parts->pieces->end());
    callback(std::move(result));
  };
}

}  // namespace

NbdTransmission::NbdTransmission(NbdSocket& socket, NegotiatedExport negotiated,
                                 GatewayContext& context, std::function<void()> on_idle)
    : socket_(socket),
      negotiated_(std::move(negotiated)),
      counters_(context.counters),
      on_idle_(std::move(on_idle)),
      queue_(context.runtime, context.command_groups, negotiated_.handle->get_volume(), socket,
             !negotiated_.is_read_only),
      memory_(context.memory, negotiated_.handle->get_volume().get_info().id,
              [this] { socket_.resume_input(); }),
      progress_timer_(context.runtime.create_timer([this] { check_progress(); })) {}

void NbdTransmission::consume_input(ByteSpan& input) {
  queue_.handle_input();
  execute_due_commands();
  while (socket_.is_accepting_input() && consume_message(input)) {
  }
  if (state_ != State::kHeader) schedule_progress_check();
}

Buffer NbdTransmission::get_missing_payload() const {
  if (state_ != State::kPayload) return {};
  const size_t filled_bytes = partial_read_.get_filled_bytes();
  return payload_.slice(filled_bytes, payload_.size() - filled_bytes);
}

void NbdTransmission::release_sent_replies() {
  const uint64_t retained_bytes = std::min(reply_bytes_, socket_.get_unsent_bytes());
  memory_.release(reply_bytes_ - retained_bytes);
  reply_bytes_ = retained_bytes;
}

void NbdTransmission::handle_close() {
  queue_.stop();
  // The client has sent its disconnect command, even if it has not awaited the replies.
  if (state_ != State::kDraining) negotiated_.handle->handle_close();
}

bool NbdTransmission::consume_message(ByteSpan& input) {
  if (state_ == State::kHeader && partial_read_.fill_struct(header_, input)) {
    handle_header();
  } else if (state_ == State::kWaitingForMemory && must_input_await_rate_window()) {
    is_waiting_for_rate_window_ = true;
    return false;
  } else if (state_ == State::kWaitingForMemory && memory_.try_reserve(get_memory_bytes(header_))) {
    if (header_.command == nbd::kWrite) payload_ = Buffer::allocate(header_.length_bytes);
    state_ = State::kPayload;
  } else if (state_ == State::kPayload && partial_read_.fill(payload_.span(), input)) {
    state_ = State::kReceived;
  } else if (state_ == State::kReceived && !queue_.is_full()) {
    state_ = State::kHeader;
    const bool may_be_due = queue_.is_empty() || !is_allocating(header_);
    queue_.push({header_, std::exchange(payload_, {})});
    if (may_be_due) execute_due_commands();
  } else if (state_ == State::kDisconnecting && queue_.is_empty()) {
    stop_input();
  } else {
    return false;
  }
  return true;
}

void NbdTransmission::handle_header() {
  state_ = State::kWaitingForMemory;
  if (header_.magic != nbd::kRequestMagic) {
    socket_.close_with_error(fmt::format("bad request magic {:#x}", header_.magic.value()));
  } else if (header_.command == nbd::kWrite && header_.length_bytes > kMaxNbdPayloadBytes) {
    socket_.close_with_error(fmt::format("write length_bytes={} exceeds {}",
                                         header_.length_bytes.value(), kMaxNbdPayloadBytes));
  } else if (header_.command == nbd::kDisconnect) {
    state_ = State::kDisconnecting;
    // The client's close would discard the queued commands.
    socket_.pause_input();
  }
}

void NbdTransmission::stop_input() {
  state_ = State::kDraining;
  socket_.stop_input();
  queue_.stop();
  if (!has_outstanding_requests()) handle_last_request();
}

void NbdTransmission::handle_last_request() {
  if (state_ != State::kDraining) return on_idle_();
  state_ = State::kReleasing;
  negotiated_.handle->disconnect([this] {
    state_ = State::kDisconnected;
    on_idle_();
  });
}

void NbdTransmission::schedule_progress_check() {
  if (!progress_timer_->is_started()) progress_timer_->start(kProgressCheckInterval);
}

void NbdTransmission::check_progress() {
  if (allocating_window_.request_count > 0) {
    allocating_window_.stall_duration += kProgressCheckInterval;
  }
  socket_.resume_input();
  close_if_abandoned();
  close_if_client_is_stalled();
  if (socket_.get_unsent_bytes() > 0) schedule_progress_check();
}

void NbdTransmission::close_if_abandoned() {
  const bool is_input_blocked = state_ == State::kWaitingForMemory || state_ == State::kReceived;
  if (!is_input_blocked || !socket_.is_accepting_input()) return;
  if (!socket_.has_peer_closed()) return;
  // A client that has only stopped sending awaits every reply.
  const bool has_commands =
      has_outstanding_requests() || !queue_.is_empty() || socket_.get_unsent_bytes() > 0;
  if (has_commands && !socket_.has_peer_hung_up()) {
    socket_.probe_peer();
    return;
  }
  socket_.close_with_error("the client has closed while its request waited for a buffer");
}

void NbdTransmission::close_if_client_is_stalled() {
  const uint64_t previous_bytes =
      std::exchange(transferred_bytes_, socket_.get_transferred_bytes());
  // A Unix socket accepts further bytes only once the client has read 3/4 of its buffer.
  const size_t previous_queue_bytes =
      std::exchange(kernel_queue_bytes_, socket_.get_kernel_queue_bytes());
  const bool is_stalled = previous_bytes == transferred_bytes_ &&
                          previous_queue_bytes == kernel_queue_bytes_ &&
                          (state_ == State::kPayload || socket_.get_unsent_bytes() > 0);
  client_stall_duration_ = is_stalled ? client_stall_duration_ + kProgressCheckInterval : 0s;
  const Duration timeout =
      memory_.is_small() ? kSmallAccountStallTimeout : kLargeAccountStallTimeout;
  if (client_stall_duration_ < timeout || !socket_.is_open() ||
      !negotiated_.handle->may_abort_connection() ||
      !memory_.is_blocking_others(kCommandOverheadBytes + kMaxNbdPayloadBytes)) {
    return;
  }
  ++counters_.aborted_connection_count;
  socket_.close_with_error(
      "the client has stalled in a transfer while other connections wait for total_buffer");
  // The next stalled connection's check may precede this object's destruction.
  if (state_ == State::kPayload) memory_.release(get_memory_bytes(header_));
  release_sent_replies();
}

NbdTransmission::RateWindow& NbdTransmission::get_rate_window(const nbd::RequestHeader& command) {
  return is_allocating(command) ? allocating_window_ : other_window_;
}

bool NbdTransmission::is_rate_window_full(const RateWindow& window) const {
  const VolumeInfo info = negotiated_.handle->get_volume().get_info();
  const auto exceeds_window = [](uint64_t amount, uint64_t rate) {
    return rate != 0 && amount > rate / (1s / kRateWindowDuration);
  };
  return exceeds_window(window.request_count, info.max_operations_per_second) ||
         exceeds_window(window.transfer_bytes, info.max_bytes_per_second);
}

// A received command delays the overlapping ones of other connections, so it is left unread until
// it can be submitted. Behind a stalled window, the input may have commands that can overtake it.
bool NbdTransmission::must_input_await_rate_window() {
  const RateWindow& window = get_rate_window(header_);
  return window.stall_duration < kWindowStallTimeout && is_rate_window_full(window);
}

void NbdTransmission::finish_request(RateWindow& window, uint64_t transfer_bytes) {
  --window.request_count;
  window.transfer_bytes -= transfer_bytes;
  window.stall_duration = {};
  if (std::exchange(is_waiting_for_rate_window_, false)) socket_.resume_input();
  if (!has_outstanding_requests()) handle_last_request();
}

void NbdTransmission::execute_due_commands() {
  queue_.release_commands([this](NbdCommand& command) { return try_execute_command(command); });
}

ExecutionStatus NbdTransmission::try_execute_command(NbdCommand& command) {
  const nbd::RequestHeader& header = command.header;
  if (command.parts != nullptr && !command.parts->pieces) {
    ++counters_.request_count;
    handle_failure(header, command.parts->pieces.error());
    account_for_reply(header);
    return ExecutionStatus::kExecuted;
  }
  if ((command.parts != nullptr && command.parts->is_part_outstanding) ||
      is_rate_window_full(get_rate_window(header))) {
    is_waiting_for_rate_window_ = true;
    return ExecutionStatus::kThrottled;
  }
  nbd::ErrorNumber error = validate_command(header);
  if (error == nbd::kSuccess && command.is_modification() && negotiated_.is_read_only) {
    error = nbd::kNotPermitted;
  }
  if (const uint64_t part_bytes = error == nbd::kSuccess ? get_part_bytes(command) : 0;
      part_bytes > 0) {
    submit_part(command, part_bytes);
    return ExecutionStatus::kThrottled;
  }
  ++counters_.request_count;
  if (error == nbd::kSuccess && header.command != nbd::kFlush) {
    submit_command(command);
    return ExecutionStatus::kExecuted;
  }
  if (error == nbd::kSuccess) {
    send_result(header);
  } else {
    send_error(
        header, error,
        fmt::format("{}: command={} flags={:#x} offset_bytes={} length_bytes={} size_bytes={}",
                    error == nbd::kNotPermitted ? "the export is read-only" : "invalid request",
                    header.command.value(), header.flags.value(), header.offset_bytes.value(),
                    header.length_bytes.value(), negotiated_.size_bytes));
  }
  account_for_reply(header);
  return ExecutionStatus::kExecuted;
}

nbd::ErrorNumber NbdTransmission::validate_command(const nbd::RequestHeader& header) const {
  const uint16_t command = header.command;
  const std::optional<uint16_t> allowed_flags = get_allowed_flags(command, negotiated_);
  if (!allowed_flags || (header.flags & ~*allowed_flags) != 0) return nbd::kInvalidArgument;
  if (command == nbd::kFlush) return nbd::kSuccess;
  if (header.offset_bytes > negotiated_.size_bytes ||
      header.length_bytes > negotiated_.size_bytes - header.offset_bytes) {
    const bool is_write = command == nbd::kWrite || command == nbd::kWriteZeroes;
    return is_write ? nbd::kNoSpace : nbd::kInvalidArgument;
  }
  if (command == nbd::kRead && header.length_bytes > kMaxNbdPayloadBytes) {
    return negotiated_.has_structured_replies ? nbd::kOverflow : nbd::kInvalidArgument;
  }
  // Provisioning takes as long as writing.
  if ((header.flags & nbd::kNoHole) != 0 && (header.flags & nbd::kFastZero) != 0) {
    return nbd::kNotSupported;
  }
  const bool is_empty_status = command == nbd::kBlockStatus && header.length_bytes == 0;
  return is_empty_status ? nbd::kInvalidArgument : nbd::kSuccess;
}

template <typename Value>
AttachedVolume::Callback<Value> NbdTransmission::make_callback(const nbd::RequestHeader& header) {
  get_rate_window(header).add_request(get_transfer_bytes(header));
  return [this, command = commands_.insert(commands_.end(), header)](Result<Value> result) {
    if (!result) {
      handle_failure(*command, result.error());
    } else if constexpr (std::is_void_v<Value>) {
      send_result(*command);
    } else {
      send_result(*command, std::move(*result));
    }
    account_for_reply(*command);
    finish_request(get_rate_window(*command), get_transfer_bytes(*command));
    commands_.erase(command);
  };
}

uint64_t NbdTransmission::get_part_bytes(const NbdCommand& command) const {
  if (get_transfer_bytes(command.header) <= kMinPartBytes) return 0;
  const uint64_t rate = negotiated_.handle->get_volume().get_info().max_bytes_per_second;
  const uint64_t max_bytes = std::max(kMinPartBytes, rate / (1s / kRateWindowDuration));
  if (rate == 0 || command.get_remaining_bytes() <= max_bytes) return 0;
  return max_bytes - (command.get_next_offset_bytes() + max_bytes) % kBlockBytes;
}

void NbdTransmission::submit_part(NbdCommand& command, uint64_t length_bytes) {
  if (command.parts == nullptr) command.parts = std::make_shared<NbdCommand::PartResults>();
  command.parts->is_part_outstanding = true;
  const bool is_read = command.header.command == nbd::kRead;
  // The rest of a read fills its window, so that no further reads queue ahead of a guest's writes.
  const uint64_t window_bytes = is_read ? command.get_remaining_bytes() : length_bytes;
  RateWindow& window = get_rate_window(command.header);
  window.add_request(window_bytes);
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
    negotiated_.handle->get_volume().read_pieces(command.get_next_offset_bytes(), length_bytes,
                                                 finish_part);
  } else {
    submit_modification(command, length_bytes, [finish_part](const Result<>& result) {
      finish_part(result.map([] { return BufferList(); }));
    });
  }
  command.split_bytes += length_bytes;
}

void NbdTransmission::submit_command(NbdCommand& command) {
  const nbd::RequestHeader& header = command.header;
  AttachedVolume& volume = negotiated_.handle->get_volume();
  const uint64_t offset_bytes = command.get_next_offset_bytes();
  const uint64_t length_bytes = command.get_remaining_bytes();
  switch (header.command) {
    case nbd::kRead:
      return volume.read_pieces(offset_bytes, length_bytes,
                                prepend_parts(command, make_callback<BufferList>(header)));
    case nbd::kBlockStatus:
      return query_meta_contexts(volume, negotiated_.meta_contexts, offset_bytes, length_bytes,
                                 make_callback<ContextStatuses>(header));
    default:
      return submit_modification(command, length_bytes, make_callback<void>(header));
  }
}

void NbdTransmission::submit_modification(const NbdCommand& command, uint64_t length_bytes,
                                          AttachedVolume::Callback<void> callback) {
  AttachedVolume& volume = negotiated_.handle->get_volume();
  const uint64_t offset_bytes = command.get_next_offset_bytes();
  if (command.header.command == nbd::kWrite) {
    return volume.write(offset_bytes, command.payload.slice(command.split_bytes, length_bytes),
                        std::move(callback));
  }
  if ((command.header.flags & nbd::kNoHole) != 0) {
    return volume.provision_zeroes(offset_bytes, length_bytes, std::move(callback));
  }
  // A trim could be rounded inward, but clients are simpler if the whole range reads as zero.
  volume.write_zeroes(offset_bytes, length_bytes, std::move(callback));
}

void NbdTransmission::handle_failure(const nbd::RequestHeader& command, const Error& error) {
  if (is_retryable(error.code) || error.code == ErrorCode::kFenced ||
      negotiated_.handle->get_volume().get_info().is_closed) {
    // An error reply would reach the guest, whereas a client may reconnect after a close.
    if (socket_.is_open()) ++counters_.aborted_connection_count;
    negotiated_.handle->abort_connections(error.message);
    return socket_.close_with_error(error.message);
  }
  nbd::ErrorNumber number = nbd::kIoError;
  if (error.code == ErrorCode::kNoSpace) number = nbd::kNoSpace;
  if (error.code == ErrorCode::kAttachedElsewhere) number = nbd::kNotPermitted;
  send_error(command, number, error.message);
}

void NbdTransmission::account_for_reply(const nbd::RequestHeader& command) {
  reply_bytes_ += get_memory_bytes(command);
  release_sent_replies();
  schedule_progress_check();
}

void NbdTransmission::send_result(const nbd::RequestHeader& command) {
  if (command.command == nbd::kWrite) counters_.written_bytes += command.length_bytes;
  socket_.send_struct(nbd::SimpleReply{.cookie = command.cookie});
}

void NbdTransmission::send_result(const nbd::RequestHeader& command, BufferList pieces) {
  const uint64_t length_bytes = command.length_bytes;
  counters_.read_bytes += length_bytes;
  if (!negotiated_.has_structured_replies) {
    send_result(command);
  } else if (length_bytes == 0) {
    socket_.send_struct(nbd::ChunkHeader{.type = nbd::kChunkNone, .cookie = command.cookie});
  } else {
    socket_.send_struct(nbd::ChunkHeader{.type = nbd::kChunkData,
                                         .cookie = command.cookie,
                                         .length_bytes = sizeof(nbd::Big64) + length_bytes});
    socket_.send_struct(command.offset_bytes);
  }
  for (Buffer& piece : pieces) socket_.send(std::move(piece));
}

void NbdTransmission::send_result(const nbd::RequestHeader& command,
                                  const ContextStatuses& contexts) {
  const size_t max_count =
      (command.flags & nbd::kRequestOne) != 0 ? 1 : kMaxExtentCount / contexts.size();
  for (size_t index = 0; index < contexts.size(); ++index) {
    const size_t extent_count = std::min(contexts[index].size(), max_count);
    socket_.send_struct(
        nbd::ChunkHeader{.flags = index + 1 == contexts.size() ? nbd::kDoneFlag : uint16_t{0},
                         .type = nbd::kChunkBlockStatus,
                         .cookie = command.cookie,
                         .length_bytes = sizeof(nbd::Big32) + extent_count * sizeof(nbd::Extent)});
    socket_.send_struct(nbd::Big32(nbd::kFirstContextId + index));
    for (const BlockStatus& status : std::span(contexts[index]).first(extent_count)) {
      socket_.send_struct(
          nbd::Extent{.length_bytes = status.length_bytes,
                      .state = get_extent_state(negotiated_.meta_contexts[index], status)});
    }
  }
}

void NbdTransmission::send_error(const nbd::RequestHeader& command, nbd::ErrorNumber error,
                                 std::string_view message) {
  ++counters_.error_reply_count;
  log_event(LogLevel::kWarning, "nbd_error_reply", "error={} reason={:?}", uint32_t{error},
            message);
  if (!negotiated_.has_structured_replies) {
    return socket_.send_struct(nbd::SimpleReply{.error = error, .cookie = command.cookie});
  }
  message = message.substr(0, kCommandOverheadBytes / 2);
  socket_.send_struct(nbd::ChunkHeader{.type = nbd::kChunkError,
                                       .cookie = command.cookie,
                                       .length_bytes = sizeof(nbd::ErrorChunk) + message.size()});
  socket_.send_struct(nbd::ErrorChunk{.error = error, .message_bytes = message.size()});
  socket_.send_text(message);
}

}  // namespace buddy
