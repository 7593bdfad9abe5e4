#pragma once

// The key files of docs/security.md. These functions use the operating system, so deterministic
// code does not call them.

#include <string>

#include "common/result.h"
#include "rpc/credentials.h"

namespace buddy {

Secret generate_secret();

// Creates a key file that only its owner can read. Never overwrites.
Result<> save_key(const std::string& path, const Key& key);
// Refuses a file that other users can access.
Result<Key> load_key(const std::string& path);

}  // namespace buddy
