#include "replication/fill/fill_source.h"

#include <algorithm>

#include "common/seeded_bug.h"
#include "replication/repair/damage_tracker.h"
#include "replication/wire_codec.h"
#include "rpc/range_codec.h"

namespace buddy {

bool FillSource::accept_order(ReplicaHost& host, const proto::FillOrder& order) {
  const VolumeId volume{order.volume()};
  Store& store = host.get_store();
  const CopyState* copy = store.find_copy(volume);
  if (copy != nullptr && Epoch{order.number()} < copy->promise &&
      !is_bug_seeded("fill_source_is_not_fenced"))
    return false;
  if (is_bug_seeded("log_end_is_not_checked") && copy != nullptr && copy->exists) {
    store.advance_watermark(volume, std::min(order.keep_through(), copy->get_last_sequence()));
    return true;
  }
  if (copy == nullptr || !copy->exists || copy->get_last_sequence() < order.keep_through()) {
    host.retire_disk(fmt::format("volume {}: the copy is missing or ends below keep_through {}",
                                 volume, order.keep_through()));
    return false;
  }
  if (static_cast<size_t>(order.ranges_size()) > kMaxFillRanges) return false;
  if (!is_bug_seeded("fill_ignores_keep_through"))
    store.advance_watermark(volume, order.keep_through());
  return true;
}

FillSource::FillSource(ReplicaHost& host, const proto::FillOrder& order, uint64_t first_block,
                       std::function<void()> on_chunk_ready)
    : host_(host),
      volume_(VolumeId{order.volume()}),
      number_(Epoch{order.number()}),
      ranges_(decode_ranges(order.ranges())),
      on_chunk_ready_(std::move(on_chunk_ready)),
      next_block_(std::min(first_block, kMaxVolumeBlocks)) {}

Buffer FillSource::encode_ranges(const proto::FillOrder& order) {
  return encode_fill_payload(decode_ranges(order.ranges()), {});
}

void FillSource::read_chunk(uint64_t max_data_bytes) {
  // The target has every block already, and an empty last frame makes it report that again.
  if (next_block_ == kMaxVolumeBlocks) return set_chunk({}, kMaxVolumeBlocks);
  is_reading_ = true;
  host_.get_store().scan_blocks(
      volume_, {.versions = ranges_, .first_block = next_block_, .max_data_bytes = max_data_bytes},
      lifetime_.guard([this](const ScanResult& result) { handle_scan(result); }));
}

void FillSource::advance() {
  if (!chunk_) return;
  next_block_ = chunk_->header.next_block;
  is_finished_ = next_block_ == kMaxVolumeBlocks;
  chunk_.reset();
}

void FillSource::handle_scan(const ScanResult& result) {
  host_.get_damage_tracker().record_damage(volume_, list_damaged_blocks(result.extents));
  set_chunk(result.extents, result.next_block);
}

void FillSource::set_chunk(const std::vector<Extent>& extents, uint64_t next_block) {
  is_reading_ = false;
  chunk_ = Chunk{{volume_, number_, next_block_, next_block, ranges_.get_ranges().size()},
                 encode_fill_payload(ranges_, extents),
                 count_data_bytes(extents)};
  on_chunk_ready_();
}

}  // namespace buddy
