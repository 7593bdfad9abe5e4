#include "bench/foreign_data_check.h"

#include <algorithm>

#include "bench/sector_data.h"

namespace buddy {
namespace {

constexpr uint64_t kReadBytes = 256 * kKiB;

bool is_foreign(ByteSpan sector) {
  return decode_sector(sector.data()).stamp == kForeignStamp &&
         std::ranges::any_of(sector, [](std::byte byte) { return byte != std::byte{0}; });
}

}  // namespace

ForeignDataCheck::ForeignDataCheck(std::shared_ptr<AttachedVolume> volume,
                                   std::function<void()> on_progress,
                                   std::function<void(Result<>)> on_finished)
    : volume_(std::move(volume)),
      on_progress_(std::move(on_progress)),
      on_finished_(std::move(on_finished)) {
  check_next_range();
}

void ForeignDataCheck::check_next_range() {
  for (; !runs_.empty() && (runs_.back().is_zero || runs_.back().length_bytes == 0);
       runs_.pop_back()) {
    offset_bytes_ += runs_.back().length_bytes;
  }
  if (!runs_.empty()) return read_range(std::min(runs_.back().length_bytes, kReadBytes));
  const uint64_t size_bytes = volume_->get_info().size_bytes;
  if (offset_bytes_ == size_bytes) return finish_check({});
  volume_->get_block_status(offset_bytes_, size_bytes - offset_bytes_,
                            [this](const Result<std::vector<BlockStatus>>& runs) {
                              if (!runs) return finish_check(tl::unexpected(runs.error()));
                              runs_.assign(runs->rbegin(), runs->rend());
                              on_progress_();
                              check_next_range();
                            });
}

void ForeignDataCheck::read_range(uint64_t length_bytes) {
  volume_->read(offset_bytes_, length_bytes, [this](const Result<Buffer>& data) {
    if (!data) return finish_check(tl::unexpected(data.error()));
    for (uint64_t start = 0; start < data->size(); start += kBenchSectorBytes) {
      if (!is_foreign(data->span().subspan(start, kBenchSectorBytes))) continue;
      return finish_check(make_error(
          ErrorCode::kFailedPrecondition,
          "it holds data that bench did not write at offset_bytes={}; --force overwrites it",
          offset_bytes_ + start));
    }
    offset_bytes_ += data->size();
    runs_.back().length_bytes -= data->size();
    on_progress_();
    check_next_range();
  });
}

void ForeignDataCheck::finish_check(Result<> result) {
  std::exchange(on_finished_, nullptr)(std::move(result));
}

}  // namespace buddy
