#include "replication/repair/damage_tracker.h"

#include <algorithm>

#include "common/log.h"
#include "replication/copy_record.h"
#include "replication/wire_codec.h"

namespace buddy {
namespace {

// Beyond these counts, the closest ranges are merged, so a check also reads intact blocks.
constexpr size_t kMaxRangeCount = 4096;
constexpr size_t kMaxStoredRangeCount = 32;
// Reading a bad sector can take seconds, so checks become rare while the sources stay the same.
constexpr Duration kMinCheckInterval = 500ms;
constexpr Duration kMaxCheckInterval = 30s;
// Limits the repairs to 4 MiB/s under any re-copy budget.
constexpr Duration kDelayPerDamagedBlock = 1ms;
constexpr uint64_t kChunkBytes = 128 * kKiB;
constexpr Duration kDurabilityPollInterval = 10ms;

// Returns a superset of `blocks` with at most `max_count` ranges.
SequenceRanges merge_closest_ranges(SequenceRanges blocks, size_t max_count) {
  const auto ranges = blocks.get_ranges();
  if (ranges.size() <= max_count) return blocks;
  std::vector<SequenceRange> gaps;
  for (size_t index = 1; index < ranges.size(); ++index) {
    gaps.push_back({ranges[index - 1].through, ranges[index].after});
  }
  std::ranges::stable_sort(gaps, {}, [](SequenceRange gap) { return gap.through - gap.after; });
  gaps.resize(ranges.size() - max_count);
  for (const SequenceRange gap : gaps) blocks.add(gap);
  return blocks;
}

std::vector<DamagedBlock> list_damaged_tail_blocks(const CopyState& copy) {
  std::vector<DamagedBlock> blocks;
  for (const LogEntry& entry : copy.tail) {
    std::ranges::copy(list_damaged_blocks(entry), std::back_inserter(blocks));
  }
  return blocks;
}

}  // namespace

std::vector<DamagedBlock> list_damaged_blocks(const LogEntry& entry) {
  std::vector<DamagedBlock> blocks;
  for (uint64_t index = 0; entry.kind == EntryKind::kDamaged && index < entry.block_count; ++index)
    blocks.push_back({entry.first_block + index, entry.sequence});
  for (const uint64_t block : entry.damaged_blocks) blocks.push_back({block, entry.sequence});
  return blocks;
}

bool DamageTracker::Damage::add_blocks(const std::vector<DamagedBlock>& damaged) {
  const std::pair previous(block_count, highest_version);
  for (const DamagedBlock& block : damaged) {
    highest_version = std::max(highest_version, block.version);
    if (blocks.contains(block.block + 1)) continue;
    blocks.add(SequenceRange{block.block, block.block + 1});
    ++block_count;
  }
  blocks = merge_closest_ranges(std::move(blocks), kMaxRangeCount);
  return previous != std::pair(block_count, highest_version);
}

void DamageTracker::Damage::add_visible_block(const DamagedBlock& damaged,
                                              const std::vector<Extent>& extents,
                                              std::vector<Sequence> snapshots) {
  snapshots.push_back(kMaxSequence);
  for (const Sequence snapshot : snapshots) {
    const auto is_overwrite = [&](const Extent& extent) {
      return extent.version > damaged.version && extent.version <= snapshot &&
             damaged.block >= extent.first_block &&
             damaged.block < extent.first_block + extent.block_count;
    };
    if (snapshot < damaged.version || std::ranges::any_of(extents, is_overwrite)) continue;
    proto::VisibleDamage& visible = visible_damage[snapshot];
    visible.set_snapshot_sequence(snapshot);
    if (visible.block_count() == 0 || damaged.block < visible.first_block()) {
      visible.set_first_block(damaged.block);
    }
    visible.set_block_count(visible.block_count() + 1);
  }
}

DamageTracker::DamageTracker(ReplicaHost& host)
    : host_(host), check_timer_(host.get_runtime().create_timer([this] { advance_check(); })) {
  for (const VolumeId volume : host.get_store().list_copies()) {
    const CopyState& copy = *host.get_store().find_copy(volume);
    Damage damage{.blocks = load_damaged_blocks(copy)};
    // A lower bound until the first check.
    damage.block_count = damage.blocks.get_ranges().size();
    damage.add_blocks(list_damaged_tail_blocks(copy));
    if (damage.block_count > 0) copies_[volume].damage = std::move(damage);
  }
}

void DamageTracker::record_damage(VolumeId volume, const std::vector<DamagedBlock>& blocks) {
  Store& store = host_.get_store();
  if (blocks.empty() || !store.find_copy(volume)->exists) return;
  // Starts a batch, which takes the report along.
  if (add_damage(volume, blocks)) host_.get_control_batch();
  store_damage(volume, copies_.at(volume).damage);
}

bool DamageTracker::add_damage(VolumeId volume, const std::vector<DamagedBlock>& blocks) {
  if (check_ && check_->volume == volume) {
    for (const DamagedBlock& block : blocks)
      check_->reported_blocks.emplace(block.block, block.version);
  }
  DamagedCopy& copy = copies_[volume];
  if (!copy.damage.add_blocks(blocks)) return false;
  log_event(LogLevel::kWarning, "block_damaged", "volume={} block={} version={} block_count={}",
            volume, blocks.front().block, blocks.front().version, blocks.size());
  copy.damage.exhausted_sources.clear();
  copy.check_interval = {};
  copy.check_time = {};
  return true;
}

void DamageTracker::store_damage(VolumeId volume, const Damage& damage) {
  Store& store = host_.get_store();
  if (load_damaged_blocks(*store.find_copy(volume)).contains(damage.blocks)) return;
  store_damaged_blocks(store, volume, merge_closest_ranges(damage.blocks, kMaxStoredRangeCount));
}

void DamageTracker::forget_copy(VolumeId volume) {
  copies_.erase(volume);
  if (check_ && check_->volume == volume) check_.reset();
}

void DamageTracker::check_damage_if_due() {
  const bool is_first_call = !std::exchange(has_stored_early_damage_, true);
  for (auto& [volume, copy] : copies_) {
    if (is_first_call) store_damage(volume, copy.damage);
    update_sources(volume, copy);
  }
  if (!check_) start_due_check();
}

void DamageTracker::add_report(proto::ServerMessage& batch) {
  proto::DamageReport report;
  for (const auto& [volume, copy] : copies_) {
    proto::CopyDamage& message = *report.add_copies();
    message.set_volume(to_integer(volume));
    message.set_block_count(copy.damage.block_count);
    message.set_first_block(copy.damage.blocks.get_ranges().front().after);
    for (const DiskId source : copy.damage.exhausted_sources) {
      message.add_exhausted_sources(to_integer(source));
    }
    for (const auto& [snapshot, visible] : copy.damage.visible_damage) {
      *message.add_visible_damage() = visible;
    }
  }
  std::string bytes = report.SerializeAsString();
  if (reported_session_ == host_.get_control_session() && reported_bytes_ == bytes) return;
  reported_session_ = host_.get_control_session();
  reported_bytes_ = std::move(bytes);
  *batch.mutable_damage_report() = std::move(report);
}

uint64_t DamageTracker::count_damaged_blocks() const {
  uint64_t block_count = 0;
  for (const auto& [volume, copy] : copies_) block_count += copy.damage.block_count;
  return block_count;
}

bool DamageTracker::is_source_awaited(VolumeId volume, DiskId source) const {
  const auto copy = copies_.find(volume);
  if (copy == copies_.end()) return true;
  const auto absence = copy->second.absence_times.find(source);
  return absence == copy->second.absence_times.end() ||
         host_.get_runtime().get_time() - absence->second < source_wait_;
}

void DamageTracker::update_sources(VolumeId volume, DamagedCopy& copy) {
  std::vector<std::shared_ptr<PeerLink>> links;
  std::vector<DiskId> reachable_sources;
  for (const DiskId source :
       host_.get_view(volume).list_other_copies(host_.get_store().get_disk_id())) {
    const PeerLink& link = *links.emplace_back(host_.get_link(source));
    if (link.is_reachable() && !link.is_connecting()) {
      reachable_sources.push_back(source);
      copy.absence_times.erase(source);
    } else {
      copy.absence_times.try_emplace(source, host_.get_runtime().get_time());
    }
  }
  copy.source_links = std::move(links);
  if (std::exchange(copy.reachable_sources, reachable_sources) == reachable_sources) return;
  copy.check_interval = {};
  copy.check_time = {};
}

void DamageTracker::start_due_check() {
  const auto next = std::ranges::min_element(
      copies_, {}, [](const auto& entry) { return entry.second.check_time; });
  if (next == copies_.end() || host_.get_runtime().get_time() < next->second.check_time) return;
  auto& [volume, copy] = *next;
  check_ = std::make_unique<Check>(host_.get_disk_scheduler(), volume);
  check_->sources = copy.reachable_sources;
  check_->unchecked_blocks = copy.damage.blocks;
  check_->remaining.exhausted_sources = {check_->sources.begin(), check_->sources.end()};
  // Scans do not see these until they are applied.
  const auto tail_blocks = list_damaged_tail_blocks(*host_.get_store().find_copy(volume));
  check_->remaining.add_blocks(tail_blocks);
  if (!tail_blocks.empty()) check_->remaining.exhausted_sources.clear();
  copy.check_time = MonotonicTime::max();
  check_timer_->start(Duration::zero());
}

void DamageTracker::advance_check() {
  Store& store = host_.get_store();
  if (!check_) return;
  if (check_->unchecked_blocks.empty()) {
    if (!check_->end_position) check_->end_position = store.get_position();
    if (store.get_durable_position() >= *check_->end_position) return finish_check();
    return check_timer_->start(kDurabilityPollInterval);
  }
  const SequenceRange range = check_->unchecked_blocks.get_ranges().front();
  const ScanRequest request{.versions = SequenceRanges::make_complete(),
                            .first_block = range.after,
                            .end_block = range.through,
                            .max_data_bytes = kChunkBytes};
  check_->reads.submit(
      std::min(range.through - range.after, kChunkBytes / kBlockBytes) * kBlockBytes,
      [this, request](auto on_finished) {
        host_.get_store().scan_blocks(check_->volume, request, std::move(on_finished));
      },
      [this](const ScanResult& result) { handle_scan(result); });
}

void DamageTracker::handle_scan(const ScanResult& result) {
  check_->unchecked_blocks = check_->unchecked_blocks.subtract({{0, result.next_block}});
  const std::vector<DamagedBlock> damaged = list_damaged_blocks(result.extents);
  if (damaged.empty()) return check_timer_->start(Duration::zero());
  host_.get_repairer().repair_blocks_in_background(
      check_->volume, damaged, check_->sources,
      check_->lifetime.guard([this, damaged, extents = result.extents](const RepairResult& repair) {
        for (const DamagedBlock& block : damaged)
          check_->reported_blocks.erase({block.block, block.version});
        check_->remaining.add_blocks(repair.unrepaired_blocks);
        for (const DamagedBlock& block : repair.unrepaired_blocks) {
          check_->remaining.add_visible_block(
              block, extents, host_.get_store().find_copy(check_->volume)->snapshots);
        }
        for (const DiskId source : repair.unanswered_sources) {
          check_->remaining.exhausted_sources.erase(source);
          std::erase(check_->sources, source);
        }
        // Their read errors may end, so the controller must keep them.
        for (const DiskId source : repair.unreadable_sources) {
          check_->remaining.exhausted_sources.erase(source);
        }
        check_timer_->start(kDelayPerDamagedBlock * damaged.size());
      }));
}

void DamageTracker::finish_check() {
  const std::unique_ptr<Check> check = std::move(check_);
  std::vector<DamagedBlock> reported_blocks;
  for (const auto& [block, version] : check->reported_blocks)
    reported_blocks.push_back({block, version});
  if (check->remaining.add_blocks(reported_blocks)) check->remaining.exhausted_sources.clear();
  store_damaged_blocks(host_.get_store(), check->volume,
                       merge_closest_ranges(check->remaining.blocks, kMaxStoredRangeCount));
  if (check->remaining.block_count == 0) {
    log_event(LogLevel::kInfo, "damage_cleared", "volume={}", check->volume);
    copies_.erase(check->volume);
  } else {
    DamagedCopy& copy = copies_.at(check->volume);
    copy.damage = std::move(check->remaining);
    copy.check_interval = std::clamp(2 * copy.check_interval, kMinCheckInterval, kMaxCheckInterval);
    // New damage or a new source during the check has already made the next one due.
    copy.check_time =
        std::min(copy.check_time, host_.get_runtime().get_time() + copy.check_interval);
  }
  start_due_check();
}

}  // namespace buddy
