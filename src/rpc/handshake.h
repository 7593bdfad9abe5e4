#pragma once

// The mutual challenge-response of docs/wire-format.md, which settles the protocol version, the
// connector's principal and the cluster key in one round trip.

#include <array>
#include <functional>
#include <vector>

#include "rpc/channel.h"

namespace buddy {

using Nonce = std::array<std::byte, 16>;
using Proof = std::array<std::byte, 16>;

struct HandshakeHello {
  static constexpr FrameType kType{1};
  VersionRange versions;
  Service service{};
  std::array<uint8_t, 3> reserved{};
  // The cluster keys that the connector has secrets of. A single one is repeated.
  std::array<ClusterKeyId, kMaxClusterKeyCount> cluster_key_ids{};
  Nonce nonce{};
  PackedPrincipal principal;
};

// Answers a hello without a common version. Every release reads this layout, so it never changes.
struct HandshakeVersionRefusal {
  static constexpr FrameType kType{2};
  VersionRange versions;
  std::array<uint8_t, 32> reserved{};
};

struct HandshakeChallenge {
  static constexpr FrameType kType{5};
  Proof proof{};
  Nonce nonce{};
  ClusterKeyId cluster_key_id{};
  VersionRange versions;
  uint32_t reserved = 0;
};

struct HandshakeResponse {
  static constexpr FrameType kType{3};
  Proof proof{};
};

// Answers a hello whose key the listener refuses. The header is the reason, as text.
inline constexpr FrameType kHandshakeRefusalType{6};
// The listener of an open channel asks for another handshake. It has no header.
inline constexpr FrameType kHandshakeRestartType{7};
inline constexpr FrameType kFirstApplicationFrameType{16};

// The two halves of one HMAC. Neither reveals anything about the other.
struct HandshakeProofs {
  Proof listener;
  Proof connector;
};

// Covers both headers as they were sent, with the fields of later releases, except for the
// challenge's own proof.
HandshakeProofs compute_proofs(const Secret& secret, ByteSpan hello, ByteSpan challenge);

// One side of one handshake.
class Handshake {
 public:
  struct Handlers {
    std::function<void(FrameType, ByteSpan header)> send_frame;
    // Optional, for the listener. See Channel::Handlers.
    std::function<Result<>(const Authentication&)> admit_peer;
  };

  Handshake(Runtime& runtime, const Credential& credential, Service service, Handlers handlers);

  // Makes this side the connector.
  void send_hello();
  // An error is final.
  Result<> handle_frame(const Frame& frame);

  bool is_finished() const { return state_ == State::kFinished; }
  // Whether this side has sent the peer the reason for its error.
  bool has_sent_refusal() const { return state_ == State::kRefused; }
  // Valid once finished.
  const Authentication& get_authentication() const { return authentication_; }

 private:
  enum class State { kAwaitingHello, kAwaitingChallenge, kAwaitingResponse, kRefused, kFinished };

  Result<> handle_hello(ByteSpan header);
  Result<Secret> choose_peer_secret(const HandshakeHello& hello);
  Result<> handle_challenge(ByteSpan header);
  Result<> handle_response(ByteSpan header);
  Result<> choose_version(VersionRange peer_versions);
  Result<> admit_peer() const;

  Runtime& runtime_;
  const std::shared_ptr<const Key> key_;
  const VersionRange versions_;
  const Service service_;
  const Handlers handlers_;
  State state_ = State::kAwaitingHello;
  HandshakeHello sent_hello_;
  Proof expected_proof_{};
  Authentication authentication_;
};

}  // namespace buddy
