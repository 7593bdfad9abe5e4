#include "storage/log_replay.h"

#include <map>
#include <set>

namespace buddy::storage {
namespace {

class LogReplay {
 public:
  explicit LogReplay(Engine& engine)
      : engine_(engine),
        superblock_(engine.superblock),
        confirmed_batch_end_(superblock_.session_first_batch) {
    log_.end = superblock_.log_start;
    lacks_truncation_group_ = superblock_.truncation != Truncation::kNone &&
                              log_.end.batch_number <= superblock_.session_first_batch;
    log_.segments.push_back(engine.geometry.get_segment(log_.end.location));
  }

  Task<ReplayedLog> replay_batches();

 private:
  struct Batch {
    bool has_trailer() const {
      return header.fields.next_location != location + 1 + header.checksums.size();
    }

    Location location = 0;
    BatchHeader header;
    Buffer data;
    Buffer encoded_header;
    // Whether the header was read from its second copy.
    bool needs_repair = false;
  };

  std::optional<BatchHeader> decode_header(ByteSpan bytes) const;
  std::optional<Batch> decode_batch(Buffer header_block, Location location, const Buffer& blocks,
                                    uint64_t batch_number) const;
  std::optional<Batch> find_batch(Location location, const Buffer& blocks,
                                  uint64_t batch_number) const;
  bool has_header_above(const Buffer& blocks, uint64_t BatchHeader::Fields::*field,
                        uint64_t batch_number) const;
  bool is_torn(const Batch& batch, bool is_unreadable_torn = false) const;
  Task<> read_seal_and_intents();
  Task<> check_readable(Location first, uint64_t block_count, bool is_batch_confirmed);
  Task<> apply_oldest_batch();
  bool apply_complete_groups();
  void record_unreadable_data(const Operation& operation, std::span<const BlockPointer> blocks);
  std::map<VolumeId, Truncation> list_truncations() const;

  Engine& engine_;
  const Superblock& superblock_;
  ReplayedLog log_;  // Ends after the applied batches.
  uint64_t confirmed_batch_end_;
  // The seal or an intent record confirms the batches below this number.
  uint64_t sealed_batch_end_ = 0;
  // The operations in the last session's intent records, by batch number.
  std::map<uint64_t, std::vector<Operation>> intents_;
  std::vector<Buffer> intent_blocks_;  // Of any session.
  std::deque<Batch> unapplied_batches_;
  std::set<Location> unreadable_locations_;
  // The unapplied parts of the two streams, and the session that wrote them.
  uint64_t session_ = 0;
  std::vector<Operation> operations_;
  std::vector<BlockPointer> blocks_;
  // The last opening has dropped batches, and the group that names their volumes is not applied.
  bool lacks_truncation_group_ = false;
  // The header that ends the search is missing, but a later one exists or the seal covers it.
  bool has_header_gap_ = false;
};

// Rejects what an earlier session left beyond the end that its recovery found.
std::optional<BatchHeader> LogReplay::decode_header(ByteSpan bytes) const {
  std::optional<BatchHeader> header = decode_batch_header(bytes, superblock_.log_secret);
  if (!header) return std::nullopt;
  const std::optional<uint64_t> session = superblock_.find_session(header->fields.batch_number);
  if (session && *session != header->fields.session) return std::nullopt;
  return header;
}

// Looks for the batch's header in `header_block`, which may carry it behind later ones. `blocks`
// reach from `location` to the end of its segment.
std::optional<LogReplay::Batch> LogReplay::decode_batch(Buffer header_block, Location location,
                                                        const Buffer& blocks,
                                                        uint64_t batch_number) const {
  const bool is_first_copy = header_block.data() == blocks.data();
  Buffer bytes = std::move(header_block);
  std::optional<BatchHeader> header = decode_header(bytes.span());
  while (header && header->fields.batch_number > batch_number) {
    bytes = bytes.slice(header->get_encoded_bytes(), bytes.size() - header->get_encoded_bytes());
    header = decode_header(bytes.span());
  }
  if (!header || header->fields.batch_number != batch_number ||
      header->data_offset_blocks + header->checksums.size() > blocks.size() / kBlockBytes) {
    return std::nullopt;
  }
  return Batch{location, *header,
               blocks.slice(header->data_offset_blocks * kBlockBytes,
                            header->checksums.size() * kBlockBytes),
               bytes.slice(0, header->get_encoded_bytes()), !is_first_copy};
}

std::optional<LogReplay::Batch> LogReplay::find_batch(Location location, const Buffer& blocks,
                                                      uint64_t batch_number) const {
  for (uint64_t index = 0; index < blocks.size() / kBlockBytes; ++index) {
    std::optional<Batch> batch =
        decode_batch(get_block(blocks, index), location, blocks, batch_number);
    // An earlier session may have left the trailer of a torn batch with this number.
    if (batch && (!batch->needs_repair || superblock_.find_session(batch_number) ||
                  !is_torn(*batch, /*is_unreadable_torn=*/true))) {
      return batch;
    }
  }
  // Only its data shows that the batch of an intent record has reached the log.
  for (const Buffer& record : intent_blocks_) {
    std::optional<Batch> batch = decode_batch(record, location, blocks, batch_number);
    if (batch && !batch->has_trailer() && !is_torn(*batch, /*is_unreadable_torn=*/true))
      return batch;
  }
  return std::nullopt;
}

bool LogReplay::has_header_above(const Buffer& blocks, uint64_t BatchHeader::Fields::*field,
                                 uint64_t batch_number) const {
  for (uint64_t index = 0; index < blocks.size() / kBlockBytes; ++index) {
    const std::optional<BatchHeader> header = decode_header(get_block(blocks, index).span());
    if (header && header->fields.*field > batch_number) return true;
  }
  return false;
}

// An unreadable block may have been acknowledged, so by default it counts as damage.
bool LogReplay::is_torn(const Batch& batch, bool is_unreadable_torn) const {
  for (size_t index = 0; index < batch.header.checksums.size(); ++index) {
    if (compute_block_checksum(get_block(batch.data, index).span()) !=
            batch.header.checksums[index] &&
        (is_unreadable_torn || !unreadable_locations_.contains(
                                   batch.location + batch.header.data_offset_blocks + index))) {
      return true;
    }
  }
  return false;
}

// The header at `first` is missing, and the rest of the segment may hold its copy or confirmation.
// One bad sector there must not keep the store closed. It can hide a batch only if that batch's own
// header is corrupt too, and no readable header confirms it.
Task<> LogReplay::check_readable(Location first, uint64_t block_count, bool is_batch_confirmed) {
  const auto unreadable_count =
      std::distance(unreadable_locations_.lower_bound(first),
                    unreadable_locations_.lower_bound(first + block_count));
  const bool may_ignore_one = !is_batch_confirmed && !unreadable_locations_.contains(first);
  if (unreadable_count <= (may_ignore_one ? 1 : 0)) co_return;
  co_await engine_.device.fail(
      ErrorCode::kIoError,
      fmt::format(
          "the end of the log is unknown: offset_bytes={} size_bytes={} has unreadable blocks",
          first * kBlockBytes, block_count * kBlockBytes));
}

// Ignores the records that are invalid or from an earlier session.
Task<> LogReplay::read_seal_and_intents() {
  const Buffer blocks = Buffer::allocate_aligned(kMinSegmentBlocks * kBlockBytes);
  co_await engine_.device.read(0, blocks);
  const std::optional<LogSeal> seal =
      decode_log_seal(get_block(blocks, kSealLocation).span(), superblock_.log_secret);
  if (seal && seal->session == superblock_.session) sealed_batch_end_ = seal->durable_batch_end;
  for (const Location location : kIntentLocations) {
    const Buffer& block = intent_blocks_.emplace_back(get_block(blocks, location));
    std::optional<BatchHeader> header = decode_header(block.span());
    if (!header || header->fields.session != superblock_.session) continue;
    sealed_batch_end_ = std::max(sealed_batch_end_, header->fields.durable_batch_end);
    intents_[header->fields.batch_number] = std::move(header->operations);
  }
}

Task<ReplayedLog> LogReplay::replay_batches() {
  co_await read_seal_and_intents();
  Location location = log_.end.location;
  Buffer blocks;  // From `location` to the end of its segment.
  for (uint64_t batch_number = log_.end.batch_number;; ++batch_number) {
    if (blocks.empty()) {
      blocks =
          Buffer::allocate_aligned(engine_.geometry.get_remaining_blocks(location) * kBlockBytes);
      const std::vector<Location> unreadable = co_await engine_.device.read(location, blocks);
      unreadable_locations_.insert(unreadable.begin(), unreadable.end());
    }
    std::optional<Batch> batch = find_batch(location, blocks, batch_number);
    if (!batch) {
      // Without the batch's header, only the rest of its segment can be searched for later ones.
      const bool is_sealed = batch_number < sealed_batch_end_;
      has_header_gap_ =
          is_sealed || has_header_above(blocks, &BatchHeader::Fields::batch_number, batch_number);
      const bool is_batch_confirmed =
          batch_number < confirmed_batch_end_ ||
          has_header_above(blocks, &BatchHeader::Fields::durable_batch_end, batch_number);
      co_await check_readable(location, blocks.size() / kBlockBytes,
                              is_batch_confirmed || is_sealed);
      if (!is_batch_confirmed) break;
      co_await engine_.device.fail(
          ErrorCode::kDamaged,
          fmt::format("both header copies of durable log batch {} at offset_bytes={} are damaged",
                      batch_number, location * kBlockBytes));
    }
    const BatchHeader::Fields fields = batch->header.fields;
    // A lower location wraps around to a large size.
    const uint64_t size_blocks = fields.next_location - location;
    blocks =
        size_blocks < blocks.size() / kBlockBytes
            ? blocks.slice(size_blocks * kBlockBytes, blocks.size() - size_blocks * kBlockBytes)
            : Buffer();
    location = fields.next_location;
    unapplied_batches_.push_back(std::move(*batch));
    confirmed_batch_end_ = std::max(confirmed_batch_end_, fields.durable_batch_end);
    while (!unapplied_batches_.empty() && log_.end.batch_number < confirmed_batch_end_) {
      co_await apply_oldest_batch();
    }
  }
  while (!unapplied_batches_.empty() &&
         (log_.end.batch_number < sealed_batch_end_ || !is_torn(unapplied_batches_.front()))) {
    co_await apply_oldest_batch();
  }
  log_.truncations = list_truncations();
  co_return std::move(log_);
}

std::map<VolumeId, Truncation> LogReplay::list_truncations() const {
  std::map<VolumeId, Truncation> all_copies;
  for (const VolumeId volume : engine_.copies.list_volumes())
    all_copies.emplace_hint(all_copies.end(), volume, Truncation::kAnyChange);
  if (lacks_truncation_group_ || has_header_gap_) return all_copies;
  std::vector<Operation> dropped = operations_;
  for (const Batch& batch : unapplied_batches_)
    std::ranges::copy(batch.header.operations, std::back_inserter(dropped));
  uint64_t missing_batch_number = log_.end.batch_number + unapplied_batches_.size();
  for (const auto& [batch_number, operations] : intents_) {
    if (batch_number < missing_batch_number) continue;
    if (batch_number > missing_batch_number++) return all_copies;
    std::ranges::copy(operations, std::back_inserter(dropped));
  }
  // Only complete mutations are reported as durable, and watermarks never are.
  while (!dropped.empty() && dropped.back().commit != Commit::kMutation) dropped.pop_back();
  std::map<VolumeId, Truncation> truncations;
  for (const Operation& operation : dropped) {
    using enum OperationCode;
    if (operation.code == kAdvanceWatermark || !all_copies.contains(operation.volume)) continue;
    const auto entry = truncations.emplace(operation.volume, Truncation::kOnlyWrites).first;
    const bool is_record =
        operation.code >= kAddWriteRecord && operation.code <= kFinishWriteRecord;
    if (operation.code != kAppendWrite && operation.code != kAppendZero && !is_record)
      entry->second = Truncation::kAnyChange;
  }
  return truncations;
}

Task<> LogReplay::apply_oldest_batch() {
  const Batch batch = std::move(unapplied_batches_.front());
  unapplied_batches_.pop_front();
  const BatchHeader& header = batch.header;
  // A group that a crash cut short is never completed.
  if (std::exchange(session_, header.fields.session) != header.fields.session) {
    operations_.clear();
    blocks_.clear();
  }
  operations_.insert(operations_.end(), header.operations.begin(), header.operations.end());
  for (size_t index = 0; index < header.checksums.size(); ++index) {
    blocks_.push_back(
        {batch.location + header.data_offset_blocks + index, header.checksums[index]});
  }
  if (!apply_complete_groups()) {
    co_await engine_.device.fail(
        ErrorCode::kDamaged,
        fmt::format("log batch {} holds an entry out of sequence", log_.end.batch_number));
  }
  if (batch.needs_repair) {
    const Buffer block = Buffer::allocate_zeroed(kBlockBytes);
    std::byte* end = copy_bytes(batch.encoded_header.span(), block.data());
    if (batch.encoded_header.size() + log_.last_header.size() <= kBlockBytes)
      copy_bytes(log_.last_header.span(), end);
    co_await engine_.device.write_if_space(batch.location, block.span());
  }
  log_.last_header = batch.has_trailer() ? Buffer() : batch.encoded_header;
  log_.end.location = header.fields.next_location;
  ++log_.end.batch_number;
  const SegmentIndex segment = engine_.geometry.get_segment(log_.end.location);
  if (segment != log_.segments.back()) log_.segments.push_back(segment);
}

bool LogReplay::apply_complete_groups() {
  size_t applied_count = 0;
  size_t applied_block_count = 0;
  size_t block_count = 0;
  for (size_t index = 0; index < operations_.size(); ++index) {
    block_count += operations_[index].get_data_block_count();
    if (block_count > blocks_.size()) break;
    if (operations_[index].commit == Commit::kNone) continue;
    for (; applied_count <= index; ++applied_count) {
      const Operation& operation = operations_[applied_count];
      const auto blocks =
          std::span(blocks_).subspan(applied_block_count, operation.get_data_block_count());
      if (!engine_.copies.apply_operation(operation, blocks, {})) return false;
      record_unreadable_data(operation, blocks);
      applied_block_count += blocks.size();
    }
    if (operations_[index].commit == Commit::kMutation) ++log_.end.position;
    if (session_ == superblock_.session) lacks_truncation_group_ = false;
  }
  operations_.erase(operations_.begin(), operations_.begin() + applied_count);
  blocks_.erase(blocks_.begin(), blocks_.begin() + applied_block_count);
  return true;
}

void LogReplay::record_unreadable_data(const Operation& operation,
                                       std::span<const BlockPointer> blocks) {
  using enum OperationCode;
  if (operation.code != kAppendWrite && operation.code != kPutData) return;
  const auto [version, first_block, block_count] = operation.arguments;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (unreadable_locations_.contains(blocks[index].location))
      engine_.replayed_damage[operation.volume].push_back({first_block + index, version});
  }
}

}  // namespace

Task<ReplayedLog> replay_log(Engine& engine) {
  LogReplay replay(engine);
  co_return co_await replay.replay_batches();
}

}  // namespace buddy::storage
