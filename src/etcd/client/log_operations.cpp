#include "etcd/client/log_operations.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr std::string_view kHeadKey = "buddy/v1/head";
constexpr std::string_view kTruncationKey = "buddy/v1/truncated";
constexpr std::string_view kRecordPrefix = "buddy/v1/records/";
constexpr std::string_view kManifestPrefix = "buddy/v1/snapshots/";
constexpr std::string_view kChunkPrefix = "buddy/v1/chunks/";

// Chunks are written one at a time, so an append waits behind at most one.
constexpr size_t kChunkBytes = 256 * kKiB;
constexpr CallTiming kSnapshotTiming{.timeout = 5s, .hedge_interval = 1s};
// A request that a member has forwarded to a dead leader is never answered, so it is repeated soon.
constexpr Duration kHedgeInterval = 60ms;
// Larger records are repeated later, so that slowness does not multiply the load.
constexpr Duration kHedgeDelayPerKiB = 200us;
constexpr int kMaxSnapshotReadAttempts = 3;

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
std::string make_key(std::string_view prefix, uint64_t index) {
  return fmt::format("{}{:020}", prefix, index);
}

std::string make_chunk_key(const SnapshotManifest& manifest, uint64_t offset_bytes) {
  return fmt::format("{}/{:016x}/{:020}", make_key(kChunkPrefix, manifest.index), manifest.nonce,
                     offset_bytes);
}

ByteSpan to_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

template <PackedStruct Value>
std::string to_string(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// etcd does not checksum its database, so each value starts with a checksum of key and content.
std::string encode_value(std::string_view key, std::string_view content) {
  const uint64_t checksum = compute_checksum(to_bytes(content), compute_checksum(to_bytes(key)));
  return to_string(checksum).append(content);
}

Json make_checksummed_put(std::string_view key, std::string_view content) {
  return make_put_operation(key, encode_value(key, content));
}

// Runs a transaction, then verifies and removes the checksums of the values that it read.
Result<TransactionResult> run_verified(HttpsClient& client, const Json& transaction,
                                       CallTiming timing) {
  Result<TransactionResult> result = run_transaction(client, transaction, timing);
  if (!result) return result;
  for (std::vector<KeyValue>& range : result->ranges) {
    for (KeyValue& entry : range) {
      std::string content = entry.value.substr(std::min(sizeof(uint64_t), entry.value.size()));
      if (encode_value(entry.key, content) != entry.value) {
        client.switch_address();
        log_event(LogLevel::kError, "etcd_value_damaged", "key={}", entry.key);
        return make_error(ErrorCode::kDamaged, "etcd key {} fails its checksum", entry.key);
      }
      entry.value = std::move(content);
    }
  }
  return result;
}

Result<TransactionResult> run_operations(HttpsClient& client, const std::vector<Json>& operations,
                                         CallTiming timing) {
  return run_verified(client, {{"success", operations}}, timing);
}

// Returns a default value for an empty range.
template <PackedStruct Value>
Value decode_last_value(const std::vector<KeyValue>& range) {
  Value value;
  ByteSpan bytes = range.empty() ? ByteSpan() : to_bytes(range.back().value);
  return consume_struct(bytes, value) ? value : Value();
}

Json make_manifest_range() {
  return make_range_operation(kManifestPrefix, make_key(kManifestPrefix, UINT64_MAX));
}

// Fails with kNotFound if a newer snapshot replaces this one meanwhile.
Result<LogSnapshot> read_latest_snapshot(HttpsClient& client) {
  const auto listing =
      run_operations(client, {make_manifest_range(), make_barrier_operation()}, kSnapshotTiming);
  if (!listing) return tl::unexpected(listing.error());
  const auto manifest = decode_last_value<SnapshotManifest>(listing->ranges[0]);
  LogSnapshot snapshot{.index = manifest.index};
  while (snapshot.data.size() < manifest.size_bytes) {
    const std::string key = make_chunk_key(manifest, snapshot.data.size());
    const auto chunk = run_operations(client, {make_range_operation(key)}, kSnapshotTiming);
    if (!chunk) return tl::unexpected(chunk.error());
    if (chunk->ranges[0].empty()) return make_error(ErrorCode::kNotFound, "etcd lacks {}", key);
    snapshot.data += chunk->ranges[0][0].value;
  }
  return snapshot;
}

}  // namespace

KeyValue make_truncation_marker() {
  return {std::string(kTruncationKey), encode_value(kTruncationKey, "")};
}

Result<LogPage> read_log_page(HttpsClient& client, uint64_t first_index, size_t max_record_count,
                              Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<Json> operations = {
      make_range_operation(kHeadKey), make_manifest_range(),
      make_range_operation(make_key(kRecordPrefix, first_index),
                           make_key(kRecordPrefix, first_index + max_record_count)),
      make_range_operation(kTruncationKey)};
  auto result = run_operations(client, operations, {timeout, kHedgeInterval});
  // The caller has the record before first_index. A shorter log is a stale read or a rollback.
  if (result && decode_last_value<StoredHead>(result->ranges[0]).last_index + 1 < first_index) {
    operations.push_back(make_barrier_operation());
    result = run_operations(client, operations,
                            {deadline - std::chrono::steady_clock::now(), kHedgeInterval});
  }
  if (!result) return tl::unexpected(result.error());
  const auto head = decode_last_value<StoredHead>(result->ranges[0]);
  LogPage page{.head = {head.term, head.last_index, !result->ranges[3].empty()},
               .snapshot_index = decode_last_value<SnapshotManifest>(result->ranges[1]).index};
  for (const KeyValue& entry : result->ranges[2]) {
    if (entry.key != make_key(kRecordPrefix, first_index + page.records.size())) break;
    page.records.push_back(entry.value.substr(sizeof(AppendRequest::nonce)));
  }
  return page;
}

Result<bool> append_log_record(HttpsClient& client, const AppendRequest& request,
                               Duration timeout) {
  const LogHead& expected = request.expected;
  const StoredHead head{request.term, expected.last_index + 1};
  const std::string key = make_key(kRecordPrefix, head.last_index);
  const std::string content = to_string(request.nonce) + request.record;
  const std::string expected_value =
      expected.last_index == 0
          ? ""
          : encode_value(kHeadKey, to_string(StoredHead{expected.term, expected.last_index}));
  const std::string expected_marker = expected.is_truncated ? make_truncation_marker().value : "";
  Json operations = Json::array(
      {make_checksummed_put(kHeadKey, to_string(head)), make_checksummed_put(key, content)});
  if (expected.is_truncated) operations.push_back(make_delete_operation(kTruncationKey, ""));
  const auto result =
      run_verified(client,
                   {{"compare", Json::array({make_comparison(kHeadKey, expected_value),
                                             make_comparison(kTruncationKey, expected_marker)})},
                    {"success", operations},
                    {"failure", Json::array({make_range_operation(key)})}},
                   {timeout, kHedgeInterval + kHedgeDelayPerKiB * (request.record.size() / kKiB)});
  if (!result) return tl::unexpected(result.error());
  // The comparison also fails if an earlier attempt of this same request succeeded.
  return result->has_succeeded ||
         (!result->ranges[0].empty() && result->ranges[0][0].value == content);
}

Result<> write_log_snapshot(HttpsClient& client, const LogSnapshot& snapshot, uint64_t nonce) {
  const SnapshotManifest manifest{snapshot.index, nonce, snapshot.data.size()};
  for (uint64_t offset_bytes = 0; offset_bytes < manifest.size_bytes; offset_bytes += kChunkBytes) {
    const auto chunk = std::string_view(snapshot.data).substr(offset_bytes, kChunkBytes);
    RETURN_IF_ERROR(run_operations(
        client, {make_checksummed_put(make_chunk_key(manifest, offset_bytes), chunk)},
        kSnapshotTiming));
  }
  // Deletes only what is older, and readers take the highest manifest, so a late or repeated
  // transaction does no harm.
  const std::string manifest_key = make_key(kManifestPrefix, snapshot.index);
  const auto commit = run_operations(
      client,
      {make_checksummed_put(manifest_key, to_string(manifest)),
       make_delete_operation(kManifestPrefix, manifest_key),
       make_delete_operation(kChunkPrefix, make_key(kChunkPrefix, snapshot.index)),
       make_delete_operation(kRecordPrefix, make_key(kRecordPrefix, snapshot.index + 1))},
      kSnapshotTiming);
  if (!commit) return tl::unexpected(commit.error());
  // Frees the deleted values for reuse. After a failure, the next compaction does it.
  static_cast<void>(call_etcd(client, "kv/compaction",
                              {{"revision", std::to_string(commit->revision)}}, kSnapshotTiming));
  return {};
}

Result<LogSnapshot> read_log_snapshot(HttpsClient& client) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<LogSnapshot> snapshot = read_latest_snapshot(client);
    if (snapshot || snapshot.error().code != ErrorCode::kNotFound ||
        attempt_count == kMaxSnapshotReadAttempts) {
      return snapshot;
    }
  }
}

}  // namespace buddy
