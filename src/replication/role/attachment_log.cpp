#include "replication/role/attachment_log.h"

#include <algorithm>

#include "attachment/attachment_rules.h"
#include "common/check.h"

namespace buddy {
namespace {

// Tables do not count towards kMaxTailBytes, so this bounds the size of a prepare.
constexpr ptrdiff_t kMaxUncommittedEntries = 16;
constexpr int kMaxEpochStartCount = 64;

const LogEntry* find_last_attach_entry(const CopyState& copy) {
  const auto entry =
      std::ranges::find(copy.tail.rbegin(), copy.tail.rend(), EntryKind::kAttach, &LogEntry::kind);
  return entry == copy.tail.rend() ? nullptr : &*entry;
}

}  // namespace

const AttachmentState& get_newest_attachment_state(const CopyState& copy) {
  const LogEntry* entry = find_last_attach_entry(copy);
  return entry == nullptr ? copy.attachment : entry->attachment;
}

void report_gateways(ReplicaHost& host, VolumeId volume, const proto::AttachmentTable& table) {
  proto::GatewayReport& report = *host.get_control_batch().add_gateway_reports();
  report.set_volume(to_integer(volume));
  for (const proto::Attachment& attachment : table.attachments()) {
    if (attachment.role() != proto::Attachment::FENCED && !attachment.gateway().empty())
      report.add_gateways(attachment.gateway());
  }
}

AttachmentLog::AttachmentLog(PrimaryLog& log, const std::string& inherited_table) : log_(log) {
  if (const LogEntry* entry = find_last_attach_entry(log.get_copy())) sequence_ = entry->sequence;
  AttachmentState state = get_newest_attachment_state(log.get_copy());
  state.write_records = {};
  if (state.table.empty()) state.table = inherited_table;
  load_state(std::move(state));
}

bool AttachmentLog::lacks_entry(Epoch epoch, Sequence sequence) const {
  return epoch < log_.get_epoch() &&
         (sequence > inherited_sequence_ ||
          std::ranges::any_of(table_.epoch_starts(), [&](const auto& start) {
            return epoch < Epoch{start.epoch()} && sequence > start.sequence();
          }));
}

bool AttachmentLog::try_log_epoch_start(uint64_t generation) {
  const auto is_other_owner = [generation](const proto::Attachment& attachment) {
    return is_owner(attachment) && (generation == 0 || attachment.generation() != generation);
  };
  if (!is_epoch_start_due() || std::ranges::none_of(table_.attachments(), is_other_owner))
    return true;
  if (!can_append()) return false;
  append_records({});
  return true;
}

bool AttachmentLog::can_append() const {
  return std::ranges::count(log_.get_copy().tail, EntryKind::kAttach, &LogEntry::kind) <
             kMaxUncommittedEntries &&
         log_.can_append(EntryKind::kAttach, 0);
}

void AttachmentLog::append_table(const proto::AttachmentTable& table) {
  AttachmentState state = state_;
  state.table = encode_table(table);
  append_state(std::move(state));
}

void AttachmentLog::append_records(std::vector<WriteRecord> records) {
  add_epoch_start();
  LogEntry entry{.kind = EntryKind::kAttach, .attachment = state_};
  entry.attachment.write_records = std::move(records);
  sequence_ = log_.append(std::move(entry));
}

void AttachmentLog::append_state(AttachmentState state) {
  load_state(std::move(state));
  append_records({});
}

bool AttachmentLog::is_epoch_start_due() const {
  return !is_epoch_start_logged_ && get_cluster_version() >= kVersion8;
}

// Only an owner from before this epoch can know of a loss.
void AttachmentLog::add_epoch_start() {
  if (!is_epoch_start_due()) return;
  is_epoch_start_logged_ = true;
  auto& starts = *table_.mutable_epoch_starts();
  if (inherited_sequence_ != 0 && std::ranges::any_of(table_.attachments(), is_owner)) {
    proto::AttachmentTable::EpochStart& start = *starts.Add();
    start.set_epoch(to_integer(log_.get_epoch()));
    start.set_sequence(inherited_sequence_);
  } else {
    starts.Clear();
  }
  while (starts.size() > kMaxEpochStartCount ||
         (!starts.empty() && table_.ByteSizeLong() > kMaxAdmittedTableBytes)) {
    starts.erase(starts.begin());
  }
  state_.table = encode_table(table_);
}

void AttachmentLog::load_state(AttachmentState state) {
  state_ = std::move(state);
  std::optional<proto::AttachmentTable> table = decode_table(state_.table);
  CHECK(table.has_value());
  table_ = std::move(*table);
  writable_generations_.clear();
  for (const proto::Attachment& attachment : table_.attachments()) {
    if (may_ever_write(attachment)) writable_generations_.push_back(attachment.generation());
  }
}

}  // namespace buddy
