#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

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

Credential derive_client_credential(const Credential& cluster_credential);

}  // namespace buddy
