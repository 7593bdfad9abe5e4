#include "rpc/key_file.h"

#include <sstream>

#include <openssl/rand.h>
#include <boost/algorithm/hex.hpp>

#include "common/check.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

constexpr std::string_view kClusterLabel = "buddy-cluster-key-v1";
constexpr std::string_view kClientLabel = "buddy-client-key-v1";

}  // namespace

Secret generate_secret() {
  Secret secret;
  CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), secret.size()) == 1);
  return secret;
}

Result<> save_key(const std::string& path, const Key& key) {
  const KeySecrets& secrets = key.secrets.front();
  return create_private_file(
      path, fmt::format("{} {:02x}\n", secrets.cluster_key ? kClusterLabel : kClientLabel,
                        fmt::join(secrets.cluster_key.value_or(secrets.server_secret), "")));
}

Result<Key> load_key(const std::string& path) {
  const Result<std::string> content = read_private_file(path);
  if (!content) return tl::unexpected(content.error());
  std::string label;
  std::string digits;
  std::istringstream(*content) >> label >> digits;

  Secret secret;
  if ((label != kClusterLabel && label != kClientLabel) || digits.size() != 2 * secret.size() ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a key file: expected {} or {}, then 64 hexadecimal digits", path,
                      kClusterLabel, kClientLabel);
  }
  boost::algorithm::unhex(digits, reinterpret_cast<unsigned char*>(secret.data()));
  if (label == kClusterLabel) return make_shared_cluster_key(secret);
  return Key{make_shared_client_principal(),
             {{.controller_secret = secret, .server_secret = secret}}};
}

}  // namespace buddy
