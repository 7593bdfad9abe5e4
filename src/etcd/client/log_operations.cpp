#include "etcd/client/log_operations.h"

#include <algorithm>

#include "etcd/client/log_layout.h"

namespace buddy {
namespace {

using Clock = std::chrono::steady_clock;

// Chunks are written one at a time, so an append waits behind at most one.
constexpr size_t kChunkBytes = 256 * kKiB;
constexpr CallTiming kSnapshotTiming{.timeout = 5s, .hedge_interval = 1s};
// A request that a member has forwarded to a dead leader is never answered, so it is repeated soon.
constexpr Duration kHedgeInterval = 60ms;
// Larger records are repeated later, so that slowness does not multiply the load.
constexpr Duration kHedgeDelayPerKiB = 200us;
constexpr int kMaxSnapshotReadAttempts = 3;

// The order of the ranges that a read of a page requests.
enum PageRange { kHeadRange, kManifestRange, kRecordRange, kTruncationRange };

Json make_checksummed_put(std::string_view key, std::string_view content) {
  return make_put_operation(key, encode_log_value(key, content));
}

Result<TransactionResult> run_verified(HttpsClient& client, const Json& transaction,
                                       CallTiming timing) {
  Result<TransactionResult> result = run_transaction(client, transaction, timing);
  RETURN_IF_ERROR(result);
  const Result<> decoded = decode_log_values(*result);
  if (!decoded) client.switch_address();
  RETURN_IF_ERROR(decoded);
  return result;
}

Result<TransactionResult> run_operations(HttpsClient& client, const std::vector<Json>& operations,
                                         CallTiming timing) {
  return run_verified(client, {{"success", operations}}, timing);
}

// Returns a default value for an empty range.
template <PackedStruct Value>
Value decode_last_value(const std::vector<KeyValue>& range) {
  return decode_log_struct<Value>(range.empty() ? std::string_view() : range.back().value);
}

Json make_manifest_range() {
  return make_range_operation(kManifestPrefix, make_log_key(kManifestPrefix, UINT64_MAX));
}

Comparison compare_listings(const TransactionResult& candidate, const TransactionResult& witness) {
  const uint64_t index = decode_last_value<SnapshotManifest>(candidate.ranges[0]).index;
  const uint64_t witness_index = decode_last_value<SnapshotManifest>(witness.ranges[0]).index;
  if (witness_index == index) return Comparison::kConfirms;
  return witness_index > index ? Comparison::kSupersedes : Comparison::kDiffers;
}

// Appends continue between the two reads, so a witness confirms a page that its own extends. A
// page without records is the exception, because a member that has fallen behind for good would
// hide every later record with it.
Comparison compare_pages(uint64_t first_index, const TransactionResult& candidate,
                         const TransactionResult& witness) {
  const auto& ours = candidate.ranges;
  const auto& theirs = witness.ranges;
  const uint64_t last_index = decode_last_value<StoredHead>(ours[kHeadRange]).last_index;
  const uint64_t witness_last_index = decode_last_value<StoredHead>(theirs[kHeadRange]).last_index;
  const uint64_t snapshot_index = decode_last_value<SnapshotManifest>(ours[kManifestRange]).index;
  const uint64_t witness_snapshot_index =
      decode_last_value<SnapshotManifest>(theirs[kManifestRange]).index;
  if (witness_last_index < last_index) return Comparison::kDiffers;
  if (witness_snapshot_index >= first_index && witness_snapshot_index > snapshot_index) {
    return Comparison::kSupersedes;
  }
  if (snapshot_index >= first_index && snapshot_index > witness_snapshot_index) {
    return Comparison::kDiffers;
  }
  if (witness_last_index == last_index && (ours[kHeadRange] != theirs[kHeadRange] ||
                                           ours[kTruncationRange] != theirs[kTruncationRange])) {
    return Comparison::kDiffers;
  }
  if (last_index < first_index && witness_last_index > last_index) return Comparison::kSupersedes;
  const bool is_prefix = std::ranges::mismatch(ours[kRecordRange], theirs[kRecordRange]).in1 ==
                         ours[kRecordRange].end();
  return is_prefix ? Comparison::kConfirms : Comparison::kDiffers;
}

// Fails with kNotFound if a newer snapshot replaces this one meanwhile.
Result<LogSnapshot> read_latest_snapshot(ConfirmingClient& client) {
  HttpsClient& https = client.get_https_client();
  auto listing =
      run_operations(https, {make_manifest_range(), make_barrier_operation()}, kSnapshotTiming);
  RETURN_IF_ERROR(listing);
  listing = client.confirm_answer(std::move(*listing), std::vector<Json>(1, make_manifest_range()),
                                  compare_listings, kSnapshotTiming);
  RETURN_IF_ERROR(listing);
  const auto manifest = decode_last_value<SnapshotManifest>(listing->ranges[0]);
  LogSnapshot snapshot{.index = manifest.index};
  // A chunk is written once and unconditionally, so its checksum suffices.
  while (snapshot.data.size() < manifest.size_bytes) {
    const std::string key = make_chunk_key(manifest, snapshot.data.size());
    const auto chunk = run_operations(https, {make_range_operation(key)}, kSnapshotTiming);
    if (!chunk) return tl::unexpected(chunk.error());
    if (chunk->ranges[0].empty()) {
      https.switch_address();
      return make_error(ErrorCode::kNotFound, "etcd lacks {}", key);
    }
    snapshot.data += chunk->ranges[0][0].value;
  }
  return snapshot;
}

}  // namespace

KeyValue make_truncation_marker() {
  return {std::string(kTruncationKey), encode_log_value(kTruncationKey, "")};
}

Result<uint64_t> read_last_index(HttpsClient& client, bool is_ordered, Duration timeout) {
  const Json read = make_range_operation(kHeadKey);
  return run_operations(client,
                        is_ordered ? std::vector<Json>{read, make_barrier_operation()}
                                   : std::vector<Json>(1, make_serializable(read)),
                        {timeout, timeout})
      .map([](const TransactionResult& result) {
        return decode_last_value<StoredHead>(result.ranges[0]).last_index;
      });
}

Result<LogPage> read_log_page(ConfirmingClient& client, uint64_t first_index,
                              size_t max_record_count, Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  const std::vector<Json> reads = {
      make_range_operation(kHeadKey), make_manifest_range(),
      make_range_operation(make_log_key(kRecordPrefix, first_index),
                           make_log_key(kRecordPrefix, first_index + max_record_count)),
      make_range_operation(kTruncationKey)};
  HttpsClient& https = client.get_https_client();
  auto result = run_operations(https, reads, {timeout, kHedgeInterval});
  // The caller has the record before first_index. A shorter log is a stale read or a rollback.
  if (result &&
      decode_last_value<StoredHead>(result->ranges[kHeadRange]).last_index + 1 < first_index) {
    std::vector<Json> operations = reads;
    operations.push_back(make_barrier_operation());
    result = run_operations(https, operations, {deadline - Clock::now(), kHedgeInterval});
  }
  RETURN_IF_ERROR(result);
  result =
      client.confirm_answer(std::move(*result), reads, std::bind_front(compare_pages, first_index),
                            {deadline - Clock::now(), kHedgeInterval});
  RETURN_IF_ERROR(result);
  const auto head = decode_last_value<StoredHead>(result->ranges[kHeadRange]);
  LogPage page{
      .head = {head.term, head.last_index, !result->ranges[kTruncationRange].empty()},
      .snapshot_index = decode_last_value<SnapshotManifest>(result->ranges[kManifestRange]).index};
  for (const KeyValue& entry : result->ranges[kRecordRange]) {
    if (entry.key != make_log_key(kRecordPrefix, first_index + page.records.size())) break;
    page.records.push_back(entry.value.substr(sizeof(AppendRequest::nonce)));
  }
  return page;
}

Result<bool> append_log_record(ConfirmingClient& client, const AppendRequest& request,
                               Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  const LogHead& expected = request.expected;
  const StoredHead head{request.term, expected.last_index + 1};
  const std::string key = make_log_key(kRecordPrefix, head.last_index);
  const std::string content = encode_log_struct(request.nonce) + request.record;
  const std::string expected_value =
      expected.last_index == 0
          ? ""
          : encode_log_value(kHeadKey,
                             encode_log_struct(StoredHead{expected.term, expected.last_index}));
  const std::string expected_marker = expected.is_truncated ? make_truncation_marker().value : "";
  Json operations = Json::array({make_checksummed_put(kHeadKey, encode_log_struct(head)),
                                 make_checksummed_put(key, content)});
  if (expected.is_truncated) operations.push_back(make_delete_operation(kTruncationKey, ""));
  const Duration hedge_interval =
      kHedgeInterval + kHedgeDelayPerKiB * (request.record.size() / kKiB);
  auto result =
      run_verified(client.get_https_client(),
                   {{"compare", Json::array({make_comparison(kHeadKey, expected_value),
                                             make_comparison(kTruncationKey, expected_marker)})},
                    {"success", operations},
                    {"failure", Json::array({make_range_operation(key)})}},
                   {timeout, hedge_interval});
  if (!result) return tl::unexpected(result.error());
  const auto has_record = [&](const TransactionResult& answer) {
    return !answer.ranges[0].empty() && answer.ranges[0][0].value == content;
  };
  // The comparison also fails if an earlier attempt of this same request succeeded.
  if (!result->has_succeeded && !has_record(*result)) return false;
  const auto compare = [&](const TransactionResult&, const TransactionResult& witness) {
    return has_record(witness) ? Comparison::kConfirms : Comparison::kDiffers;
  };
  RETURN_IF_ERROR(client.confirm_answer(std::move(*result),
                                        std::vector<Json>(1, make_range_operation(key)), compare,
                                        {deadline - Clock::now(), hedge_interval}));
  return true;
}

Result<> write_log_snapshot(ConfirmingClient& client, const LogSnapshot& snapshot, uint64_t nonce) {
  HttpsClient& https = client.get_https_client();
  const SnapshotManifest manifest{snapshot.index, nonce, snapshot.data.size()};
  for (uint64_t offset_bytes = 0; offset_bytes < manifest.size_bytes; offset_bytes += kChunkBytes) {
    const auto chunk = std::string_view(snapshot.data).substr(offset_bytes, kChunkBytes);
    RETURN_IF_ERROR(
        run_operations(https, {make_checksummed_put(make_chunk_key(manifest, offset_bytes), chunk)},
                       kSnapshotTiming));
  }
  // Deletes only what is older, and readers take the highest manifest, so a late or repeated
  // transaction does no harm.
  const std::string manifest_key = make_log_key(kManifestPrefix, snapshot.index);
  const auto commit = run_operations(
      https,
      {make_checksummed_put(manifest_key, encode_log_struct(manifest)),
       make_delete_operation(kManifestPrefix, manifest_key),
       make_delete_operation(kChunkPrefix, make_log_key(kChunkPrefix, snapshot.index)),
       make_delete_operation(kRecordPrefix, make_log_key(kRecordPrefix, snapshot.index + 1))},
      kSnapshotTiming);
  if (!commit) return tl::unexpected(commit.error());
  // Frees the deleted values for reuse. After a failure, the next compaction does it.
  static_cast<void>(call_etcd(https, "kv/compaction",
                              {{"revision", std::to_string(commit->revision)}}, kSnapshotTiming));
  return {};
}

Result<LogSnapshot> read_log_snapshot(ConfirmingClient& client) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<LogSnapshot> snapshot = read_latest_snapshot(client);
    if (snapshot || snapshot.error().code != ErrorCode::kNotFound ||
        attempt_count == kMaxSnapshotReadAttempts) {
      return snapshot;
    }
  }
}

}  // namespace buddy
