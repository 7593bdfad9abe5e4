#include "rpc/client_key_set.h"

#include <algorithm>

namespace buddy {
namespace {

constexpr int kHashBits = 30;

uint32_t get_wildcard(ClientKind kind) {
  return static_cast<uint32_t>(kind) << kHashBits;
}

ClientKind get_kind(uint32_t fingerprint) {
  return static_cast<ClientKind>(fingerprint >> kHashBits);
}

uint32_t get_fingerprint(ClientKey key) {
  return std::max(static_cast<uint32_t>(static_cast<uint64_t>(key) >> 32),
                  get_wildcard(get_client_kind(key)) + 1);
}

}  // namespace

std::string ClientKeySet::encode_keys() const {
  const std::vector<uint32_t> values(fingerprints_.begin(), fingerprints_.end());
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(uint32_t)};
}

bool ClientKeySet::contains_key(ClientKey key) const {
  return fingerprints_.contains(get_fingerprint(key)) ||
         fingerprints_.contains(get_wildcard(get_client_kind(key)));
}

void ClientKeySet::insert_key(ClientKey key) {
  insert_fingerprint(get_fingerprint(key));
}

void ClientKeySet::insert_kind(ClientKind kind) {
  insert_fingerprint(get_wildcard(kind));
}

void ClientKeySet::insert_encoded_keys(std::string_view encoded) {
  ByteSpan bytes = std::as_bytes(std::span(encoded));
  for (uint32_t fingerprint = 0; consume_struct(bytes, fingerprint);) {
    insert_fingerprint(fingerprint);
  }
}

void ClientKeySet::insert_fingerprint(uint32_t fingerprint) {
  ClientKind kind = get_kind(fingerprint);
  if (kind == ClientKind{} || fingerprints_.contains(get_wildcard(kind))) return;
  const auto include_kind = [&] {
    std::erase_if(fingerprints_, [&](uint32_t other) { return get_kind(other) == kind; });
    fingerprints_.insert(get_wildcard(kind));
  };
  fingerprints_.insert(fingerprint);
  if (fingerprint == get_wildcard(kind)) include_kind();
  if (fingerprints_.size() <= kMaxKeyCount) return;
  kind = std::ranges::max(
      {ClientKind::kTag, ClientKind::kProcess, ClientKind::kAnonymous}, {},
      [&](ClientKind counted) { return std::ranges::count(fingerprints_, counted, get_kind); });
  include_kind();
}

}  // namespace buddy
