#pragma once

// A bearer token is a key file in Base64. The daemon connects to the cluster with that key, so the
// controllers and servers check its role and revocation, and log its name.

#include <string>
#include <string_view>

#include "rpc/key.h"

namespace buddy {

std::string encode_token(const Key& key);
// Accepts only the roles orchestrator and read-only, because the others can reach block data.
Result<Key> parse_authorization(std::string_view header);

}  // namespace buddy
