#pragma once

// The framing of docs/wire-format.md.

#include <array>
#include <optional>
#include <vector>

#include "rpc/channel.h"

namespace buddy {

// On the wire, the header and then the payload follow it.
struct FramePrefix {
  uint64_t header_checksum;  // Covers the rest of the prefix and the header.
  uint64_t payload_checksum;
  uint32_t payload_bytes;
  uint16_t header_bytes;
  FrameType type;
};

// The bytes of a frame that precede its payload.
class EncodedFrameHead {
 public:
  EncodedFrameHead(FrameType type, ByteSpan header, ByteSpan payload);

  ByteSpan get_bytes() const { return std::span(bytes_).first(size_); }

 private:
  std::array<std::byte, sizeof(FramePrefix) + kMaxFrameHeaderBytes> bytes_;
  size_t size_;
};

// Splits a byte stream into frames. It copies each payload at most once, and keeps no buffer
// between frames.
class FrameDecoder {
 public:
  // Initially frames may have no payload, so an unauthenticated peer cannot cause an allocation
  // beyond one header.
  void allow_payloads() { max_payload_bytes_ = kMaxFramePayloadBytes; }

  // Consumes `input` through the end of the next frame, or all of it if the frame is incomplete.
  // The frame's header is valid as long as the input, and until the next call. An error is final.
  Result<std::optional<Frame>> decode_frame(ByteSpan& input);
  // The part of the incomplete frame's payload that has not arrived. Input that has been received
  // into its front is not copied.
  Buffer get_missing_payload() const;

 private:
  // Returns the first `size` bytes of the prefix and header, if they have arrived.
  std::optional<ByteSpan> gather_head(ByteSpan& input, size_t size);
  Result<bool> decode_head(ByteSpan& input);

  size_t max_payload_bytes_ = 0;
  FramePrefix prefix_{};
  ByteSpan header_;                    // Into the input or saved_head_.
  std::vector<std::byte> saved_head_;  // Used only if the frame spans several inputs.
  std::vector<std::byte>
      delivered_head_;  // The previous saved_head_, which the caller may be reading.
  bool is_head_decoded_ = false;
  Buffer payload_;
  size_t received_payload_bytes_ = 0;
};

}  // namespace buddy
