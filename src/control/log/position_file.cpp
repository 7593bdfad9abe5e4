#include "control/log/position_file.h"

#include <cstddef>

#include "common/checksum.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr Duration kWriteInterval = 1s;
constexpr Duration kReadRetryInterval = 1s;

// It fits in one sector, so a write is atomic.
struct PositionRecord {
  uint32_t magic = 0x50434442;  // "BDCP"
  uint32_t version = 1;
  uint64_t term = 0;
  uint64_t index = 0;
  uint64_t term_nonce = 0;
  uint64_t checksum = 0;
};

uint64_t compute_record_checksum(const PositionRecord& record) {
  return compute_checksum(encode_struct(record).first(offsetof(PositionRecord, checksum)));
}

}  // namespace

bool is_later_position(const proto::LogPosition& first, const proto::LogPosition& second) {
  return std::pair(first.term(), first.index()) > std::pair(second.term(), second.index());
}

PositionFile::PositionFile(Runtime& runtime, std::unique_ptr<File> file,
                           std::function<void()> on_loaded)
    : file_(std::move(file)),
      on_loaded_(std::move(on_loaded)),
      read_timer_(runtime.create_timer([this] { read_position(); })),
      write_timer_(runtime.create_timer([this] { write_position(); })) {
  read_position();
}

void PositionFile::read_position() {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  file_->read(0, block, [this, block](Result<> result) {
    if (result && file_->get_initial_size_bytes() > 0) result = decode_position(block.span());
    is_unreadable_ = !result;
    if (result) return on_loaded_();
    log_event(LogLevel::kError, "position_file_unreadable",
              "error=\"{}\" action=\"if this lasts, delete log_position in the data directory and "
              "restart; if there are other controllers, wait until one of them leads\"",
              result.error().message);
    read_timer_->start(kReadRetryInterval);
  });
}

Result<> PositionFile::decode_position(ByteSpan block) {
  PositionRecord record;
  if (!consume_struct(block, record) || record.checksum != compute_record_checksum(record))
    return make_error(ErrorCode::kDamaged, "checksum mismatch");
  position_.set_term(record.term);
  position_.set_index(record.index);
  position_.set_term_nonce(record.term_nonce);
  return {};
}

void PositionFile::set_position(const proto::LogPosition& position) {
  if (position.term() != position_.term()) {
    write_timer_->start(0s);
  } else if (!write_timer_->is_started()) {
    write_timer_->start(kWriteInterval);
  }
  position_ = position;
}

void PositionFile::write_position() {
  if (std::exchange(is_writing_, true)) {
    write_timer_->start(kWriteInterval);
    return;
  }
  PositionRecord record{
      .term = position_.term(), .index = position_.index(), .term_nonce = position_.term_nonce()};
  record.checksum = compute_record_checksum(record);
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  std::ranges::fill(block.span(), std::byte{});
  std::ranges::copy(encode_struct(record), block.data());
  file_->write(0, {block}, /*is_durable=*/true, [this](const Result<>& result) {
    is_writing_ = false;
    if (result) return;
    log_event(LogLevel::kWarning, "position_file_write_failed", "error=\"{}\"",
              result.error().message);
    write_timer_->start(kWriteInterval);
  });
}

}  // namespace buddy
