#pragma once

// The fragments of a message that exceeds kMaxFramePayloadBytes. See docs/wire-format.md.

#include <array>
#include <limits>
#include <optional>

#include "rpc/channel.h"

namespace buddy {

// Protobuf's own limit.
inline constexpr size_t kMaxMessageBytes = std::numeric_limits<int32_t>::max();
inline constexpr size_t kFragmentBytes = kMiB;

// The payload is the next part of the message.
struct MessageFragment {
  static constexpr FrameType kType{4};
  uint64_t total_bytes = 0;
  FrameType type{};
  std::array<uint16_t, 3> reserved{};
};

class MessageAssembler {
 public:
  // Returns the message's frame with its last fragment. An error is final.
  Result<std::optional<Frame>> add_fragment(const Frame& fragment);

 private:
  Frame message_;
  size_t received_bytes_ = 0;
};

}  // namespace buddy
