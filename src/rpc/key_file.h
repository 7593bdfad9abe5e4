#pragma once

// The key files of docs/security.md. These functions use the operating system, so deterministic
// code does not call them.

#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "rpc/credentials.h"
#include "rpc/rights.h"

namespace buddy {

Secret generate_secret();
// With a random serial.
Principal generate_principal(std::string name, KeyRole role, bool may_self_attach = false);
// Adds a random cluster key of the next generation to an administrator's key, which may have none.
void add_cluster_key(Key& key);

std::string encode_key(const Key& key);
// Reads versions 1 and 2. An error completes the sentence "FILE ...".
Result<Key> parse_key(std::string_view text);

// Creates a key file that only its owner can read. Never overwrites.
Result<> save_key(const std::string& path, const Key& key);
// Atomically and durably replaces a key file, and keeps its owner.
Result<> replace_key(const std::string& path, const Key& key);
// Refuses a file that other users can access, and a key without `required_right`.
Result<Key> load_key(const std::string& path, std::optional<Right> required_right = {});

// The result reads the file again for each handshake. While that fails, it keeps the last key.
Result<Credential> open_credential(const std::string& path, std::optional<Right> required_right);

}  // namespace buddy
