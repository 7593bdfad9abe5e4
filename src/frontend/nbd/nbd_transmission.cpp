#include "frontend/nbd/nbd_transmission.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "frontend/gateway.h"

namespace buddy {
namespace {

constexpr size_t kMaxExtentCount = 8192;
constexpr Duration kProgressCheckInterval = 500ms;
// These apply only while other connections are starved of memory. The connections with the most
// memory close first, which may spare the others.
constexpr Duration kLargeAccountStallTimeout = 3s;
constexpr Duration kSmallAccountStallTimeout = 4s;

uint64_t get_data_bytes(const nbd::RequestHeader& command) {
  const bool has_data = (command.command == nbd::kRead || command.command == nbd::kWrite) &&
                        command.length_bytes <= kMaxPayloadBytes;
  return has_data ? command.length_bytes.value() : 0;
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

BlockOperation get_operation(const nbd::RequestHeader& command) {
  switch (command.command) {
    case nbd::kRead:
      return BlockOperation::kRead;
    case nbd::kWrite:
      return BlockOperation::kWrite;
    case nbd::kTrim:
    case nbd::kWriteZeroes:
      return (command.flags & nbd::kNoHole) != 0 ? BlockOperation::kProvision
                                                 : BlockOperation::kDeallocate;
    case nbd::kBlockStatus:
      return BlockOperation::kQuery;
    default:
      return BlockOperation::kNone;
  }
}

// Reverses NbdTransmission::make_request.
nbd::RequestHeader restore_header(const BlockRequest& request) {
  return {.flags = static_cast<uint16_t>(request.attributes >> 16),
          .command = static_cast<uint16_t>(request.attributes),
          .cookie = request.tag,
          .offset_bytes = request.offset_bytes,
          .length_bytes = static_cast<uint32_t>(request.length_bytes)};
}

nbd::ErrorNumber get_error_number(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) return nbd::kNoSpace;
  return error.code == ErrorCode::kAttachedElsewhere ? nbd::kNotPermitted : nbd::kIoError;
}

}  // namespace

NbdTransmission::NbdTransmission(NbdSocket& socket, NegotiatedExport negotiated,
                                 GatewayContext& context, std::function<void()> on_idle)
    : socket_(socket),
      negotiated_(std::move(negotiated)),
      counters_(context.counters),
      on_idle_(std::move(on_idle)),
      executor_(context, *negotiated_.handle, socket, !negotiated_.is_read_only,
                {.on_finished = std::bind_front(&NbdTransmission::handle_result, this),
                 .run_query = std::bind_front(&NbdTransmission::run_query, this),
                 .on_idle = [this] { handle_last_request(); }}),
      memory_(context.memory, negotiated_.handle->get_volume().get_info().id,
              [this] { socket_.resume_input(); }),
      progress_timer_(context.runtime.create_timer([this] { check_progress(); })) {}

void NbdTransmission::consume_input(ByteSpan& input) {
  executor_.handle_input();
  while (may_consume_message() && consume_message(input)) {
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
  executor_.stop();
  // The client has sent its disconnect command, even if it has not awaited the replies.
  if (state_ != State::kDraining) negotiated_.handle->handle_close();
}

bool NbdTransmission::is_quiescent() const {
  return input_mode_ != InputMode::kActive && is_command_incomplete() &&
         executor_.is_queue_empty() && !executor_.has_outstanding_requests();
}

void NbdTransmission::transfer_state(proto::NbdConnectionState& state) {
  CHECK(input_mode_ == InputMode::kFrozen && is_quiescent());
  state.set_has_structured_replies(negotiated_.has_structured_replies);
  state.set_size_bytes(negotiated_.size_bytes);
  state.set_is_read_only(negotiated_.is_read_only);
  state.mutable_meta_contexts()->Add(negotiated_.meta_contexts.begin(),
                                     negotiated_.meta_contexts.end());
  const size_t filled_bytes = partial_read_.get_filled_bytes();
  const ByteSpan header = encode_struct(header_);
  append_input(state, state_ == State::kHeader ? header.first(filled_bytes) : header);
  if (state_ == State::kPayload) append_input(state, payload_.span().first(filled_bytes));
  executor_.release_replies();
  negotiated_.handle->handle_transfer();
}

bool NbdTransmission::may_consume_message() const {
  if (!socket_.is_accepting_input()) return false;
  if (input_mode_ != InputMode::kSuspended) return input_mode_ == InputMode::kActive;
  return !is_command_incomplete() || socket_.has_peer_closed();
}

bool NbdTransmission::consume_message(ByteSpan& input) {
  if (state_ == State::kHeader && partial_read_.fill_struct(header_, input)) {
    handle_header();
  } else if (state_ == State::kWaitingForMemory && !executor_.must_await_rate_window(request_) &&
             memory_.try_reserve(get_memory_bytes(header_))) {
    if (header_.command == nbd::kWrite) payload_ = Buffer::allocate(header_.length_bytes);
    state_ = State::kPayload;
  } else if (state_ == State::kPayload && partial_read_.fill(payload_.span(), input)) {
    state_ = State::kReceived;
  } else if (state_ == State::kReceived && !executor_.is_queue_full()) {
    state_ = State::kHeader;
    executor_.push_command(request_, std::exchange(payload_, {}));
  } else if (state_ == State::kDisconnecting && executor_.is_queue_empty()) {
    stop_input();
  } else {
    return false;
  }
  return true;
}

void NbdTransmission::handle_header() {
  state_ = State::kWaitingForMemory;
  request_ = make_request(header_);
  if (header_.magic != nbd::kRequestMagic) {
    socket_.close_with_error(fmt::format("bad request magic {:#x}", header_.magic.value()));
  } else if (header_.command == nbd::kWrite && header_.length_bytes > kMaxPayloadBytes) {
    socket_.close_with_error(fmt::format("write length_bytes={} exceeds {}",
                                         header_.length_bytes.value(), kMaxPayloadBytes));
  } else if (header_.command == nbd::kDisconnect) {
    state_ = State::kDisconnecting;
    // The client's close would discard the queued commands.
    socket_.pause_input();
  }
}

void NbdTransmission::stop_input() {
  state_ = State::kDraining;
  socket_.stop_input();
  executor_.stop();
  if (!executor_.has_outstanding_requests()) handle_last_request();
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
  const bool has_commands = executor_.has_outstanding_requests() || !executor_.is_queue_empty() ||
                            socket_.get_unsent_bytes() > 0;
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
      !memory_.is_blocking_others(kCommandOverheadBytes + kMaxPayloadBytes)) {
    return;
  }
  ++counters_.aborted_connection_count;
  socket_.close_with_error(
      "the client has stalled in a transfer while other connections wait for total_buffer");
  // The next stalled connection's check may precede this object's destruction.
  if (state_ == State::kPayload) memory_.release(get_memory_bytes(header_));
  release_sent_replies();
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
  if (command == nbd::kRead && header.length_bytes > kMaxPayloadBytes) {
    return negotiated_.has_structured_replies ? nbd::kOverflow : nbd::kInvalidArgument;
  }
  // Provisioning takes as long as writing.
  if ((header.flags & nbd::kNoHole) != 0 && (header.flags & nbd::kFastZero) != 0) {
    return nbd::kNotSupported;
  }
  if (negotiated_.is_read_only && BlockRequest{get_operation(header)}.is_modification()) {
    return nbd::kNotPermitted;
  }
  const bool is_empty_status = command == nbd::kBlockStatus && header.length_bytes == 0;
  return is_empty_status ? nbd::kInvalidArgument : nbd::kSuccess;
}

BlockRequest NbdTransmission::make_request(const nbd::RequestHeader& header) const {
  const bool is_valid = validate_command(header) == nbd::kSuccess;
  return {.operation = is_valid ? get_operation(header) : BlockOperation::kNone,
          .offset_bytes = header.offset_bytes,
          .length_bytes = header.length_bytes,
          .tag = header.cookie,
          .attributes = uint32_t{header.flags} << 16 | header.command};
}

void NbdTransmission::run_query(const BlockRequest& request,
                                AttachedVolume::Callback<void> callback) {
  query_meta_contexts(
      negotiated_.handle->get_volume(), negotiated_.meta_contexts, request.offset_bytes,
      request.length_bytes,
      [this, request, callback = std::move(callback)](const Result<ContextStatuses>& result) {
        callback(result.map([&](const ContextStatuses& contexts) {
          send_result(restore_header(request), contexts);
        }));
      });
}

void NbdTransmission::handle_result(const BlockRequest& request, Result<BufferList> result) {
  const nbd::RequestHeader command = restore_header(request);
  const nbd::ErrorNumber refusal =
      request.operation == BlockOperation::kNone ? validate_command(command) : nbd::kSuccess;
  if (!result) {
    if (socket_.is_open()) {
      send_error(command, get_error_number(result.error()), result.error().message);
    }
  } else if (refusal != nbd::kSuccess) {
    send_refusal(command, refusal);
  } else if (request.operation == BlockOperation::kRead) {
    send_result(command, std::move(*result));
  } else if (request.operation != BlockOperation::kQuery) {
    socket_.send_struct(nbd::SimpleReply{.cookie = command.cookie});
  }
  reply_bytes_ += get_memory_bytes(command);
  release_sent_replies();
  schedule_progress_check();
}

void NbdTransmission::send_result(const nbd::RequestHeader& command, BufferList pieces) {
  const uint64_t length_bytes = command.length_bytes;
  if (!negotiated_.has_structured_replies) {
    socket_.send_struct(nbd::SimpleReply{.cookie = command.cookie});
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

void NbdTransmission::send_refusal(const nbd::RequestHeader& command, nbd::ErrorNumber error) {
  send_error(
      command, error,
      fmt::format("{}: command={} flags={:#x} offset_bytes={} length_bytes={} size_bytes={}",
                  error == nbd::kNotPermitted ? "the export is read-only" : "invalid request",
                  command.command.value(), command.flags.value(), command.offset_bytes.value(),
                  command.length_bytes.value(), negotiated_.size_bytes));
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
