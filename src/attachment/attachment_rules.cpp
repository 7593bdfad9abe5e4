#include "attachment/attachment_rules.h"

#include <algorithm>
#include <charconv>

#include "attachment/change_rules.h"
#include "attachment/role_transitions.h"
#include "common/check.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

using Action = ChangeDecision::Action;
using Change = proto::AttachmentChange;
using Entry = proto::Attachment;
using Table = proto::AttachmentTable;

// A change that is repeated after this many others is decided again, which is safe.
constexpr int kRecentChangeCount = 8;
// It leaves room for every later change.
constexpr uint64_t kMaxInheritedVersion = UINT64_MAX / 2;
// The three texts at their limits, and the numbers.
constexpr size_t kMaxFencedEntryBytes =
    kMaxAttachmentNameBytes + kMaxGatewayNameBytes + kMaxAttachmentDescriptionBytes + 160;
constexpr size_t kMaxReaderRecordBytes = 32;
static_assert(kMaxAttachmentCount * kMaxFencedEntryBytes +
                  kMaxReaderRecordCount * kMaxReaderRecordBytes + kExportFilterBytes + 4 <
              kMaxAdmittedTableBytes);

// Every table that enters the log passes through this.
Table finish_table(Table table) {
  replace_missing_writer(table);
  if (const Result<> result = validate_table(table); !result) {
    fail_check(__FILE__, __LINE__, result.error().message);
  }
  return table;
}

Table raise_version(Table table) {
  table.set_version(table.version() + 1);
  return table;
}

proto::AttachmentResult make_result(const Table& table, const Result<const Entry*>& outcome) {
  proto::AttachmentResult result;
  Table& visible = *result.mutable_table() = table;
  visible.clear_recent_changes();
  visible.clear_ended_names();
  visible.clear_ended_successors();
  visible.clear_epoch_starts();
  for (Entry& entry : *visible.mutable_attachments()) entry.clear_token();
  if (!outcome) {
    result.set_error_code(to_integer(outcome.error().code));
    result.set_error_message(outcome.error().message);
  } else if (*outcome != nullptr) {
    *result.mutable_attachment() = **outcome;
  }
  return result;
}

// The outcome of a change that has produced `version`.
Result<const Entry*> recall_outcome(const Table& table, const Change& change, uint64_t version) {
  const Entry* entry = nullptr;
  if (change.has_attach()) {
    entry = find_by_name(table, change.attach().name());
    if (entry != nullptr && entry->creation_version() > version) entry = nullptr;
  } else if (change.has_open_token() || change.has_open_name() || change.has_open_library() ||
             change.has_renew()) {
    entry = find_by_generation(table, version);
  } else {
    return nullptr;
  }
  if (entry != nullptr && entry->role() != Entry::FENCED) return entry;
  return make_error(
      ErrorCode::kFenced,
      "another client or a command has already taken the new attachment of volume '{}'",
      change.volume_name());
}

// Null if `access` is fenced.
const Entry* find_user(const Table& table, ClientId client, VolumeAccess access) {
  const Entry* entry = find_by_generation(table, access.generation);
  const bool is_current =
      entry != nullptr && entry->client() == to_integer(client) && entry->role() != Entry::FENCED;
  return is_current ? entry : nullptr;
}

void revoke_all(Table& table) {
  for (Entry* entry : select_entries(table, [](const Entry&) { return true; })) {
    revoke_attachment(table, *entry);
  }
}

// B5: either the attachment's first client or a later one is stale after this client's write.
bool must_lock_name(const Table& table, const Entry& entry) {
  return entry.kind() == Entry::UNIDENTIFIED && entry.was_resumed() && !table.is_locked() &&
         !is_bug_seeded("resumed_write_sets_no_lock");
}

}  // namespace

ChangeDecision decide_change(const Table& table, const Change& change,
                             const ChangeContext& context) {
  const auto& recent = table.recent_changes();
  if (const auto applied = std::ranges::find(recent, change.id(), &Table::AppliedChange::id);
      applied != recent.end()) {
    return {.result = make_result(table, recall_outcome(table, change, applied->version()))};
  }

  const Table unchanged = raise_version(table);
  Table changed = unchanged;
  const Result<const Entry*> outcome = apply_change(changed, change, context);
  if (!outcome && outcome.error().code == ErrorCode::kUnavailable) {
    return {.action = Action::kWaitForLiveness};
  }
  // A repeated permit restarts its timeout.
  if (!outcome ||
      (encode_table(changed) == encode_table(unchanged) && !change.has_allow_handover())) {
    return {.result = make_result(table, outcome)};
  }
  if (const size_t size_bytes = changed.ByteSizeLong(); size_bytes > kMaxAdmittedTableBytes) {
    return {.result = make_result(
                table, make_error(ErrorCode::kInvalidArgument,
                                  "the attachments of volume '{}' would have {} bytes, over {}",
                                  change.volume_name(), size_bytes, kMaxAdmittedTableBytes))};
  }
  if (change.expected_version() != table.version() && !is_bug_seeded("change_ignores_version")) {
    return {.action = Action::kRepeatWithVersion, .result = make_result(table, nullptr)};
  }

  // A read-only open has no generation by which to recall it, and is safe to decide again.
  if (!change.has_open_name() || *outcome != nullptr) {
    auto& changes = *changed.mutable_recent_changes();
    if (changes.size() == kRecentChangeCount) changes.erase(changes.begin());
    Table::AppliedChange& applied = *changes.Add();
    applied.set_id(change.id());
    applied.set_version(changed.version());
  }
  const std::string name = *outcome != nullptr ? (*outcome)->name() : "";
  ChangeDecision decision{.action = Action::kCommit, .table = finish_table(std::move(changed))};
  decision.result = make_result(decision.table, find_by_name(decision.table, name));
  return decision;
}

AccessDecision check_read(const Table& table, ClientId client, VolumeAccess access) {
  const bool is_allowed = access.generation == 0 ? access.rollback_count == table.rollback_count()
                                                 : find_user(table, client, access) != nullptr;
  return is_allowed ? AccessDecision::kAllowed : AccessDecision::kFenced;
}

AccessDecision check_write(const Table& table, ClientId client, VolumeAccess access) {
  const Entry* entry = find_user(table, client, access);
  if (entry == nullptr || entry->role() == Entry::READER || entry->awaits_writer_end()) {
    const bool may_read = check_read(table, client, access) == AccessDecision::kAllowed;
    return may_read ? AccessDecision::kReadOnly : AccessDecision::kFenced;
  }
  const bool is_writer = entry->role() == Entry::WRITER || entry->role() == Entry::SHARED_WRITER;
  return is_writer && !must_lock_name(table, *entry) ? AccessDecision::kAllowed
                                                     : AccessDecision::kNeedsPromotion;
}

bool may_ever_write(const Entry& attachment) {
  return attachment.generation() != 0 &&
         (is_owner(attachment) || attachment.role() == Entry::CANDIDATE);
}

bool is_only_writer(const Table& table, ClientId client, VolumeAccess access) {
  const Entry* entry = find_user(table, client, access);
  return entry != nullptr && entry->role() == Entry::WRITER;
}

// A4, B3 and B5.
Table admit_first_write(Table table, VolumeAccess access) {
  const std::vector<Entry*> entries = select_entries(
      table, [&](const Entry& entry) { return entry.generation() == access.generation; });
  CHECK_EQ(entries.size(), 1U);
  Entry& entry = *entries.front();
  const ClientId client{entry.client()};
  CHECK(check_write(table, client, access) == AccessDecision::kNeedsPromotion);
  if (must_lock_name(table, entry)) table.set_is_locked(true);
  if (entry.role() != Entry::WRITER) {
    for (Entry* source : select_by_role(table, Entry::WRITER)) {
      if (!is_bug_seeded("source_outlasts_the_handover")) revoke_attachment(table, *source);
    }
    assign_writer(table, entry);
  }
  CHECK(check_write(table, client, access) == AccessDecision::kAllowed);
  return finish_table(raise_version(std::move(table)));
}

Table expire_handover(Table table) {
  table.clear_is_handover_allowed();
  return finish_table(raise_version(std::move(table)));
}

Table set_reconnect_size(Table table, uint64_t size_bytes) {
  table.set_reconnect_size_bytes(size_bytes);
  return finish_table(raise_version(std::move(table)));
}

Result<> check_unattached(const Table& table, const LivenessProbe& probe_client) {
  Result<> result;
  for (const Entry& entry : table.attachments()) {
    if (entry.role() == Entry::FENCED) continue;
    const Liveness liveness =
        entry.kind() == Entry::LIBRARY ? probe_client(ClientId{entry.client()}) : Liveness::kAlive;
    if (liveness == Liveness::kAbsent) continue;
    const bool is_alive = liveness == Liveness::kAlive;
    result = make_error(is_alive ? ErrorCode::kAttachedElsewhere : ErrorCode::kUnavailable,
                        "is attached as {}", describe_attachment(entry));
    if (is_alive) break;
  }
  return result;
}

Table begin_rollback(Table table) {
  revoke_all(table);
  table.set_rollback_count(table.rollback_count() + 1);
  return finish_table(raise_version(std::move(table)));
}

std::string make_inherited_table(Table table) {
  revoke_all(table);
  if ((table.attachments().empty() && table.readers().empty() && table.outdated_exports().empty() &&
       !table.is_locked()) ||
      is_bug_seeded("deletion_forgets_clients")) {
    return "";
  }
  Table inherited;
  // Generated names and generations stay unique, because the version continues.
  inherited.set_version(table.version() + 1);
  inherited.set_is_locked(table.is_locked());
  *inherited.mutable_attachments() = table.attachments();
  inherit_readers(inherited, table);
  return encode_table(finish_table(std::move(inherited)));
}

std::string make_locked_table() {
  Table table;
  table.set_is_locked(true);
  add_unknown_readers(table);
  return make_inherited_table(std::move(table));
}

bool is_inherited_table(const std::string& encoded) {
  const std::optional<Table> table = decode_table(encoded);
  if (!table || table->version() > kMaxInheritedVersion ||
      table->readers_size() > kMaxReaderRecordCount)
    return false;
  Table expected;
  expected.set_version(table->version());
  expected.set_is_locked(table->is_locked());
  inherit_readers(expected, *table);
  for (const Entry& entry : table->attachments()) {
    // A later attachment must not get the same generated name.
    const std::string_view number =
        std::string_view(entry.name()).substr(entry.name().find(':') + 1);
    uint64_t version = 0;
    std::from_chars(number.begin(), number.end(), version);
    if (entry.role() != Entry::FENCED || version > table->version() ||
        entry.ByteSizeLong() > kMaxFencedEntryBytes) {
      return false;
    }
    *expected.add_attachments() = entry;
  }
  return encode_table(expected) == encoded;
}

std::string merge_inherited_tables(const std::string& first, const std::string& second) {
  if (first.empty() || second.empty() || first == second) return std::max(first, second);
  Table merged;
  for (const std::optional<Table>& table : {decode_table(first), decode_table(second)}) {
    if (!table) return make_locked_table();
    merged.set_version(std::max(merged.version(), table->version()));
    merged.set_is_locked(merged.is_locked() || table->is_locked());
    inherit_readers(merged, *table);
    for (const Entry& entry : table->attachments()) {
      const auto has_same_process = [&](const Entry& other) {
        return is_same_process(other.process(), entry.process());
      };
      if (std::ranges::any_of(merged.attachments(), has_same_process)) continue;
      // The two tables may have equal names and generations.
      Entry& added = *merged.add_attachments() = entry;
      added.set_generation(merged.attachments_size());
      added.set_name(fmt::format("former:{}", added.generation()));
    }
  }
  merged.set_version(merged.version() + merged.attachments_size());
  return validate_table(merged) ? encode_table(merged) : make_locked_table();
}

}  // namespace buddy
