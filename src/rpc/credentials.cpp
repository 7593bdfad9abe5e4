#include "rpc/credentials.h"

#include <sstream>

#include <nettle/hmac.h>
#include <openssl/rand.h>
#include <boost/algorithm/hex.hpp>

#include "common/check.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

constexpr std::string_view kClusterLabel = "buddy-cluster-key-v1";
constexpr std::string_view kClientLabel = "buddy-client-key-v1";

}  // namespace

// Not OpenSSL's HMAC: that uses global state which exit() frees while a client's thread still runs.
Digest compute_hmac(const Credential& credential, ByteSpan message) {
  hmac_sha256_ctx context{};
  hmac_sha256_set_key(&context, credential.key.size(),
                      reinterpret_cast<const uint8_t*>(credential.key.data()));
  hmac_sha256_update(&context, message.size(), reinterpret_cast<const uint8_t*>(message.data()));
  Digest digest;
  hmac_sha256_digest(&context, digest.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

Credential derive_client_credential(const Credential& cluster_credential) {
  if (cluster_credential.level == AccessLevel::kClient) return cluster_credential;
  return {AccessLevel::kClient,
          compute_hmac(cluster_credential, std::as_bytes(std::span(kClientLabel)))};
}

Credential generate_cluster_credential() {
  Credential credential;
  CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(credential.key.data()),
                        credential.key.size()) == 1);
  return credential;
}

Result<> save_credential(const std::string& path, const Credential& credential) {
  return create_private_file(
      path, fmt::format("{} {:02x}\n",
                        credential.level == AccessLevel::kCluster ? kClusterLabel : kClientLabel,
                        fmt::join(credential.key, "")));
}

Result<Credential> load_credential(const std::string& path) {
  const Result<std::string> content = read_private_file(path);
  if (!content) return tl::unexpected(content.error());
  std::string label;
  std::string digits;
  std::istringstream(*content) >> label >> digits;

  Credential credential{label == kClusterLabel ? AccessLevel::kCluster : AccessLevel::kClient};
  if ((label != kClusterLabel && label != kClientLabel) ||
      digits.size() != 2 * credential.key.size() ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a key file: expected {} or {}, then 64 hexadecimal digits", path,
                      kClusterLabel, kClientLabel);
  }
  boost::algorithm::unhex(digits, reinterpret_cast<unsigned char*>(credential.key.data()));
  return credential;
}

}  // namespace buddy
