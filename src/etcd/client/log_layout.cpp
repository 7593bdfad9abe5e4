#include "etcd/client/log_layout.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

std::string compute_value_checksum(std::string_view key, std::string_view content) {
  return encode_log_struct(compute_checksum(std::as_bytes(std::span(content)),
                                            compute_checksum(std::as_bytes(std::span(key)))));
}

}  // namespace

std::string make_log_key(std::string_view prefix, uint64_t index) {
  return fmt::format("{}{:020}", prefix, index);
}

std::string make_chunk_key(const SnapshotManifest& manifest, uint64_t offset_bytes) {
  return fmt::format("{}/{:016x}/{:020}", make_log_key(kChunkPrefix, manifest.index),
                     manifest.nonce, offset_bytes);
}

std::string encode_log_value(std::string_view key, std::string_view content) {
  return compute_value_checksum(key, content).append(content);
}

Result<std::string_view> decode_log_value(std::string_view key, std::string_view value) {
  const std::string_view content = value.substr(std::min(sizeof(uint64_t), value.size()));
  if (value.starts_with(compute_value_checksum(key, content))) return content;
  return make_error(ErrorCode::kDamaged, "etcd key {} fails its checksum", key);
}

Result<> decode_log_values(TransactionResult& result) {
  for (std::vector<KeyValue>& range : result.ranges) {
    for (KeyValue& entry : range) {
      const Result<std::string_view> content = decode_log_value(entry.key, entry.value);
      if (!content) log_event(LogLevel::kError, "etcd_value_damaged", "key={}", entry.key);
      RETURN_IF_ERROR(content);
      entry.value = std::string(*content);
    }
  }
  return {};
}

Result<StoredHead> verify_stored_log(
    const std::map<std::string, std::string, std::less<>>& values) {
  std::map<std::string_view, std::string_view> contents;
  SnapshotManifest manifest;
  std::string_view last_record_key;
  for (const auto& [key, value] : values) {
    // A key whose prefix is damaged is found missing below.
    if (std::ranges::none_of(
            std::array{kHeadKey, kTruncationKey, kRecordPrefix, kManifestPrefix, kChunkPrefix},
            [&key = key](auto prefix) { return key.starts_with(prefix); })) {
      continue;
    }
    const Result<std::string_view> content = decode_log_value(key, value);
    RETURN_IF_ERROR(content);
    contents[key] = *content;
    if (key.starts_with(kManifestPrefix)) manifest = decode_log_struct<SnapshotManifest>(*content);
    if (key.starts_with(kRecordPrefix)) last_record_key = key;
  }
  const auto head = decode_log_struct<StoredHead>(contents[kHeadKey]);
  if (manifest.index > head.last_index ||
      last_record_key > make_log_key(kRecordPrefix, head.last_index)) {
    return make_error(ErrorCode::kDamaged, "etcd has a record or snapshot after last_index={}",
                      head.last_index);
  }
  const auto find_size = [&](const std::string& key) -> Result<size_t> {
    const auto entry = contents.find(key);
    if (entry != contents.end() && !entry->second.empty()) return entry->second.size();
    return make_error(ErrorCode::kDamaged, "etcd key {} is missing", key);
  };
  for (uint64_t offset_bytes = 0; offset_bytes < manifest.size_bytes;) {
    const Result<size_t> chunk_bytes = find_size(make_chunk_key(manifest, offset_bytes));
    RETURN_IF_ERROR(chunk_bytes);
    offset_bytes += *chunk_bytes;
  }
  for (uint64_t index = manifest.index + 1; index <= head.last_index; ++index) {
    RETURN_IF_ERROR(find_size(make_log_key(kRecordPrefix, index)));
  }
  return head;
}

}  // namespace buddy
