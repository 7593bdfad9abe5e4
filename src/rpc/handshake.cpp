#include "rpc/handshake.h"

#include <algorithm>
#include <bit>

#include <openssl/crypto.h>

#include "common/identifiers.h"
#include "common/version.h"

namespace buddy {
namespace {

constexpr std::string_view kKeyMismatch =
    "authentication failed: the two sides have different keys";

Result<> verify_proof(const Proof& received, const Proof& expected) {
  if (CRYPTO_memcmp(received.data(), expected.data(), expected.size()) == 0) return {};
  return make_error(ErrorCode::kUnauthenticated, "{}", kKeyMismatch);
}

std::string describe_versions(VersionRange versions) {
  // Releases up to protocol 6 spoke one version, and sent other fields in the place of `min`.
  if (versions.min >= versions.max || versions.max <= 6) {
    return fmt::format("version {}", versions.max);
  }
  return fmt::format("versions {} to {}", versions.min, versions.max);
}

// The text is not authenticated, and reaches logs and terminals.
Error decode_refusal(ByteSpan header) {
  std::string reason(reinterpret_cast<const char*>(header.data()), header.size());
  std::ranges::replace_if(
      reason, [](char character) { return character < ' ' || character > '~' || character == '"'; },
      '?');
  return {ErrorCode::kUnauthenticated, std::move(reason)};
}

}  // namespace

HandshakeProofs compute_proofs(const Secret& secret, ByteSpan hello, ByteSpan challenge) {
  const std::array<char, 16> label{"buddy-handshake"};
  const auto hello_bytes = static_cast<uint16_t>(hello.size());
  std::vector<std::byte> transcript;
  for (const ByteSpan part : {encode_struct(label), encode_struct(hello_bytes), hello,
                              challenge.subspan(std::min(sizeof(Proof), challenge.size()))}) {
    transcript.insert(transcript.end(), part.begin(), part.end());
  }
  return std::bit_cast<HandshakeProofs>(compute_hmac(secret, transcript));
}

Handshake::Handshake(Runtime& runtime, const Credential& credential, Service service,
                     Handlers handlers)
    : runtime_(runtime),
      key_(credential.get_key()),
      versions_(runtime.get_versions()),
      service_(service),
      handlers_(std::move(handlers)) {}

void Handshake::send_hello() {
  state_ = State::kAwaitingChallenge;
  sent_hello_ = {.versions = versions_,
                 .service = service_,
                 .cluster_key_ids = {key_->secrets.front().cluster_key_id,
                                     key_->secrets.back().cluster_key_id},
                 .principal = pack_principal(key_->principal)};
  runtime_.generate_secret(sent_hello_.nonce);
  handlers_.send_frame(HandshakeHello::kType, encode_struct(sent_hello_));
}

Result<> Handshake::handle_frame(const Frame& frame) {
  if (state_ == State::kAwaitingHello && frame.type == HandshakeHello::kType) {
    return handle_hello(frame.header);
  }
  if (state_ == State::kAwaitingResponse && frame.type == HandshakeResponse::kType) {
    return handle_response(frame.header);
  }
  if (state_ == State::kAwaitingChallenge) {
    if (frame.type == HandshakeChallenge::kType) return handle_challenge(frame.header);
    if (frame.type == kHandshakeRefusalType) return tl::unexpected(decode_refusal(frame.header));
    if (frame.type == HandshakeVersionRefusal::kType) {
      RETURN_IF_ERROR(
          choose_version(decode_fields<HandshakeVersionRefusal>(frame.header).versions));
    }
  }
  return make_error(ErrorCode::kProtocolViolation,
                    "unexpected frame of type {} with header_bytes={}", frame.type,
                    frame.header.size());
}

Result<> Handshake::handle_hello(ByteSpan header) {
  const auto hello = decode_fields<HandshakeHello>(header);
  if (Result<> result = choose_version(hello.versions); !result) {
    state_ = State::kRefused;
    handlers_.send_frame(HandshakeVersionRefusal::kType,
                         encode_struct(HandshakeVersionRefusal{versions_}));
    return result;
  }
  const Result<Secret> secret = choose_peer_secret(hello);
  if (!secret) {
    state_ = State::kRefused;
    handlers_.send_frame(kHandshakeRefusalType, std::as_bytes(std::span(secret.error().message)));
    return tl::unexpected(secret.error());
  }

  HandshakeChallenge challenge{.cluster_key_id = authentication_.cluster_key_id,
                               .versions = versions_};
  runtime_.generate_secret(challenge.nonce);
  const HandshakeProofs proofs = compute_proofs(*secret, header, encode_struct(challenge));
  challenge.proof = proofs.listener;
  expected_proof_ = proofs.connector;
  state_ = State::kAwaitingResponse;
  handlers_.send_frame(HandshakeChallenge::kType, encode_struct(challenge));
  return {};
}

// Uses the newest cluster key that both sides have.
Result<Secret> Handshake::choose_peer_secret(const HandshakeHello& hello) {
  if (hello.service != service_) {
    return make_error(ErrorCode::kUnauthenticated, "this address belongs to a {}",
                      service_ == Service::kServer ? "server, not to a controller"
                                                   : "controller, not to a server");
  }
  Result<Principal> principal = unpack_principal(hello.principal);
  if (!principal) return make_error(ErrorCode::kUnauthenticated, "{}", principal.error().message);
  authentication_.principal = std::move(*principal);

  std::optional<Secret> secret;
  for (const KeySecrets& secrets : key_->secrets) {
    if (std::ranges::count(hello.cluster_key_ids, secrets.cluster_key_id) == 0) continue;
    authentication_.cluster_key_id = secrets.cluster_key_id;
    secret = find_peer_secret(secrets, service_, authentication_.principal);
  }
  if (!secret) {
    return make_error(ErrorCode::kUnauthenticated,
                      "{}: key '{}' derives from cluster key {:016x}, and the listener's from "
                      "{:016x}, so they belong to different clusters, or one file predates a "
                      "rotation",
                      kKeyMismatch, authentication_.principal.name, hello.cluster_key_ids.back(),
                      key_->secrets.back().cluster_key_id);
  }
  RETURN_IF_ERROR(admit_peer());
  return *secret;
}

Result<> Handshake::handle_challenge(ByteSpan header) {
  const auto challenge = decode_fields<HandshakeChallenge>(header);
  RETURN_IF_ERROR(choose_version(challenge.versions));
  const auto secrets =
      std::ranges::find(key_->secrets, challenge.cluster_key_id, &KeySecrets::cluster_key_id);
  if (secrets == key_->secrets.end()) {
    return make_error(ErrorCode::kUnauthenticated, "{}", kKeyMismatch);
  }
  const HandshakeProofs proofs = compute_proofs(
      service_ == Service::kController ? secrets->controller_secret : secrets->server_secret,
      encode_struct(sent_hello_), header);
  RETURN_IF_ERROR(verify_proof(challenge.proof, proofs.listener));
  handlers_.send_frame(HandshakeResponse::kType,
                       encode_struct(HandshakeResponse{proofs.connector}));
  authentication_.principal = key_->principal;
  authentication_.cluster_key_id = challenge.cluster_key_id;
  state_ = State::kFinished;
  return {};
}

Result<> Handshake::handle_response(ByteSpan header) {
  RETURN_IF_ERROR(verify_proof(decode_fields<HandshakeResponse>(header).proof, expected_proof_));
  RETURN_IF_ERROR(admit_peer());  // The key may have been revoked since the hello.
  state_ = State::kFinished;
  return {};
}

Result<> Handshake::choose_version(VersionRange peer_versions) {
  authentication_.peer_versions = peer_versions;
  authentication_.version = std::min(versions_.max, peer_versions.max);
  if (authentication_.version >= std::max(versions_.min, peer_versions.min)) return {};
  return make_error(kVersionMismatchCode,
                    "the peer speaks protocol {}, but this is Buddy {} with {}: install the same "
                    "release on every host",
                    describe_versions(peer_versions), get_product_version(),
                    describe_versions(versions_));
}

Result<> Handshake::admit_peer() const {
  return handlers_.admit_peer ? handlers_.admit_peer(authentication_) : Result<>();
}

}  // namespace buddy
