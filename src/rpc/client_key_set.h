#pragma once

#include <set>
#include <string>

#include "rpc/client_record.h"

namespace buddy {

// A bounded set of the clients that must not count as new. It never loses a key: when it is full,
// it includes every key of its most frequent ClientKind. Otherwise it wrongly contains a key with a
// probability of at most 2^-20.
class ClientKeySet {
 public:
  static constexpr size_t kMaxKeyCount = 1024;
  static constexpr size_t kMaxEncodedBytes = kMaxKeyCount * sizeof(uint32_t);

  // Ignores padding with zeros.
  explicit ClientKeySet(std::string_view encoded = {}) { insert_encoded_keys(encoded); }

  // Stored. Empty for an empty set.
  std::string encode_keys() const;
  bool contains_key(ClientKey key) const;

  void insert_key(ClientKey key);
  void insert_kind(ClientKind kind);
  void insert_encoded_keys(std::string_view encoded);

 private:
  void insert_fingerprint(uint32_t fingerprint);

  // The upper halves of the keys. One with only the kind's bits stands for all keys of that kind.
  std::set<uint32_t> fingerprints_;
};

}  // namespace buddy
