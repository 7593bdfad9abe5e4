#include "storage/copy_table.h"

#include "attachment/write_history.h"

namespace buddy::storage {
namespace {

using enum OperationCode;

// The release floor also refuses the prepares and fills of other volumes that are numbered below
// it. Keeping this many releases apart makes it older than any that are still in flight.
constexpr size_t kKeptReleaseCount = 256;

void clear_tail(Copy& copy) {
  copy.state.tail.clear();
  copy.state.tail_bytes = 0;
  copy.tail_blocks.clear();
}

void add_snapshot(CopyState& state, Sequence sequence) {
  const auto next = std::ranges::lower_bound(state.snapshots, sequence);
  if (next == state.snapshots.end() || *next != sequence) state.snapshots.insert(next, sequence);
}

void describe_text(OperationCode code, VolumeId volume, std::string_view text, Changes& changes) {
  while (!text.empty()) {
    Operation operation{.code = code, .volume = volume};
    operation.text_bytes = std::min(text.size(), sizeof(operation.arguments));
    std::memcpy(operation.arguments.data(), text.data(), operation.text_bytes);
    text.remove_prefix(operation.text_bytes);
    changes.push_back({operation});
  }
}

constexpr std::array kWriteRecordCodes = {kAddWriteRecord, kContinueWriteRecord, kExtendWriteRecord,
                                          kFinishWriteRecord};
using WriteRecordArguments = std::array<decltype(Operation::arguments), kWriteRecordCodes.size()>;

void describe_write_records(VolumeId volume, const AttachmentState& attachment, Changes& changes) {
  for (const WriteRecord& record : attachment.write_records) {
    const auto arguments = std::bit_cast<WriteRecordArguments>(record);
    for (size_t index = 0; index < arguments.size(); ++index) {
      changes.push_back(
          {{.code = kWriteRecordCodes[index], .volume = volume, .arguments = arguments[index]}});
    }
  }
}

bool apply_write_record(const Operation& operation, std::vector<WriteRecord>& records) {
  if (operation.code == kAddWriteRecord) records.emplace_back();
  if (records.empty()) return false;
  auto arguments = std::bit_cast<WriteRecordArguments>(records.back());
  arguments[to_integer(operation.code) - to_integer(kAddWriteRecord)] = operation.arguments;
  records.back() = std::bit_cast<WriteRecord>(arguments);
  return true;
}

void describe_attachment(OperationCode code, VolumeId volume, Sequence sequence,
                         const AttachmentState& attachment, Changes& changes) {
  changes.push_back(make_change(code, volume, sequence));
  describe_text(kAppendAttachmentTable, volume, attachment.table, changes);
  describe_write_records(volume, attachment, changes);
  if (attachment.rollback_snapshot != 0)
    changes.push_back(make_change(kSetRollbackSnapshot, volume, attachment.rollback_snapshot));
  if (attachment.reservation == 0 && attachment.rollback_outcome == RollbackOutcome::kNone) return;
  changes.push_back(make_change(kSetAttachReservation, volume, attachment.reservation,
                                to_integer(attachment.rollback_outcome)));
}

// The target of the operations that follow an entry or kResetTail.
AttachmentState& get_last_attachment(CopyState& state) {
  return state.tail.empty() ? state.attachment : state.tail.back().attachment;
}

std::string_view get_text(const Operation& operation) {
  return {reinterpret_cast<const char*>(operation.arguments.data()), operation.text_bytes};
}

// The store's overhead covers the records of data blocks, and one page for each of Shard::runs.
uint64_t count_tombstone_pages(const Shard& shard) {
  uint64_t page_count = count_stored_pages(shard.tombstone_runs);
  for (const auto& run : shard.runs) {
    const RunSummary& summary = run->get_summary();
    page_count += (summary.page_count - 1) * (summary.record_count - summary.data_block_count) /
                  std::max<uint64_t>(summary.record_count, 1);
  }
  return page_count;
}

}  // namespace

Change make_change(OperationCode code, VolumeId volume, uint64_t first, uint64_t second,
                   uint64_t third) {
  return {{.code = code, .volume = volume, .arguments = {first, second, third}}};
}

Change describe_truncation(VolumeId volume, Truncation truncation) {
  return make_change(OperationCode::kSetTruncated, volume, static_cast<uint64_t>(truncation));
}

void describe_entry(VolumeId volume, LogEntry entry, Changes& changes) {
  switch (entry.kind) {
    case EntryKind::kAttach:
      return describe_attachment(kAppendAttach, volume, entry.sequence, entry.attachment, changes);
    case EntryKind::kSnapshot:
      return changes.push_back(make_change(kAppendSnapshot, volume, entry.sequence));
    case EntryKind::kZero:
    case EntryKind::kDamaged:
      changes.push_back(make_change(entry.kind == EntryKind::kZero ? kAppendZero : kAppendDamaged,
                                    volume, entry.sequence, entry.first_block, entry.block_count));
      break;
    case EntryKind::kWrite:
      changes.push_back(
          make_change(kAppendWrite, volume, entry.sequence, entry.first_block, entry.block_count));
      changes.back().data = std::move(entry.data);
      for (const uint64_t block : entry.damaged_blocks) {
        changes.push_back(make_change(kDamageTailBlock, volume, block));
      }
  }
  describe_write_records(volume, entry.attachment, changes);
}

Change describe_extent(VolumeId volume, Extent extent) {
  const OperationCode code = extent.kind == ExtentKind::kData   ? kPutData
                             : extent.kind == ExtentKind::kZero ? kPutZero
                                                                : kPutDamaged;
  Change change = make_change(code, volume, extent.version, extent.first_block, extent.block_count);
  if (code == kPutData) change.data = std::move(extent.data);
  return change;
}

void describe_tail(VolumeId volume, Sequence watermark, const AttachmentState& attachment,
                   const std::deque<LogEntry>& tail, Changes& changes) {
  describe_attachment(kResetTail, volume, watermark, attachment, changes);
  for (const LogEntry& entry : tail) describe_entry(volume, entry, changes);
}

void describe_snapshots(VolumeId volume, const std::vector<Sequence>& snapshots, Changes& changes) {
  changes.push_back(make_change(kClearSnapshots, volume));
  for (const Sequence sequence : snapshots)
    changes.push_back(make_change(kAddSnapshot, volume, sequence));
}

void describe_fill(VolumeId volume, Epoch fill_number, const FillProgress& progress,
                   Changes& changes) {
  changes.push_back(make_change(kResetFill, volume, to_integer(fill_number), progress.next_block));
  for (const SequenceRange& range : progress.ranges.get_ranges()) {
    changes.push_back(make_change(kAddFillRange, volume, range.after, range.through));
  }
}

void describe_copy_record(VolumeId volume, std::string_view record, Changes& changes) {
  const size_t first_index = changes.size();
  describe_text(kAppendCopyRecord, volume, record, changes);
  if (!record.empty()) changes[first_index].operation.code = kSetCopyRecord;
}

void describe_owner_record(std::string_view record, Changes& changes) {
  changes.push_back(make_change(kClearOwnerRecord, {}));
  describe_text(kAppendOwnerRecord, {}, record, changes);
}

std::vector<VolumeId> CopyTable::list_volumes() const {
  std::vector<VolumeId> volumes;
  for (const auto& [volume, copy] : copies_) {
    if (copy.state.exists) volumes.push_back(volume);
  }
  return volumes;
}

std::optional<VolumeId> CopyTable::find_next_volume(VolumeId first) const {
  const auto found = std::find_if(copies_.get_entries().lower_bound(first), copies_.end(),
                                  [](const auto& entry) { return entry.second.state.exists; });
  return found == copies_.end() ? std::nullopt : std::optional(found->first);
}

const CopyState* CopyTable::find_state(VolumeId volume) const {
  if (const Copy* copy = find_copy(volume)) return &copy->state;
  return release_floor_.promise == Epoch{} ? nullptr : &release_floor_;
}

void CopyTable::erase_old_releases() {
  std::vector<std::pair<Epoch, VolumeId>> releases;
  for (const auto& [volume, copy] : copies_) {
    if (!copy.state.exists && copy.active.empty())
      releases.emplace_back(copy.state.promise, volume);
  }
  std::ranges::sort(releases);
  releases.resize(subtract_saturating(releases.size(), kKeptReleaseCount));
  for (const auto& [number, volume] : releases) {
    release_floor_.promise = std::max(release_floor_.promise, number);
    used_bytes_ -= copies_.find(volume)->used_bytes;
    copies_.erase(volume);
  }
}

bool CopyTable::apply_operation(const Operation& operation, std::span<const BlockPointer> blocks,
                                Buffer data) {
  if (operation.code != kSetFormerOwners && operation.code != kAppendFormerClientRecords)
    finish_conversion();
  switch (operation.code) {
    case kNone:
      return true;
    case kClearOwnerRecord:
      owner_record_.clear();
      return true;
    case kAppendOwnerRecord:
      owner_record_ += get_text(operation);
      return true;
    case kRaiseReleaseFloor:
      release_floor_.promise = std::max(release_floor_.promise, Epoch{operation.arguments[0]});
      return true;
    default:
      const auto [copy, is_new] = copies_.try_emplace(operation.volume);
      if (is_new) copy.state.promise = release_floor_.promise;
      if (!std::exchange(copy.state.exists, true)) ++copy_count_;
      const bool is_applied = apply_to_copy(copy, operation, blocks, std::move(data));
      update_stored_bytes(copy);
      if (operation.commit != Commit::kNone) finish_conversion();
      return is_applied;
  }
}

FormerAttachment& CopyTable::get_former_attachment(CopyState& state) {
  if (!conversion_) conversion_ = {&get_last_attachment(state), {}};
  return conversion_->former;
}

void CopyTable::finish_conversion() {
  if (!conversion_) return;
  const FormerAttachment& former = conversion_->former;
  conversion_->target->table = encode_table(convert_former_attachment(former));
  // Clients have odd identifiers, and an even one named the snapshot of a rollback.
  if (to_integer(former.client) % 2 == 0)
    conversion_->target->rollback_snapshot = to_integer(former.client) / 2;
  conversion_.reset();
}

bool CopyTable::apply_to_copy(Copy& copy, const Operation& operation,
                              std::span<const BlockPointer> blocks, Buffer data) {
  const auto [first, second, third] = operation.arguments;
  CopyState& state = copy.state;
  switch (operation.code) {
    case kAdvanceWatermark:
      advance_watermark(copy, first);
      return true;
    case kResetTail:
      clear_tail(copy);
      state.watermark = first;
      state.attachment = {};
      if (second != 0) get_former_attachment(state) = {second, ClientId{third}};
      return true;
    case kPromise:
      state.promise = Epoch{first};
      if (second == 0) return true;
      state.proposed_epoch = Epoch{second};
      state.proposed_candidate = DiskId{third};
      return true;
    case kPutData:
    case kPutDamaged:
      for (uint64_t index = 0; index < third; ++index) {
        put_block(
            copy, second + index,
            blocks.empty() ? BlockEntry::make_damaged(first) : BlockEntry(first, blocks[index]));
      }
      return true;
    case kPutZero:
      put_zeros(copy, second, third, first);
      return true;
    case kResetFill:
      state.fill_fence = std::max(state.fill_fence, Epoch{first});
      state.fill_progress = {.next_block = second};
      return true;
    case kAddFillRange:
      state.fill_progress.ranges.add(SequenceRange{first, second});
      return true;
    case kSetCopyRecord:
      state.record = get_text(operation);
      return true;
    case kAppendCopyRecord:
      state.record += get_text(operation);
      return true;
    case kSetTruncated:
      state.lacks_only_writes = Truncation{first} == Truncation::kOnlyWrites &&
                                (state.lacks_only_writes || !state.is_truncated);
      state.is_truncated = Truncation{first} != Truncation::kNone;
      return true;
    case kRelease:
      release_copy(copy, Epoch{first});
      return true;
    case kDamageTailBlock:
      return damage_tail_block(copy, first);
    case kSetFormerOwners:
      if (first != 0) {
        FormerAttachment& former = get_former_attachment(state);
        former.owner = first;
        former.last_owner = second;
        former.permit_count = third >> 32;
      }
      return true;
    case kAppendFormerClientRecords:
      get_former_attachment(state).client_records += get_text(operation);
      return true;
    case kSetAttachReservation:
      get_last_attachment(state).reservation = first;
      get_last_attachment(state).rollback_outcome = RollbackOutcome{second};
      return true;
    case kAppendAttachmentTable:
      get_last_attachment(state).table += get_text(operation);
      return true;
    case kSetRollbackSnapshot:
      get_last_attachment(state).rollback_snapshot = first;
      return true;
    case kAddWriteRecord:
    case kContinueWriteRecord:
    case kExtendWriteRecord:
    case kFinishWriteRecord:
      return apply_write_record(operation, get_last_attachment(state).write_records);
    case kClearSnapshots:
      if (!state.snapshots.empty()) ++deleted_blocks_;
      state.snapshots.clear();
      return true;
    case kAddSnapshot:
      add_snapshot(state, first);
      return true;
    default:
      return append_entry(copy, operation, blocks, std::move(data));
  }
}

bool CopyTable::append_entry(Copy& copy, const Operation& operation,
                             std::span<const BlockPointer> blocks, Buffer data) {
  const auto [sequence, second, third] = operation.arguments;
  if (sequence != copy.state.get_last_sequence() + 1) return false;
  LogEntry& entry = copy.state.tail.emplace_back();
  entry.sequence = sequence;
  if (operation.code == kAppendAttach) {
    entry.kind = EntryKind::kAttach;
    if (second != 0) get_former_attachment(copy.state) = {second, ClientId{third}};
    return true;
  }
  if (operation.code == kAppendSnapshot) {
    entry.kind = EntryKind::kSnapshot;
    return true;
  }
  entry.kind = operation.code == kAppendWrite  ? EntryKind::kWrite
               : operation.code == kAppendZero ? EntryKind::kZero
                                               : EntryKind::kDamaged;
  entry.first_block = second;
  entry.block_count = third;
  entry.data = std::move(data);
  copy.state.tail_bytes += blocks.size() * kBlockBytes;
  for (const BlockPointer& block : blocks) copy.tail_blocks.push_back(block);
  return true;
}

bool CopyTable::damage_tail_block(Copy& copy, uint64_t block) {
  if (copy.state.tail.empty()) return false;
  LogEntry& entry = copy.state.tail.back();
  if (entry.kind != EntryKind::kWrite || block - entry.first_block >= entry.block_count)
    return false;
  entry.damaged_blocks.push_back(block);
  *(copy.tail_blocks.end() - (entry.first_block + entry.block_count - block)) = {kDamagedLocation};
  return true;
}

void CopyTable::advance_watermark(Copy& copy, Sequence watermark) {
  CopyState& state = copy.state;
  for (; state.watermark < watermark && !state.tail.empty(); ++state.watermark) {
    const LogEntry& entry = state.tail.front();
    if (changes_blocks(entry.kind)) apply_write_entry(state.attachment, entry.attachment);
    if (entry.kind == EntryKind::kAttach) {
      apply_attach_entry(state.attachment, entry.attachment);
    } else if (entry.kind == EntryKind::kSnapshot) {
      add_snapshot(state, entry.sequence);
    } else if (entry.kind == EntryKind::kZero) {
      put_zeros(copy, entry.first_block, entry.block_count, entry.sequence);
    } else if (entry.kind == EntryKind::kDamaged) {
      for (uint64_t index = 0; index < entry.block_count; ++index)
        put_block(copy, entry.first_block + index, BlockEntry::make_damaged(entry.sequence));
    } else {
      for (uint64_t index = 0; index < entry.block_count; ++index) {
        put_block(copy, entry.first_block + index, {entry.sequence, copy.tail_blocks.front()});
        copy.tail_blocks.pop_front();
      }
      state.tail_bytes -= entry.block_count * kBlockBytes;
    }
    state.tail.pop_front();
  }
  update_stored_bytes(copy);
}

void CopyTable::put_block(Copy& copy, uint64_t block, BlockEntry entry) {
  copy.active.put_block(block, entry, copy.state.snapshots);
  // Lets an idle store find the blocks that now belong to snapshots.
  if (!copy.state.snapshots.empty()) deleted_blocks_ = std::max<uint64_t>(deleted_blocks_, 1);
  ++change_count_;
}

void CopyTable::put_zeros(Copy& copy, uint64_t first_block, uint64_t block_count,
                          Sequence version) {
  copy.active.put_zeros(first_block, block_count, version, copy.state.snapshots);
  ++change_count_;
  deleted_blocks_ += std::min(block_count, copy.state.stored_bytes / kBlockBytes);
}

void CopyTable::release_copy(Copy& copy, Epoch number) {
  // A copy without data may still have index pages.
  deleted_blocks_ += 1 + (copy.state.stored_bytes + copy.state.tail_bytes) / kBlockBytes;
  copy.state = {.promise = number};
  --copy_count_;
  copy.tail_blocks.clear();
  copy.active.reset_copy();
}

void CopyTable::update_stored_bytes(Copy& copy) {
  CopyState& state = copy.state;
  const bool has_runs = !copy.frozen.is_reset() && !copy.active.is_reset();
  const uint64_t snapshot_blocks =
      copy.snapshot_block_count + (state.snapshots.empty() ? 0 : copy.tombstone_block_count);
  state.snapshot_bytes = has_runs ? snapshot_blocks * kBlockBytes : 0;
  uint64_t block_count = has_runs ? copy.data_block_count + copy.tombstone_block_count : 0;
  block_count = copy.active.is_reset() ? 0 : block_count + copy.frozen.get_block_count();
  state.stored_bytes = (block_count + copy.active.get_block_count()) * kBlockBytes;
  used_bytes_ -= std::exchange(copy.used_bytes, state.stored_bytes + state.tail_bytes);
  used_bytes_ += copy.used_bytes;
}

void CopyTable::freeze_state(Manifest& manifest) {
  Changes changes;
  describe_owner_record(owner_record_, changes);
  changes.push_back(make_change(kRaiseReleaseFloor, {}, to_integer(release_floor_.promise)));
  for (auto& [volume, copy] : copies_) {
    copy.frozen = std::exchange(copy.active, {});
    const CopyState& state = copy.state;
    copy.removed_snapshots.clear();
    std::ranges::set_difference(copy.frozen_snapshots, state.snapshots,
                                std::back_inserter(copy.removed_snapshots));
    copy.frozen_snapshots = state.snapshots;
    changes.push_back(make_change(state.exists ? kPromise : kRelease, volume,
                                  to_integer(state.promise), to_integer(state.proposed_epoch),
                                  to_integer(state.proposed_candidate)));
    if (!state.exists) continue;
    describe_copy_record(volume, state.record, changes);
    if (state.is_truncated) {
      changes.push_back(describe_truncation(
          volume, state.lacks_only_writes ? Truncation::kOnlyWrites : Truncation::kAnyChange));
    }
    if (!state.snapshots.empty()) describe_snapshots(volume, state.snapshots, changes);
    describe_fill(volume, state.fill_fence, state.fill_progress, changes);
    describe_tail(volume, state.watermark, state.attachment, state.tail, changes);
    manifest.tail_blocks.insert(manifest.tail_blocks.end(), copy.tail_blocks.begin(),
                                copy.tail_blocks.end());
  }
  for (const Change& change : changes) manifest.operations.push_back(change.operation);
  change_count_ = deleted_blocks_ = 0;
}

void CopyTable::finish_restoring() {
  finish_conversion();
  for (auto& [volume, copy] : copies_) {
    copy.active = {};
    copy.frozen_snapshots = copy.state.snapshots;
  }
  change_count_ = deleted_blocks_ = 0;
}

void CopyTable::install_indexes(std::map<VolumeId, Shards> indexes) {
  for (auto& [volume, shards] : indexes) {
    Copy& copy = copies_.try_emplace(volume).first;
    copy.data_block_count = copy.snapshot_block_count = copy.tombstone_block_count = 0;
    for (const Shard& shard : shards) {
      copy.data_block_count += sum_runs(shard.runs, &RunSummary::data_block_count);
      copy.snapshot_block_count += sum_runs(shard.runs, &RunSummary::snapshot_block_count);
      copy.tombstone_block_count += count_tombstone_pages(shard) * kMetadataCopies;
    }
    copy.shards = std::make_shared<const Shards>(std::move(shards));
    copy.frozen = {};
    update_stored_bytes(copy);
  }
}

uint64_t CopyTable::count_index_pages() const {
  uint64_t count = 0;
  for (const auto& [volume, copy] : copies_) {
    for (const Shard& shard : *copy.shards) count += count_stored_pages(shard.list_all_runs());
  }
  return count;
}

uint64_t CopyTable::count_shards() const {
  uint64_t count = 0;
  for (const auto& [volume, copy] : copies_) count += copy.state.exists ? copy.shards->size() : 0;
  return count;
}

uint64_t CopyTable::count_unmerged_blocks() const {
  uint64_t count = 0;
  for (const auto& [volume, copy] : copies_) {
    for (const Shard& shard : *copy.shards) {
      count += sum_runs(shard.get_upper_runs(), &RunSummary::data_block_count);
    }
  }
  return count;
}

}  // namespace buddy::storage
