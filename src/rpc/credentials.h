#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/buffer.h"
#include "common/result.h"

namespace buddy {

enum class AccessLevel : uint8_t {
  // Gateways and native clients: routes and volume I/O.
  kClient = 1,
  // Servers, controllers and administrators: everything.
  kCluster = 2,
};

// A shared secret. The client key is derived from the cluster key, so a listener verifies both
// levels, while a VM host that holds only the client key cannot administer the cluster.
struct Credential {
  AccessLevel level = AccessLevel::kCluster;
  std::array<std::byte, 32> key{};
};

using Digest = std::array<std::byte, 32>;

// HMAC-SHA256.
Digest compute_hmac(const Credential& credential, ByteSpan message);

// Returns a client credential unchanged.
Credential derive_client_credential(const Credential& cluster_credential);

// The functions below use the operating system, so deterministic code does not call them.

Credential generate_cluster_credential();
// Creates a key file that records the level and is readable by its owner only. Never overwrites.
Result<> save_credential(const std::string& path, const Credential& credential);
// Refuses a file that other users can access.
Result<Credential> load_credential(const std::string& path);

}  // namespace buddy
