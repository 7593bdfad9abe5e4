#include "rpc/principal.h"

#include <algorithm>

#include "common/check.h"
#include "common/identifiers.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

static_assert(sizeof(PackedPrincipal::name) == kMaxNameBytes);

// Indexed by KeyRole.
constexpr std::array<std::string_view, 7> kRoleNames = {
    "", "administrator", "server", "gateway", "orchestrator", "read-only", "shared-client"};

}  // namespace

Principal make_shared_cluster_principal() {
  return {.name = "cluster", .role = KeyRole::kAdministrator};
}

Principal make_shared_client_principal() {
  return {.name = "client", .role = KeyRole::kSharedClient};
}

std::string_view get_role_name(KeyRole role) {
  return to_integer(role) < kRoleNames.size() ? kRoleNames.at(to_integer(role)) : "";
}

std::optional<KeyRole> find_role(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (name.empty() || found == kRoleNames.end()) return std::nullopt;
  return static_cast<KeyRole>(found - kRoleNames.begin());
}

Result<> validate_principal(const Principal& principal) {
  RETURN_IF_ERROR(validate_name("key name", principal.name));
  if (get_role_name(principal.role).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "key '{}' has the unknown role {}",
                      principal.name, principal.role);
  }
  if (principal.may_self_attach && principal.role != KeyRole::kGateway) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--self-attach needs the role gateway, but key '{}' has the role {}",
                      principal.name, get_role_name(principal.role));
  }
  return {};
}

PackedPrincipal pack_principal(const Principal& principal) {
  PackedPrincipal packed{.serial = principal.serial,
                         .role = principal.role,
                         .may_self_attach = static_cast<uint8_t>(principal.may_self_attach)};
  CHECK_LE(principal.name.size(), packed.name.size());
  std::ranges::copy(principal.name, packed.name.begin());
  return packed;
}

Result<Principal> unpack_principal(const PackedPrincipal& packed) {
  Principal principal{.name = {packed.name.begin(), std::ranges::find(packed.name, '\0')},
                      .role = packed.role,
                      .may_self_attach = packed.may_self_attach != 0,
                      .serial = packed.serial};
  RETURN_IF_ERROR(validate_principal(principal));
  return principal;
}

}  // namespace buddy
