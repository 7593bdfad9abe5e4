#include "attachment/role_transitions.h"

#include <algorithm>

#include "common/check.h"
#include "common/seeded_bug.h"

namespace buddy {

using Entry = proto::Attachment;

namespace {

constexpr int kEndedNameCount = 4;

// `entry` is about to lose its role.
void record_last_role(proto::AttachmentTable& table, const Entry& entry) {
  if (entry.role() == Entry::FENCED) return;
  auto& successors = *table.mutable_ended_successors();
  const auto earlier =
      std::ranges::find(successors, entry.name(), &proto::AttachmentTable::EndedSuccessor::name);
  if (earlier != successors.end()) successors.erase(earlier);
  if (entry.role() != Entry::SUCCESSOR) return;
  if (successors.size() == kEndedNameCount) successors.erase(successors.begin());
  proto::AttachmentTable::EndedSuccessor& ended = *successors.Add();
  ended.set_name(entry.name());
  ended.set_creation_version(entry.creation_version());
}

}  // namespace

void assign_writer(proto::AttachmentTable& table, Entry& entry, Entry::Role role) {
  CHECK(role == Entry::WRITER || role == Entry::SHARED_WRITER);
  CHECK(find_by_role(table, Entry::WRITER) == nullptr);
  entry.set_role(role);
  entry.clear_awaits_writer_end();
  if (is_bug_seeded("candidate_survives_a_writer")) return;
  for (Entry* candidate : select_by_role(table, Entry::CANDIDATE)) {
    if (candidate->kind() == Entry::LIBRARY || is_bug_seeded("demoted_candidate_is_forgotten")) {
      end_attachment(table, *candidate);
    } else {
      candidate->set_role(Entry::READER);
    }
  }
}

void end_attachment(proto::AttachmentTable& table, const Entry& entry) {
  auto& entries = *table.mutable_attachments();
  const auto found =
      std::ranges::find_if(entries, [&](const Entry& other) { return &other == &entry; });
  CHECK(found != entries.end());
  record_last_role(table, entry);
  auto& names = *table.mutable_ended_names();
  if (names.size() == kEndedNameCount) names.erase(names.begin());
  *names.Add() = entry.name();
  entries.erase(found);
}

void revoke_attachment(proto::AttachmentTable& table, Entry& entry) {
  if (entry.kind() == Entry::PROCESS && !is_bug_seeded("revoked_process_is_forgotten")) {
    record_last_role(table, entry);
    return entry.set_role(Entry::FENCED);
  }
  // A token or a library's attachment needs no record, because nobody can open it again.
  if (entry.kind() == Entry::UNIDENTIFIED && !is_bug_seeded("removal_sets_no_lock")) {
    table.set_is_locked(true);
  }
  end_attachment(table, entry);
}

void revoke_owners(proto::AttachmentTable& table) {
  for (Entry* entry : select_entries(table, is_owner)) revoke_attachment(table, *entry);
  revoke_permit(table);
}

void yield_to_new_clients(proto::AttachmentTable& table, Entry& entry) {
  CHECK(entry.kind() == Entry::LIBRARY);
  if (entry.role() == Entry::WRITER && find_by_role(table, Entry::SUCCESSOR) == nullptr) {
    entry.set_role(Entry::CANDIDATE);
  } else {
    end_attachment(table, entry);
  }
  replace_missing_writer(table);
}

void revoke_permit(proto::AttachmentTable& table) {
  table.clear_is_handover_allowed();
  table.clear_handover_timeout_seconds();
  table.clear_handover_start_milliseconds();
}

void replace_missing_writer(proto::AttachmentTable& table) {
  if (find_by_role(table, Entry::WRITER) != nullptr) return;
  const std::vector<Entry*> successors = select_by_role(table, Entry::SUCCESSOR);
  if (successors.empty()) return revoke_permit(table);
  if (is_bug_seeded("idle_successor_is_not_promoted")) {
    revoke_permit(table);
    return successors.front()->set_role(Entry::CANDIDATE);
  }
  assign_writer(table, *successors.front());
}

}  // namespace buddy
