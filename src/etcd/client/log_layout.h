#pragma once

// How the log is stored as etcd's keys and values. docs/etcd.md has the table.

#include <map>
#include <string>
#include <string_view>

#include "common/buffer.h"
#include "etcd/client/etcd_api.h"

namespace buddy {

inline constexpr std::string_view kHeadKey = "buddy/v1/head";
inline constexpr std::string_view kTruncationKey = "buddy/v1/truncated";
inline constexpr std::string_view kRecordPrefix = "buddy/v1/records/";
inline constexpr std::string_view kManifestPrefix = "buddy/v1/snapshots/";
inline constexpr std::string_view kChunkPrefix = "buddy/v1/chunks/";

struct StoredHead {
  uint64_t term = 0;
  uint64_t last_index = 0;
};

struct SnapshotManifest {
  uint64_t index = 0;
  uint64_t nonce = 0;
  uint64_t size_bytes = 0;
};

// Keys sort by index.
std::string make_log_key(std::string_view prefix, uint64_t index);
std::string make_chunk_key(const SnapshotManifest& manifest, uint64_t offset_bytes);

// etcd does not checksum its database, so each value starts with a checksum of key and content.
std::string encode_log_value(std::string_view key, std::string_view content);
// Returns the content, which points into `value`. Fails with kDamaged.
Result<std::string_view> decode_log_value(std::string_view key, std::string_view value);
// Replaces every value that `result` has read with its content. Fails with kDamaged.
Result<> decode_log_values(TransactionResult& result);

template <PackedStruct Value>
std::string encode_log_struct(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Returns a default value if `content` is too short.
template <PackedStruct Value>
Value decode_log_struct(std::string_view content) {
  Value value;
  ByteSpan bytes = std::as_bytes(std::span(content));
  return consume_struct(bytes, value) ? value : Value();
}

// Verifies that `values`, the current value of each of etcd's keys, have every part of the latest
// snapshot and every later record through the head. Returns the head, or fails with kDamaged.
Result<StoredHead> verify_stored_log(const std::map<std::string, std::string, std::less<>>& values);

}  // namespace buddy
