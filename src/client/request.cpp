#include "client/request.h"

#include <algorithm>

namespace buddy {
namespace {

uint64_t round_down_to_block(uint64_t bytes) {
  return bytes - bytes % kBlockBytes;
}

bool is_valid_status_payload(ByteSpan payload) {
  if (payload.empty()) return false;
  for (StatusRun run; consume_struct(payload, run);) {
    if (run.length_bytes == 0 || run.length_bytes % kBlockBytes != 0) return false;
  }
  return payload.empty();
}

// Clips the runs, which start at a block boundary, to the request's range.
std::vector<BlockStatus> decode_block_status(const VolumeRequest& request) {
  std::vector<BlockStatus> statuses;
  ByteSpan payload = request.data.span();
  uint64_t skipped_bytes = request.offset_bytes % kBlockBytes;
  uint64_t remaining_bytes = request.length_bytes;
  for (StatusRun run; remaining_bytes > 0 && consume_struct(payload, run); skipped_bytes = 0) {
    const uint64_t length_bytes = std::min(run.length_bytes - skipped_bytes, remaining_bytes);
    statuses.push_back({.length_bytes = length_bytes, .is_zero = run.is_zero != 0});
    remaining_bytes -= length_bytes;
  }
  return statuses;
}

void pass_result(VolumeRequest&, const AttachedVolume::Callback<void>& callback) {
  callback({});
}

void pass_result(VolumeRequest& request, const AttachedVolume::Callback<Buffer>& callback) {
  if (request.pieces.size() == 1) return callback(std::move(request.pieces.front()));
  Buffer data = Buffer::allocate(request.length_bytes);
  std::byte* destination = data.data();
  for (const Buffer& piece : request.pieces) destination = copy_bytes(piece.span(), destination);
  callback(std::move(data));
}

void pass_result(VolumeRequest& request, const AttachedVolume::Callback<BufferList>& callback) {
  callback(std::move(request.pieces));
}

void pass_result(VolumeRequest& request,
                 const AttachedVolume::Callback<std::vector<BlockStatus>>& callback) {
  callback(decode_block_status(request));
}

void pass_result(VolumeRequest& request,
                 const AttachedVolume::Callback<proto::AttachmentResult>& callback) {
  callback(decode_attachment_result(request.data));
}

void pass_result(VolumeRequest& request,
                 const AttachedVolume::Callback<VolumeReservation>& callback) {
  ByteSpan payload = request.data.span();
  ReservationReport report;
  if (!consume_struct(payload, report))
    return callback(make_error(ErrorCode::kProtocolViolation, "malformed reservation report"));
  callback(VolumeReservation{
      .number = report.number,
      .table_version = report.table_version,
      .inherited_table = {reinterpret_cast<const char*>(payload.data()), payload.size()}});
}

void pass_result(VolumeRequest& request, const AttachedVolume::Callback<uint64_t>& callback) {
  ByteSpan payload = request.data.span();
  uint64_t id = 0;
  if (!consume_struct(payload, id))
    return callback(make_error(ErrorCode::kProtocolViolation, "malformed identifier of a hold"));
  callback(id);
}

RequestPart make_first_part(RequestList::iterator request, ByteRange range, uint64_t max_bytes) {
  const auto [offset_bytes, remaining_bytes] = range;
  const uint64_t misalignment_bytes = offset_bytes % kBlockBytes;
  RequestPart part{
      .request = request, .operation = request->operation, .offset_bytes = offset_bytes};

  if (request->operation == Operation::kBlockStatus) {
    part.offset_bytes -= misalignment_bytes;
    part.length_bytes = round_down_to_block(misalignment_bytes + remaining_bytes + kBlockBytes - 1);
  } else if (request->operation != Operation::kZero) {
    // Cuts at block boundaries, so that the server never merges a block twice.
    part.length_bytes =
        remaining_bytes <= max_bytes ? remaining_bytes : max_bytes - misalignment_bytes;
  } else if (misalignment_bytes != 0 || remaining_bytes < kBlockBytes) {
    part.operation = Operation::kWrite;
    part.length_bytes = std::min(remaining_bytes, kBlockBytes - misalignment_bytes);
  } else {
    part.length_bytes = round_down_to_block(remaining_bytes);
  }
  return part;
}

}  // namespace

Result<proto::AttachmentResult> decode_attachment_result(const Buffer& payload) {
  proto::AttachmentResult result;
  if (!result.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
    return make_error(ErrorCode::kProtocolViolation, "malformed attachment result");
  if (result.error_code() == 0) return result;
  return tl::unexpected(Error{static_cast<ErrorCode>(result.error_code()), result.error_message()});
}

uint64_t RequestPart::get_transfer_bytes() const {
  return operation == Operation::kRead || operation == Operation::kWrite ? length_bytes : 0;
}

Buffer RequestPart::get_payload() const {
  if (request->change) {
    const std::string encoded = request->change->SerializeAsString();
    return Buffer::copy_from(std::as_bytes(std::span(encoded)));
  }
  if (operation != Operation::kWrite) return {};
  if (request->data.empty()) return Buffer::allocate_zeroed(length_bytes);
  return request->data.slice(offset_bytes - request->offset_bytes, length_bytes);
}

bool RequestPart::store_reply_payload(Buffer payload) const {
  if (request->is_modification()) return !is_probe;
  if (operation != Operation::kRead) {
    request->data = std::move(payload);
    return operation != Operation::kBlockStatus || is_valid_status_payload(request->data.span());
  }
  if (payload.size() != length_bytes) return false;
  request->pieces[piece_index] = std::move(payload);
  return true;
}

RequestPart split_next_part(RequestList::iterator request, uint64_t max_bytes) {
  const uint64_t remaining_bytes = request->length_bytes - request->split_bytes;
  RequestPart part = make_first_part(
      request, {request->offset_bytes + request->split_bytes, remaining_bytes}, max_bytes);
  if (request->operation == Operation::kRead) {
    part.piece_index = request->pieces.size();
    request->pieces.emplace_back();
  }
  request->split_bytes += std::min(part.length_bytes, remaining_bytes);
  ++request->unfinished_part_count;
  return part;
}

std::vector<RequestPart> split_remainder(const RequestPart& part, ByteRange applied) {
  const uint64_t end_bytes = part.offset_bytes + part.length_bytes;
  std::vector<RequestPart> parts;
  for (ByteRange range :
       {ByteRange{part.offset_bytes, applied.offset_bytes - part.offset_bytes},
        ByteRange{applied.get_end_bytes(), end_bytes - applied.get_end_bytes()}}) {
    while (range.length_bytes > 0) {
      RequestPart& next =
          parts.emplace_back(make_first_part(part.request, range, kMaxRequestBytes));
      next.is_repeated = true;
      range = {range.offset_bytes + next.length_bytes, range.length_bytes - next.length_bytes};
    }
  }
  return parts;
}

void run_callback(VolumeRequest& request) {
  std::visit(
      [&](const auto& callback) {
        if (!callback) return;
        if (request.error) return callback(tl::unexpected(std::move(*request.error)));
        pass_result(request, callback);
      },
      request.callback);
}

}  // namespace buddy
