#pragma once

// Who holds a key. rights.h decides what that permits.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace buddy {

// The values travel in handshakes and in the control log: append, never renumber.
enum class KeyRole : uint8_t {
  // Holds the cluster key itself: controllers and operators.
  kAdministrator = 1,
  kServer,
  kGateway,
  kOrchestrator,
  kReadOnly,
  // The client.key that all gateways and programs shared in releases before 0.4.0.
  kSharedClient,
};

// Every field enters the derivation of the key's secrets, so the holder can change none.
struct Principal {
  std::string name;
  KeyRole role = KeyRole::kReadOnly;
  // Whether a gateway's key opens volumes that nobody has attached to its gateway.
  bool may_self_attach = false;
  // Random, so that a key differs from every earlier key of its name. 0 in key files of version 1.
  uint64_t serial = 0;

  bool operator==(const Principal&) const = default;
};

// The encoding of a Principal in a handshake.
struct PackedPrincipal {
  uint64_t serial = 0;
  KeyRole role{};
  uint8_t may_self_attach = 0;
  std::array<uint8_t, 6> reserved{};
  std::array<char, 128> name{};  // Padded with zeros.
};

// The principals of cluster.key and client.key in key files of version 1.
Principal make_shared_cluster_principal();
Principal make_shared_client_principal();

// Empty for a value that is no role.
std::string_view get_role_name(KeyRole role);
std::optional<KeyRole> find_role(std::string_view name);

Result<> validate_principal(const Principal& principal);
// `principal` is valid.
PackedPrincipal pack_principal(const Principal& principal);
Result<Principal> unpack_principal(const PackedPrincipal& packed);

}  // namespace buddy
