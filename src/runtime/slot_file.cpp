#include "runtime/slot_file.h"

#include <algorithm>
#include <array>

#include "common/check.h"
#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr size_t kSlotBytes = 512;
constexpr size_t kSlotsPerBlock = kBlockBytes / kSlotBytes;
constexpr size_t kMaxFileBytes = 1 * kGiB;
constexpr uint16_t kVersion = 1;

// A slot that was never written is zero.
struct StoredSlot {
  uint64_t checksum = 0;
  uint16_t version = kVersion;
  uint16_t record_bytes = 0;
  uint32_t initialized_block_count = 0;
  std::array<char, SlotFile::kMaxRecordBytes> record{};
};
static_assert(sizeof(StoredSlot) == kSlotBytes);

uint64_t compute_slot_checksum(const StoredSlot& slot) {
  return compute_checksum(encode_struct(slot).subspan(sizeof(slot.checksum)));
}

bool is_zero(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; });
}

}  // namespace

Result<std::unique_ptr<SlotFile>> SlotFile::open(Runtime& runtime, const std::string& path,
                                                 std::function<void(Result<RecordMap>)> on_loaded) {
  auto file = runtime.open_file(path);
  RETURN_IF_ERROR(file);
  if ((*file)->get_initial_size_bytes() > kMaxFileBytes) {
    return make_error(ErrorCode::kDamaged, "{} has {} bytes, expected at most {}", path,
                      (*file)->get_initial_size_bytes(), kMaxFileBytes);
  }
  return std::unique_ptr<SlotFile>(
      new SlotFile(runtime, path, std::move(*file), std::move(on_loaded)));
}

SlotFile::SlotFile(Runtime& runtime, std::string path, std::unique_ptr<File> file,
                   std::function<void(Result<RecordMap>)> on_loaded)
    : runtime_(runtime),
      path_(std::move(path)),
      file_(std::move(file)),
      on_loaded_(std::move(on_loaded)),
      write_timer_(runtime.create_timer([this] { start_write(); })) {
  read_file();
}

size_t SlotFile::allocate_slot() {
  if (free_slots_.empty()) {
    for (size_t index = 0; index < kSlotsPerBlock; ++index) {
      free_slots_.insert(records_.size());
      records_.emplace_back();
    }
  }
  return free_slots_.extract(free_slots_.begin()).value();
}

void SlotFile::store_record(size_t slot, std::string_view record) {
  CHECK(!record.empty());
  CHECK_LE(record.size(), kMaxRecordBytes);
  if (records_.at(slot) != record) set_slot(slot, record);
}

void SlotFile::free_slot(size_t slot) {
  free_slots_.insert(slot);
  set_slot(slot, "");
}

void SlotFile::verify_file() {
  if (records_.empty()) return;
  dirty_slots_.insert(0);
  write_timer_->start(0s);
}

void SlotFile::call_when_durable(Callback callback) {
  if (file_ == nullptr) verify_file();
  if (!dirty_slots_.empty()) return next_callbacks_.push_back(std::move(callback));
  if (is_writing_) return current_callbacks_.push_back(std::move(callback));
  callback({});
}

void SlotFile::read_file() {
  const size_t block_count = file_->get_initial_size_bytes() / kBlockBytes + 1;
  const Buffer content = Buffer::allocate_aligned(block_count * kBlockBytes);
  file_->read(0, content, [this, content](const Result<>& result) {
    if (!result) return on_loaded_(tl::unexpected(result.error()));
    Result<RecordMap> records = decode_slots(content.span());
    if (!records) initialized_block_count_ = 0;
    for (size_t slot = 0; slot < records_.size(); ++slot) {
      if (!records) records_[slot].clear();
      if (records_[slot].empty()) free_slots_.insert(slot);
    }
    on_loaded_(std::move(records));
  });
}

Result<SlotFile::RecordMap> SlotFile::decode_slots(ByteSpan bytes) {
  while (!bytes.empty() && is_zero(bytes.last(kBlockBytes))) {
    bytes = bytes.first(bytes.size() - kBlockBytes);
  }
  const auto report_damage = [this](size_t slot) {
    return make_error(ErrorCode::kDamaged, "record {} of {} is damaged or of another version", slot,
                      path_);
  };
  records_.resize(bytes.size() / kSlotBytes);
  RecordMap records;
  size_t first_zero_slot = records_.size();
  StoredSlot stored;
  for (size_t slot = 0; consume_struct(bytes, stored); ++slot) {
    if (is_zero(encode_struct(stored))) {
      first_zero_slot = std::min(first_zero_slot, slot);
      continue;
    }
    if (stored.checksum != compute_slot_checksum(stored) || stored.version != kVersion ||
        stored.record_bytes > kMaxRecordBytes) {
      return report_damage(slot);
    }
    initialized_block_count_ =
        std::max<size_t>(initialized_block_count_, stored.initialized_block_count);
    records_[slot].assign(stored.record.data(), stored.record_bytes);
    if (stored.record_bytes > 0) records[slot] = records_[slot];
  }
  if (first_zero_slot / kSlotsPerBlock < initialized_block_count_) {
    return report_damage(first_zero_slot);
  }
  return records;
}

void SlotFile::set_slot(size_t slot, std::string_view record) {
  records_.at(slot) = record;
  dirty_slots_.insert(slot);
  write_timer_->start(0s);
}

void SlotFile::start_write() {
  if (is_writing_ || dirty_slots_.empty()) return;
  const size_t first_block = *dirty_slots_.begin() / kSlotsPerBlock;
  const size_t end_block = *dirty_slots_.rbegin() / kSlotsPerBlock + 1;
  dirty_slots_.clear();
  std::ranges::move(std::exchange(next_callbacks_, {}), std::back_inserter(current_callbacks_));
  is_rewriting_ = file_ == nullptr;
  if (is_rewriting_) {
    auto file = runtime_.open_file(path_);
    if (!file) return finish_write(tl::unexpected(file.error()));
    file_ = std::move(*file);
    initialized_block_count_ = 0;
  }
  is_writing_ = true;
  const size_t block_count = records_.size() / kSlotsPerBlock;
  if (initialized_block_count_ == block_count) {
    return write_blocks(first_block, end_block, std::bind_front(&SlotFile::finish_write, this));
  }
  // A power loss can leave some slots of new blocks zero, so only a second write counts them.
  write_blocks(0, block_count, [this, block_count](const Result<>& result) {
    if (!result) return finish_write(result);
    initialized_block_count_ = block_count;
    write_blocks(0, block_count, std::bind_front(&SlotFile::finish_write, this));
  });
}

void SlotFile::write_blocks(size_t first_block, size_t end_block, Callback callback) {
  const Buffer blocks = Buffer::allocate_aligned((end_block - first_block) * kBlockBytes);
  std::byte* destination = blocks.data();
  for (size_t slot = first_block * kSlotsPerBlock; slot < end_block * kSlotsPerBlock; ++slot) {
    StoredSlot stored{.record_bytes = static_cast<uint16_t>(records_[slot].size()),
                      .initialized_block_count = static_cast<uint32_t>(initialized_block_count_)};
    std::ranges::copy(records_[slot], stored.record.begin());
    stored.checksum = compute_slot_checksum(stored);
    destination = copy_bytes(encode_struct(stored), destination);
  }
  file_->write(first_block * kBlockBytes, {blocks}, /*is_durable=*/true, std::move(callback));
}

void SlotFile::finish_write(const Result<>& result) {
  is_writing_ = false;
  if (!dirty_slots_.empty()) write_timer_->start(0s);
  Result<> outcome;
  if (!result) {
    outcome = make_error(ErrorCode::kIoError, "cannot write {}: {}", path_, result.error().message);
    log_event(LogLevel::kWarning, "state_file_write_failed", "error={:?}", outcome.error().message);
    file_.reset();
    if (!is_rewriting_) return verify_file();
  }
  for (const Callback& callback : std::exchange(current_callbacks_, {})) callback(outcome);
}

}  // namespace buddy
