#include "frontend/exports/session_file.h"

#include <algorithm>
#include <array>

#include "common/check.h"
#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr size_t kSlotBytes = 512;
constexpr size_t kSlotsPerBlock = kBlockBytes / kSlotBytes;
constexpr size_t kChunkBytes = 64 * kKiB;
constexpr uint16_t kVersion = 3;

// The texts end with a zero byte. A free slot has the role 0, and one that was never written is
// zero.
struct StoredRecord {
  uint64_t checksum = 0;
  uint16_t version = kVersion;
  SessionRole role{};
  uint8_t is_process = 0;
  uint8_t is_abandoned = 0;
  // See SessionFile::initialized_block_count_. It saturates, and is ignored before version 3.
  uint16_t initialized_block_count = 0;
  VolumeId volume{};
  uint64_t owner = 0;
  std::array<char, kMaxSessionNameBytes + 1> volume_name{};
  // The peer's identifier, a line feed, and the start of its parent's.
  std::array<char, 64> peer_ids{};
  PeerOrigin origin;  // Before version 3, the rest of peer_ids.
  // The numbers from here on that an earlier version lacks are the unused ends of its texts, so 0.
  ClientKey key{};
  uint64_t owner_limit = 0;
  uint64_t generation = 0;
  std::array<char, 66> tag{};
  uint8_t has_client_closed = 0;
  uint8_t continues_last_writer = 0;
  ClientState recorded_state{};
  uint8_t may_have_written = 0;
  uint8_t is_ended = 0;
  Sequence sequence = 0;
};
static_assert(sizeof(StoredRecord) == kSlotBytes);

uint64_t compute_record_checksum(const StoredRecord& record) {
  return compute_checksum(encode_struct(record).subspan(sizeof(record.checksum)));
}

void encode_text(const std::string& text, std::span<char> field) {
  CHECK_LT(text.size(), field.size());
  std::ranges::copy(text, field.begin());
}

std::string decode_text(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

bool is_zero(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; });
}

StoredRecord encode_record(const SessionRecord& record) {
  StoredRecord stored{.role = record.role,
                      .is_process = static_cast<uint8_t>(record.is_process),
                      .is_abandoned = static_cast<uint8_t>(record.is_abandoned),
                      .volume = record.volume,
                      .owner = record.claim.owner,
                      .origin = record.origin,
                      .key = record.key,
                      .owner_limit = record.claim.owner_limit,
                      .generation = record.claim.generation,
                      .has_client_closed = static_cast<uint8_t>(record.has_client_closed),
                      .continues_last_writer = static_cast<uint8_t>(record.continues_last_writer),
                      .recorded_state = record.recorded_state,
                      .may_have_written = static_cast<uint8_t>(record.may_have_written),
                      .is_ended = static_cast<uint8_t>(record.is_ended),
                      .sequence = record.claim.sequence};
  encode_text(record.volume_name, stored.volume_name);
  encode_text((record.peer_id + '\n' + record.parent_id).substr(0, stored.peer_ids.size() - 1),
              stored.peer_ids);
  encode_text(record.tag, stored.tag);
  return stored;
}

SessionRecord decode_record(const StoredRecord& stored) {
  const std::string peer_ids = decode_text(stored.peer_ids);
  const size_t separator = peer_ids.find('\n');
  // Version 1 has only the owner number, which was valid until a higher one attached.
  const WriteClaim claim =
      stored.version == 1
          ? WriteClaim{.owner = stored.owner, .owner_limit = stored.owner, .sequence = kMaxSequence}
          : WriteClaim{stored.owner, stored.owner_limit, stored.generation, stored.sequence};
  return {.volume_name = decode_text(stored.volume_name),
          .peer_id = peer_ids.substr(0, separator),
          .parent_id = separator == std::string::npos ? "" : peer_ids.substr(separator + 1),
          .is_process = stored.is_process != 0,
          .origin = stored.version >= 3 ? stored.origin : PeerOrigin(),
          .tag = decode_text(stored.tag),
          .volume = stored.volume,
          .claim = claim,
          .role = stored.role,
          .is_abandoned = stored.is_abandoned != 0,
          .key = stored.key,
          .recorded_state = stored.recorded_state,
          .may_have_written = stored.may_have_written != 0,
          .continues_last_writer = stored.continues_last_writer != 0,
          .has_client_closed = stored.has_client_closed != 0,
          .is_ended = stored.is_ended != 0};
}

}  // namespace

SessionFile::SessionFile(Runtime& runtime, std::string path, std::unique_ptr<File> file,
                         std::function<void(Result<RecordMap>)> on_loaded)
    : runtime_(runtime),
      path_(std::move(path)),
      file_(std::move(file)),
      on_loaded_(std::move(on_loaded)),
      write_timer_(runtime.create_timer([this] { start_write(); })) {
  read_next_chunk();
}

size_t SessionFile::allocate_slot() {
  if (free_slots_.empty()) {
    const size_t first_slot = image_.size() / kSlotBytes;
    image_.resize(image_.size() + kBlockBytes);
    for (size_t index = 0; index < kSlotsPerBlock; ++index) free_slots_.insert(first_slot + index);
  }
  return free_slots_.extract(free_slots_.begin()).value();
}

void SessionFile::store_record(size_t slot, const SessionRecord& record) {
  set_slot(slot, encode_struct(encode_record(record)));
}

void SessionFile::free_slot(size_t slot) {
  free_slots_.insert(slot);
  set_slot(slot, encode_struct(StoredRecord()));
}

void SessionFile::verify_file() {
  if (image_.empty()) return;
  dirty_slots_.insert(0);
  write_timer_->start(0s);
}

void SessionFile::call_when_durable(Callback callback) {
  if (file_ == nullptr) verify_file();
  if (!dirty_slots_.empty()) return next_callbacks_.push_back(std::move(callback));
  if (is_writing_) return current_callbacks_.push_back(std::move(callback));
  callback({});
}

void SessionFile::read_next_chunk() {
  const Buffer chunk = Buffer::allocate_aligned(kChunkBytes);
  file_->read(image_.size(), chunk, [this, chunk](const Result<>& result) {
    if (!result) return on_loaded_(tl::unexpected(result.error()));
    // A second chunk of zeros ends an empty file, whose first may have been lost.
    if (is_zero(chunk.span()) && !image_.empty()) return on_loaded_(decode_image());
    image_.insert(image_.end(), chunk.span().begin(), chunk.span().end());
    read_next_chunk();
  });
}

Result<SessionFile::RecordMap> SessionFile::decode_image() {
  while (!image_.empty() && is_zero(ByteSpan(image_).last(kBlockBytes))) {
    image_.resize(image_.size() - kBlockBytes);
  }
  const auto report_damage = [this](size_t slot) {
    return make_error(ErrorCode::kDamaged,
                      "record {} of {} is damaged or of another version; stop the clients that "
                      "used this address, delete the file and restart the gateway",
                      slot, path_);
  };
  RecordMap records;
  ByteSpan bytes = image_;
  size_t first_zero_slot = image_.size() / kSlotBytes;
  StoredRecord stored;
  for (size_t slot = 0; consume_struct(bytes, stored); ++slot) {
    if (is_zero(encode_struct(stored))) {
      first_zero_slot = std::min(first_zero_slot, slot);
    } else if (stored.checksum != compute_record_checksum(stored) || stored.version > kVersion ||
               stored.role > SessionRole::kRevoked) {
      return report_damage(slot);
    } else if (stored.version >= 3) {
      initialized_block_count_ =
          std::max<size_t>(initialized_block_count_, stored.initialized_block_count);
    }
    const bool is_free = stored.role == SessionRole{};
    if (is_free) {
      free_slots_.insert(slot);
    } else {
      records[slot] = decode_record(stored);
    }
    copy_bytes(encode_struct(is_free ? StoredRecord() : encode_record(records[slot])),
               &image_[slot * kSlotBytes]);
  }
  if (first_zero_slot / kSlotsPerBlock < initialized_block_count_) {
    return report_damage(first_zero_slot);
  }
  return records;
}

void SessionFile::set_slot(size_t slot, ByteSpan bytes) {
  copy_bytes(bytes, &image_.at(slot * kSlotBytes));
  dirty_slots_.insert(slot);
  write_timer_->start(0s);
}

void SessionFile::start_write() {
  if (is_writing_ || dirty_slots_.empty()) return;
  size_t offset_bytes = *dirty_slots_.begin() / kSlotsPerBlock * kBlockBytes;
  size_t end_bytes = (*dirty_slots_.rbegin() / kSlotsPerBlock + 1) * kBlockBytes;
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
  if (initialized_block_count_ * kBlockBytes == image_.size()) {
    return write_slots(offset_bytes, end_bytes, std::bind_front(&SessionFile::finish_write, this));
  }
  // A power loss can leave some slots of new blocks zero, so only a second write counts them.
  write_slots(0, image_.size(), [this, size_bytes = image_.size()](const Result<>& result) {
    if (!result) return finish_write(result);
    initialized_block_count_ = size_bytes / kBlockBytes;
    write_slots(0, size_bytes, std::bind_front(&SessionFile::finish_write, this));
  });
}

void SessionFile::write_slots(size_t offset_bytes, size_t end_bytes, Callback callback) {
  const Buffer blocks = Buffer::allocate_aligned(end_bytes - offset_bytes);
  std::byte* destination = blocks.data();
  ByteSpan bytes = ByteSpan(image_).subspan(offset_bytes, blocks.size());
  for (StoredRecord stored; consume_struct(bytes, stored);) {
    stored.version = kVersion;
    stored.initialized_block_count = std::min<size_t>(initialized_block_count_, UINT16_MAX);
    stored.checksum = compute_record_checksum(stored);
    destination = copy_bytes(encode_struct(stored), destination);
  }
  file_->write(offset_bytes, {blocks}, /*is_durable=*/true, std::move(callback));
}

void SessionFile::finish_write(const Result<>& result) {
  is_writing_ = false;
  if (!dirty_slots_.empty()) write_timer_->start(0s);
  Result<> outcome;
  if (!result) {
    outcome = make_error(ErrorCode::kIoError, "cannot record the session in {}: {}", path_,
                         result.error().message);
    log_event(LogLevel::kWarning, "session_file_write_failed", "error={:?}",
              outcome.error().message);
    file_.reset();
    if (!is_rewriting_) return verify_file();
  }
  for (const Callback& callback : std::exchange(current_callbacks_, {})) callback(outcome);
}

}  // namespace buddy
