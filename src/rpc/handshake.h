#pragma once

// The mutual challenge-response of docs/wire-format.md.

#include <array>

#include "rpc/credentials.h"
#include "rpc/frame_type.h"

namespace buddy {

// Peers of different versions refuse each other, and close the channel with kVersionMismatchCode.
inline constexpr uint16_t kProtocolVersion = 6;
inline constexpr ErrorCode kVersionMismatchCode = ErrorCode::kFailedPrecondition;

using Nonce = std::array<std::byte, 16>;
using Proof = std::array<std::byte, 16>;

struct HandshakeHello {
  static constexpr FrameType kType{1};
  uint16_t version = kProtocolVersion;
  AccessLevel level = AccessLevel::kClient;
  uint8_t reserved = 0;
  Nonce nonce{};
};

struct HandshakeChallenge {
  static constexpr FrameType kType{2};
  uint16_t version = kProtocolVersion;
  uint16_t reserved = 0;
  Nonce nonce{};
  Proof proof{};
};

struct HandshakeResponse {
  static constexpr FrameType kType{3};
  Proof proof{};
};

inline constexpr FrameType kFirstApplicationFrameType{16};

// The two halves of one HMAC. Neither reveals anything about the other.
struct HandshakeProofs {
  Proof listener;
  Proof connector;
};

// `credential` has the level that `hello` names. The challenge's own proof is ignored.
HandshakeProofs compute_proofs(const Credential& credential, const HandshakeHello& hello,
                               const HandshakeChallenge& challenge);

// Takes constant time.
bool are_proofs_equal(const Proof& left, const Proof& right);

}  // namespace buddy
