#include "replication/fill/fill_source.h"

#include <algorithm>

#include "common/seeded_bug.h"
#include "replication/copy_record.h"
#include "replication/repair/block_repairer.h"
#include "replication/wire_codec.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

VolumeId get_source_volume(const proto::FillOrder& order) {
  return VolumeId{order.has_parent() ? order.parent().volume() : order.volume()};
}

// Only the fills from an independent volume include kParentVersion.
bool lacks_ordered_parent_blocks(const CopyState& copy, const proto::FillOrder& order) {
  proto::Lineage lineage;
  lineage.set_has_copied_parent(order.needs_parent_blocks());
  return decode_ranges(order.ranges()).contains(kParentVersion) &&
         lacks_parent_blocks(copy, lineage);
}

}  // namespace

bool FillSource::accept_order(ReplicaHost& host, const proto::FillOrder& order) {
  const VolumeId volume = get_source_volume(order);
  Store& store = host.get_store();
  const CopyState* copy = store.find_copy(volume);
  if (copy != nullptr && Epoch{order.number()} < copy->promise &&
      !is_bug_seeded("fill_source_is_not_fenced"))
    return false;
  if (copy != nullptr && lacks_ordered_parent_blocks(*copy, order) &&
      !is_bug_seeded("source_without_parent_blocks_fills")) {
    host.retire_disk(fmt::format("volume {}: the fill source lacks its parent's blocks", volume));
    return false;
  }
  if (order.has_parent())
    return copy != nullptr && has_applied_snapshot(*copy, order.parent().sequence());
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
      source_volume_(get_source_volume(order)),
      parent_snapshot_(order.has_parent() ? std::optional(order.parent().sequence())
                                          : std::nullopt),
      number_(Epoch{order.number()}),
      ranges_(decode_ranges(order.ranges())),
      on_chunk_ready_(std::move(on_chunk_ready)),
      next_block_(std::min(first_block, kMaxVolumeBlocks)) {}

Buffer FillSource::encode_ranges(const proto::FillOrder& order) {
  return encode_fill_payload(decode_ranges(order.ranges()), {});
}

void FillSource::read_chunk(uint64_t max_data_bytes, DiskScheduler::Class work_class) {
  // The target has every block already, and an empty last frame makes it report that again.
  if (next_block_ == kMaxVolumeBlocks) scan_ = {.next_block = kMaxVolumeBlocks};
  if (scan_) return set_chunk(max_data_bytes);
  is_reading_ = true;
  const ScanRequest request{
      .versions = parent_snapshot_ ? SequenceRanges::make_complete() : ranges_,
      .first_block = next_block_,
      .max_data_bytes = max_data_bytes,
      .as_of = parent_snapshot_};
  reads_.set_class(work_class);
  reads_.submit(
      max_data_bytes,
      [this, request](auto on_finished) {
        host_.get_store().scan_blocks(source_volume_, request, std::move(on_finished));
      },
      [this, max_data_bytes](ScanResult result) {
        handle_scan(std::move(result), max_data_bytes);
      });
}

void FillSource::advance() {
  if (!chunk_ || !scan_) return;
  next_block_ = chunk_->header.next_block;
  is_finished_ = next_block_ == kMaxVolumeBlocks;
  std::vector<Extent>& extents = scan_->extents;
  extents.erase(extents.begin(), extents.begin() + static_cast<ptrdiff_t>(chunk_extent_count_));
  is_scan_partly_sent_ = !extents.empty();
  discard_chunk();
}

void FillSource::discard_chunk() {
  chunk_.reset();
  if (!is_scan_partly_sent_) scan_.reset();
}

// If no chunk results, the controller finds the fill stalled, and orders it from another source.
void FillSource::handle_scan(ScanResult result, uint64_t max_data_bytes) {
  const std::vector<DamagedBlock> damaged = list_damaged_blocks(result.extents);
  if (!parent_snapshot_ || damaged.empty()) return accept_scan(std::move(result), max_data_bytes);
  if (result.has_unreadable_blocks) return;
  confirm_parent_loss(damaged, [this, result = std::move(result), max_data_bytes] {
    accept_scan(result, max_data_bytes);
  });
}

void FillSource::confirm_parent_loss(const std::vector<DamagedBlock>& blocks,
                                     std::function<void()> on_lost) {
  const DiskId disk = host_.get_store().get_disk_id();
  const std::vector<DiskId> sources = host_.get_view(source_volume_).list_other_copies(disk);
  auto on_repaired = [this, disk, sources, block_count = blocks.size(),
                      on_lost = std::move(on_lost)](const RepairResult& repair) {
    if (repair.unrepaired_blocks.size() < block_count) {
      is_reading_ = false;
      return on_chunk_ready_();
    }
    const VolumeView view = host_.get_view(source_volume_);
    // Until the pair is rebuilt, a disk that is recorded as lost may still return.
    const bool has_asked_every_copy = view.has_member(disk) && view.is_primary_complete &&
                                      view.is_buddy_complete && !view.is_partner_lost &&
                                      !view.has_unverified_copy &&
                                      view.list_other_copies(disk) == sources;
    if (has_asked_every_copy && repair.outcome == RepairOutcome::kLost &&
        repair.unreadable_sources.empty() && repair.unrepaired_blocks.size() == block_count) {
      on_lost();
    }
  };
  host_.get_repairer().repair_blocks_in_background(source_volume_, blocks, sources,
                                                   lifetime_.guard(std::move(on_repaired)));
}

void FillSource::accept_scan(ScanResult result, uint64_t max_data_bytes) {
  if (parent_snapshot_ && !convert_parent_blocks(result)) return;
  if (is_bug_seeded("fill_omits_tombstones")) {
    std::erase_if(result.extents,
                  [](const Extent& extent) { return extent.kind == ExtentKind::kZero; });
  }
  scan_ = std::move(result);
  set_chunk(max_data_bytes);
}

bool FillSource::convert_parent_blocks(ScanResult& result) const {
  std::erase_if(result.extents,
                [](const Extent& extent) { return extent.kind == ExtentKind::kZero; });
  for (Extent& extent : result.extents) extent.version = kParentVersion;
  const CopyState& copy = *host_.get_store().find_copy(source_volume_);
  return has_applied_snapshot(copy, parent_snapshot_.value_or(0));
}

void FillSource::set_chunk(uint64_t max_data_bytes) {
  is_reading_ = false;
  if (!scan_) return;
  // The target's progress includes this list, so a resumed fill need not repeat it.
  SnapshotList snapshots;
  if (next_block_ == 0 && !parent_snapshot_) {
    const CopyState& copy = *host_.get_store().find_copy(volume_);
    snapshots = {copy.snapshots, copy.watermark};
  }
  std::vector<Extent> extents;
  uint64_t data_bytes = 0;
  uint64_t header_bytes =
      ranges_.get_ranges().size_bytes() + snapshots.sequences.size() * sizeof(ExtentHeader);
  for (const Extent& extent : scan_->extents) {
    const uint64_t next_data_bytes = data_bytes + extent.data.size();
    header_bytes += sizeof(ExtentHeader);
    if (!extents.empty() &&
        ((data_bytes > 0 && next_data_bytes > max_data_bytes) ||
         header_bytes + next_data_bytes > get_max_payload_bytes(max_data_bytes))) {
      break;
    }
    extents.push_back(extent);
    data_bytes = next_data_bytes;
  }
  chunk_extent_count_ = extents.size();
  const uint64_t next_block =
      extents.size() == scan_->extents.size() ? scan_->next_block : next_block_;
  chunk_ = Chunk{{volume_, number_, next_block_, next_block,
                  static_cast<uint32_t>(ranges_.get_ranges().size())},
                 encode_fill_payload(ranges_, extents, snapshots),
                 data_bytes,
                 max_data_bytes};
  if (!parent_snapshot_)
    chunk_->header.source_watermark = host_.get_store().find_copy(volume_)->watermark;
  on_chunk_ready_();
}

}  // namespace buddy
