#include "storage/log_writer.h"

#include "common/check.h"
#include "common/seeded_bug.h"

namespace buddy::storage {
namespace {

// A batch that still has room keeps collecting operations while this many are being written.
constexpr size_t kMaxWritesBeforeOpenBatch = 2;
// Or while one with this many data blocks is. A later batch counts as durable only after that one,
// so its early start would gain little, and add two durable writes. See
// journal/decisions/request-costs.md.
constexpr size_t kMinLargeBatchBlocks = 16;
// Or while any is, if the latencies of successive batches differ by this much on average. That
// shows a queue in the device, which more requests would lengthen. A merely slow device is steady.
// See journal/decisions/write-path.md.
constexpr Duration kMaxJitter = 300us;
constexpr int kJitterBatchCount = 16;
constexpr size_t kMaxWrites = kIntentLocations.size();
// A header, a data block and a trailer. A batch without data is padded to this size, so that its
// header and its trailer are not adjacent.
constexpr uint64_t kMinBatchSpaceBlocks = 3;
// Batches are small if they have at most this many blocks on average.
constexpr uint64_t kSmallBatchBlocks = 16;
// Of a header that the next batch must carry.
constexpr size_t kMaxCarriedHeaderBytes = 512;

// A batch with data may complete a mutation that began in an earlier one.
bool needs_seal(const BatchHeader& header) {
  return !header.checksums.empty() ||
         std::ranges::any_of(header.operations, [](const Operation& operation) {
           return operation.commit == Commit::kMutation && operation.volume != VolumeId{};
         });
}

// Only log entries are acknowledged to clients. The results of fills and promises reach the
// controller together with the store's position, which reveals their loss.
bool appends_entry(OperationCode code) {
  using enum OperationCode;
  return code == kAppendWrite || code == kAppendZero || code == kAppendAttach ||
         code == kAppendSnapshot || code == kAppendDamaged;
}

}  // namespace

LogWriter::LogWriter(Runtime& runtime, Device& device, const Geometry& geometry, SegmentPool& pool,
                     std::function<void()> on_durable)
    : runtime_(runtime),
      device_(device),
      geometry_(geometry),
      pool_(pool),
      on_durable_(std::move(on_durable)),
      submit_timer_(runtime.create_timer([this] { submit_batches(); })) {}

void LogWriter::start(const Superblock& superblock, LogCursor end,
                      std::deque<SegmentIndex> segments, Buffer last_header) {
  submitted_header_ = std::move(last_header);
  // A longer one is from version 3.
  carried_header_bytes_ = std::min(submitted_header_.size(), kMaxCarriedHeaderBytes);
  log_secret_ = superblock.log_secret;
  session_ = superblock.session;
  sealer_ = std::make_unique<LogSealer>(runtime_, device_, superblock,
                                        [this] { acknowledge_sealed_batches(); });
  cursor_ = end;
  segments_ = std::move(segments);
  durable_batch_end_ = end.batch_number;
  durable_position_ = confirmed_position_ = end.position;
}

size_t LogWriter::get_free_bytes(const Batch& batch) const {
  return kBlockBytes - batch.header.get_encoded_bytes() - carried_header_bytes_;
}

// Includes the padding. A batch is acknowledged before its successor exists, and a log whose last
// header is lost just appears to be shorter. So only an intent record can stand in for the trailer,
// until the next batch of the segment carries the header.
uint64_t LogWriter::count_trailer_blocks(const Batch& batch) const {
  const BatchHeader& header = batch.header;
  if (header.checksums.empty()) return kMinBatchSpaceBlocks - 1;
  const bool has_successor = geometry_.get_remaining_blocks(batch.location) >=
                             1 + header.checksums.size() + kMinBatchSpaceBlocks;
  return batch.needs_intent && has_successor && header.get_encoded_bytes() <= kMaxCarriedHeaderBytes
             ? 0
             : 1;
}

uint64_t LogWriter::get_free_blocks(const Batch& batch) const {
  return std::min(geometry_.get_remaining_blocks(batch.location) - kMetadataCopies -
                      batch.header.checksums.size(),
                  get_free_bytes(batch) / sizeof(uint32_t));
}

LogWriter::Batch& LogWriter::get_open_batch(size_t header_bytes, uint64_t block_count) {
  if (has_open_batch_ && (get_free_bytes(batches_.back()) < header_bytes ||
                          get_free_blocks(batches_.back()) < block_count)) {
    close_batch();
  }
  if (!has_open_batch_) {
    Batch& batch = batches_.emplace_back();
    batch.location = cursor_.location;
    batch.header.fields = {.session = session_, .batch_number = cursor_.batch_number};
    batch.position = cursor_.position;
    has_open_batch_ = true;
    ++appended_blocks_;
    schedule_submission();
  }
  return batches_.back();
}

BlockPointers LogWriter::append_operation(const Operation& operation, const Buffer& data) {
  const uint64_t block_count = operation.get_data_block_count();
  CHECK_EQ(data.size(), block_count * kBlockBytes);
  get_open_batch(sizeof(Operation), 0).header.operations.push_back(operation);
  const bool needs_intent = group_has_entry_ || appends_entry(operation.code);
  group_has_entry_ = needs_intent && operation.commit == Commit::kNone;
  batches_.back().needs_intent |= needs_intent;

  BlockPointers pointers;
  while (pointers.size() < block_count) {
    Batch& batch = get_open_batch(0, 1);
    batch.needs_intent |= needs_intent;
    const uint64_t count = std::min(block_count - pointers.size(), get_free_blocks(batch));
    const ByteSpan bytes =
        batch.data.emplace_back(data.slice(pointers.size() * kBlockBytes, count * kBlockBytes))
            .span();
    std::vector<uint32_t>& checksums = batch.header.checksums;
    for (uint64_t index = 0; index < count; ++index) {
      const uint32_t checksum =
          compute_block_checksum(bytes.subspan(index * kBlockBytes, kBlockBytes));
      pointers.push_back({batch.location + 1 + checksums.size(), checksum});
      checksums.push_back(checksum);
    }
  }
  pending_blocks_ += block_count;
  appended_blocks_ += block_count;
  appended_data_blocks_ += block_count;
  if (operation.commit == Commit::kMutation) batches_.back().position = ++cursor_.position;
  return pointers;
}

LogCursor LogWriter::close_batch() {
  if (!std::exchange(has_open_batch_, false)) return cursor_;
  Batch& batch = batches_.back();
  BatchHeader& header = batch.header;
  const uint64_t remaining_blocks = geometry_.get_remaining_blocks(cursor_.location);
  const uint64_t trailer_blocks = count_trailer_blocks(batch);
  const uint64_t block_count = 1 + header.checksums.size() + trailer_blocks;
  appended_blocks_ += trailer_blocks;
  carried_header_bytes_ = trailer_blocks == 0 ? header.get_encoded_bytes() : 0;
  const uint64_t small_batch_count =
      std::max(geometry_.get_segment_blocks() / kSmallBatchBlocks, kSmallBatchBlocks);
  if (++segment_batch_count_ == small_batch_count) {
    pool_.set_zeroing_enabled(true);
    batch.starts_maintenance = true;
  }
  if (remaining_blocks >= block_count + kMinBatchSpaceBlocks) {
    cursor_.location += block_count;
  } else {
    pool_.set_zeroing_enabled(std::exchange(segment_batch_count_, 0) >= small_batch_count);
    segments_.push_back(pool_.take_log_segment());
    batch.starts_maintenance = true;
    cursor_.location = geometry_.get_first_location(segments_.back());
  }
  header.fields.next_location = cursor_.location;
  ++cursor_.batch_number;
  return cursor_;
}

void LogWriter::schedule_submission() {
  if (submitted_count_ < batches_.size() && !submit_timer_->is_started()) submit_timer_->start(0s);
}

bool LogWriter::must_open_batch_wait(bool was_idle) const {
  if (!was_idle && batches_.front().header.checksums.size() >= kMinLargeBatchBlocks) return true;
  // The rest of a mutation that spans batches must not wait for a second round of writes.
  const BatchHeader& header = batches_.back().header;
  const bool continues_group = !header.checksums.empty() && header.operations.empty();
  const size_t max_count = jitter_ > kMaxJitter ? 1 : kMaxWritesBeforeOpenBatch;
  return submitted_count_ >= max_count && !continues_group;
}

void LogWriter::record_write_latency(Duration latency) {
  const Duration difference = std::chrono::abs(latency - std::exchange(last_latency_, latency));
  jitter_ += (difference - jitter_) / kJitterBatchCount;
}

void LogWriter::submit_batches() {
  const bool was_idle = submitted_count_ == 0;
  while (submitted_count_ < std::min(batches_.size(), kMaxWrites)) {
    if (has_open_batch_ && submitted_count_ + 1 == batches_.size()) {
      if (must_open_batch_wait(was_idle) || is_deferred_()) return;
      close_batch();
    }
    tasks_.adopt(write_batch(batches_[submitted_count_++]));
  }
}

Task<> LogWriter::write_batch(Batch& batch) {
  batch.header.fields.durable_batch_end = durable_batch_end_;
  confirmed_position_ = durable_position_;
  // The rest of the block repeats the preceding headers, which restores those of a damaged range.
  const ByteSpan previous_headers = submitted_header_.span().first(
      std::min(submitted_header_.size(), kBlockBytes - batch.header.get_encoded_bytes()));
  const Buffer header = encode_batch_header(batch.header, log_secret_, previous_headers);
  submitted_header_ = header;
  std::vector<Buffer> buffers(1, header);
  buffers.insert(buffers.end(), batch.data.begin(), batch.data.end());
  buffers.insert(buffers.end(), count_trailer_blocks(batch), header);
  const MonotonicTime start_time = runtime_.get_time();
  Task<> write = device_.write(batch.location, std::move(buffers),
                               /*is_durable=*/!is_bug_seeded("log_write_is_not_durable"));
  if (batch.needs_intent) {
    if (unrecorded_batches_.empty()) sealer_->cancel_scheduled_seal();
    batch.has_intent = co_await sealer_->write_intent(header);
  }
  co_await write;
  // The latency of a large batch is mostly its transfer.
  if (batch.header.checksums.size() < kMinLargeBatchBlocks)
    record_write_latency(runtime_.get_time() - start_time);

  batch.is_durable = true;
  if (batch.starts_maintenance) pool_.start_maintenance();
  if (!batches_.front().is_durable) co_return;
  while (!batches_.empty() && batches_.front().is_durable) complete_oldest_batch();
  on_durable_();
  schedule_submission();
  batch_finished_.notify_all();
}

void LogWriter::complete_oldest_batch() {
  const Batch& batch = batches_.front();
  const bool lacks_intent = batch.needs_intent && !batch.has_intent;
  if (lacks_intent) unrecorded_batches_.push_back({durable_batch_end_, durable_position_});
  durable_position_ = batch.position;
  pending_blocks_ -= batch.header.checksums.size();
  ++durable_batch_end_;
  if (lacks_intent || needs_seal(batch.header)) sealer_->schedule_seal(durable_batch_end_);
  batches_.pop_front();
  --submitted_count_;
}

void LogWriter::acknowledge_sealed_batches() {
  const auto is_sealed = [this](const UnrecordedBatch& batch) {
    return batch.number < sealer_->get_sealed_batch_end();
  };
  if (std::erase_if(unrecorded_batches_, is_sealed) > 0) on_durable_();
}

Task<> LogWriter::wait_until_durable(LogCursor end) {
  if (submitted_count_ == 0) schedule_submission();
  while (durable_batch_end_ < end.batch_number) co_await batch_finished_.wait();
}

std::vector<SegmentIndex> LogWriter::truncate_before(LogCursor start) {
  const auto first_kept = std::ranges::find(segments_, geometry_.get_segment(start.location));
  std::vector<SegmentIndex> removed(segments_.begin(), first_kept);
  segments_.erase(segments_.begin(), first_kept);
  return removed;
}

const std::byte* LogWriter::find_pending_block(Location location) const {
  for (const Batch& batch : batches_) {
    // A lower location wraps around to a large index.
    const uint64_t index = location - (batch.location + 1);
    if (index >= batch.header.checksums.size()) continue;
    uint64_t offset_bytes = index * kBlockBytes;
    for (const Buffer& buffer : batch.data) {
      if (offset_bytes < buffer.size()) return buffer.data() + offset_bytes;
      offset_bytes -= buffer.size();
    }
  }
  return nullptr;
}

}  // namespace buddy::storage
