#include "rpc/frame_codec.h"

#include <algorithm>

#include "common/check.h"
#include "common/checksum.h"

namespace buddy {
namespace {

// Payloads of this size are aligned, so that they can go to direct I/O without another copy.
constexpr size_t kMinAlignedPayloadBytes = 64 * kKiB;

uint64_t compute_header_checksum(ByteSpan head) {
  return compute_checksum(head.subspan(sizeof(FramePrefix::header_checksum)));
}

ByteSpan consume_bytes(ByteSpan& input, size_t max_size) {
  const ByteSpan bytes = input.first(std::min(max_size, input.size()));
  input = input.subspan(bytes.size());
  return bytes;
}

}  // namespace

EncodedFrameHead::EncodedFrameHead(FrameType type, ByteSpan header, ByteSpan payload)
    : size_(sizeof(FramePrefix) + header.size()) {
  CHECK_LE(header.size(), kMaxFrameHeaderBytes);
  CHECK_LE(payload.size(), kMaxFramePayloadBytes);
  const FramePrefix prefix{.payload_checksum = compute_checksum(payload),
                           .payload_bytes = static_cast<uint32_t>(payload.size()),
                           .header_bytes = static_cast<uint16_t>(header.size()),
                           .type = type};
  copy_bytes(header, copy_bytes(encode_struct(prefix), bytes_.data()));
  const uint64_t header_checksum = compute_header_checksum(get_bytes());
  copy_bytes(encode_struct(header_checksum), bytes_.data());
}

Result<std::optional<Frame>> FrameDecoder::decode_frame(ByteSpan& input) {
  if (!is_head_decoded_) {
    const Result<bool> is_decoded = decode_head(input);
    if (!is_decoded) return tl::unexpected(is_decoded.error());
    if (!*is_decoded) return std::nullopt;
  }

  const ByteSpan bytes = consume_bytes(input, payload_.size() - received_payload_bytes_);
  copy_bytes(bytes, payload_.data() + received_payload_bytes_);
  received_payload_bytes_ += bytes.size();
  if (received_payload_bytes_ < payload_.size()) {
    if (saved_head_.empty()) {
      saved_head_.assign(header_.begin(), header_.end());
      header_ = saved_head_;
    }
    return std::nullopt;
  }

  if (compute_checksum(payload_.span()) != prefix_.payload_checksum) {
    return make_error(ErrorCode::kProtocolViolation, "frame of type {} fails its payload checksum",
                      prefix_.type);
  }
  is_head_decoded_ = false;
  delivered_head_.swap(saved_head_);
  saved_head_.clear();
  return Frame{prefix_.type, header_, std::exchange(payload_, {})};
}

Buffer FrameDecoder::get_missing_payload() const {
  if (!is_head_decoded_) return {};
  return payload_.slice(received_payload_bytes_, payload_.size() - received_payload_bytes_);
}

std::optional<ByteSpan> FrameDecoder::gather_head(ByteSpan& input, size_t size) {
  if (saved_head_.empty() && input.size() >= size) return input.first(size);
  if (saved_head_.size() < size) {
    const ByteSpan bytes = consume_bytes(input, size - saved_head_.size());
    saved_head_.insert(saved_head_.end(), bytes.begin(), bytes.end());
  }
  if (saved_head_.size() < size) return std::nullopt;
  return std::span(saved_head_).first(size);
}

Result<bool> FrameDecoder::decode_head(ByteSpan& input) {
  std::optional<ByteSpan> head = gather_head(input, sizeof(FramePrefix));
  if (!head || !consume_struct(*head, prefix_)) return false;
  if (prefix_.header_bytes > kMaxFrameHeaderBytes || prefix_.payload_bytes > max_payload_bytes_) {
    return make_error(ErrorCode::kProtocolViolation,
                      "frame has header_bytes={} payload_bytes={}, expected at most {} and {}",
                      prefix_.header_bytes, prefix_.payload_bytes, kMaxFrameHeaderBytes,
                      max_payload_bytes_);
  }
  head = gather_head(input, sizeof(FramePrefix) + prefix_.header_bytes);
  if (!head) return false;
  if (compute_header_checksum(*head) != prefix_.header_checksum) {
    return make_error(ErrorCode::kProtocolViolation, "frame fails its header checksum");
  }
  if (saved_head_.empty()) input = input.subspan(head->size());
  header_ = head->subspan(sizeof(FramePrefix));
  payload_ = prefix_.payload_bytes >= kMinAlignedPayloadBytes
                 ? Buffer::allocate_aligned(prefix_.payload_bytes)
                 : Buffer::allocate(prefix_.payload_bytes);
  received_payload_bytes_ = 0;
  is_head_decoded_ = true;
  return true;
}

}  // namespace buddy
