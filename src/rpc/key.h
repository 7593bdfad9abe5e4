#pragma once

// How every key derives from the cluster key. See docs/security.md.
//
//   cluster key ── verifier of the controllers ── a principal's secret for controllers
//               └─ verifier of the servers ────── a principal's secret for servers
//
// A listener needs only its service's verifier to check any principal. A server never holds the
// cluster key, so nothing on its disk lets it appear to a controller as another principal.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "rpc/principal.h"

namespace buddy {

using Secret = std::array<std::byte, 32>;

// HMAC-SHA256.
Secret compute_hmac(const Secret& secret, ByteSpan message);

// What a listener is. The values travel in handshakes.
enum class Service : uint8_t { kController = 1, kServer };

// Names one cluster key: a generation that each rotation raises, above 32 random bits. The random
// bits separate the keys of different clusters, and of two concurrent rotations.
enum class ClusterKeyId : uint64_t {};

// The cluster key of a key file of version 1.
inline constexpr ClusterKeyId kVersion1ClusterKeyId{};

constexpr ClusterKeyId make_cluster_key_id(uint64_t generation, uint32_t random_bits) {
  return ClusterKeyId{generation << 32 | random_bits};
}

constexpr uint64_t get_generation(ClusterKeyId id) {
  return static_cast<uint64_t>(id) >> 32;
}

// What one principal holds of one cluster key.
struct KeySecrets {
  ClusterKeyId cluster_key_id{};
  Secret controller_secret{};
  Secret server_secret{};
  std::optional<Secret> cluster_key;      // Only an administrator.
  std::optional<Secret> server_verifier;  // An administrator or a server.
  // The secret of a client.key of version 1, which no verifier yields. It accompanies
  // `server_verifier` under kVersion1ClusterKeyId.
  std::optional<Secret> shared_client_secret;

  bool operator==(const KeySecrets&) const = default;
};

// The old and the new cluster key, during a rotation.
inline constexpr size_t kMaxClusterKeyCount = 2;

// The content of a key file.
struct Key {
  Principal principal;
  // 1 to kMaxClusterKeyCount elements, by increasing cluster_key_id.
  std::vector<KeySecrets> secrets;

  bool operator==(const Key&) const = default;
};

KeySecrets derive_secrets(const Principal& principal, ClusterKeyId id, const Secret& cluster_key);
// `issuer` is an administrator's key. The result covers the same cluster keys.
Key derive_key(const Key& issuer, const Principal& principal);
// The key of a cluster.key of version 1.
Key make_shared_cluster_key(const Secret& cluster_key);

// The secret with which `principal` connects to `service`, or nothing if the holder of `secrets`
// cannot verify that service's connections.
std::optional<Secret> find_peer_secret(const KeySecrets& secrets, Service service,
                                       const Principal& principal);

}  // namespace buddy
