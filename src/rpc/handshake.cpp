#include "rpc/handshake.h"

#include <bit>

#include <openssl/crypto.h>

namespace buddy {
namespace {

struct Transcript {
  std::array<char, 16> label{"buddy-handshake"};
  HandshakeHello hello;
  HandshakeChallenge challenge;
};

}  // namespace

HandshakeProofs compute_proofs(const Credential& credential, const HandshakeHello& hello,
                               const HandshakeChallenge& challenge) {
  Transcript transcript{.hello = hello, .challenge = challenge};
  transcript.challenge.proof = {};
  return std::bit_cast<HandshakeProofs>(compute_hmac(credential, encode_struct(transcript)));
}

bool are_proofs_equal(const Proof& left, const Proof& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace buddy
