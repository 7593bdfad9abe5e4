#include "rpc/key.h"

#include <nettle/hmac.h>

#include "common/check.h"

namespace buddy {
namespace {

Secret derive_labeled_secret(const Secret& cluster_key, std::string_view label) {
  return compute_hmac(cluster_key, std::as_bytes(std::span(label)));
}

}  // namespace

// Not OpenSSL's HMAC: that uses global state which exit() frees while a client's thread still runs.
Secret compute_hmac(const Secret& secret, ByteSpan message) {
  hmac_sha256_ctx context{};
  hmac_sha256_set_key(&context, secret.size(), reinterpret_cast<const uint8_t*>(secret.data()));
  hmac_sha256_update(&context, message.size(), reinterpret_cast<const uint8_t*>(message.data()));
  Secret digest;
  hmac_sha256_digest(&context, digest.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

KeySecrets derive_secrets(const Principal& principal, ClusterKeyId id, const Secret& cluster_key) {
  KeySecrets secrets{.cluster_key_id = id,
                     .cluster_key = cluster_key,
                     .server_verifier = derive_labeled_secret(cluster_key, "buddy-servers")};
  if (id == kVersion1ClusterKeyId) {
    secrets.shared_client_secret = derive_labeled_secret(cluster_key, "buddy-client-key-v1");
  }
  for (auto [service, secret] : {std::pair(Service::kController, &secrets.controller_secret),
                                 std::pair(Service::kServer, &secrets.server_secret)}) {
    const std::optional<Secret> derived = find_peer_secret(secrets, service, principal);
    CHECK(derived.has_value());
    *secret = *derived;
  }

  if (principal.role == KeyRole::kAdministrator) return secrets;
  secrets.cluster_key.reset();
  if (principal.role == KeyRole::kServer) return secrets;
  secrets.server_verifier.reset();
  secrets.shared_client_secret.reset();
  return secrets;
}

Key derive_key(const Key& issuer, const Principal& principal) {
  Key key{principal};
  for (const KeySecrets& secrets : issuer.secrets) {
    CHECK(secrets.cluster_key.has_value());
    key.secrets.push_back(derive_secrets(principal, secrets.cluster_key_id, *secrets.cluster_key));
  }
  return key;
}

Key make_shared_cluster_key(const Secret& cluster_key) {
  const Principal principal = make_shared_cluster_principal();
  return {principal, {derive_secrets(principal, kVersion1ClusterKeyId, cluster_key)}};
}

std::optional<Secret> find_peer_secret(const KeySecrets& secrets, Service service,
                                       const Principal& principal) {
  std::optional<Secret> verifier = secrets.server_verifier;
  if (service == Service::kController) {
    if (!secrets.cluster_key) return std::nullopt;
    verifier = derive_labeled_secret(*secrets.cluster_key, "buddy-controllers");
  }
  if (!verifier) return std::nullopt;
  if (secrets.shared_client_secret && principal == make_shared_client_principal()) {
    return secrets.shared_client_secret;
  }
  return compute_hmac(*verifier, encode_struct(pack_principal(principal)));
}

}  // namespace buddy
