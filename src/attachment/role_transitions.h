#pragma once

// The only functions that change an attachment's role, or remove it. attachment_rules.cpp decides
// when they apply. Each `entry` is an element of `table`.

#include <vector>

#include "attachment/attachment_table.h"

namespace buddy {

// Gives `entry` the role of a writer or a shared writer. The candidates have opened the volume
// before its writes, so they become readers.
void assign_writer(proto::AttachmentTable& table, proto::Attachment& entry,
                   proto::Attachment::Role role = proto::Attachment::WRITER);

// The attachment's client has certainly ended.
void end_attachment(proto::AttachmentTable& table, const proto::Attachment& entry);

// Takes the attachment from a client that may still run, and must not count as new if it returns.
void revoke_attachment(proto::AttachmentTable& table, proto::Attachment& entry);

// Revokes the writer and its successor, or the shared writers, and the permit.
void revoke_owners(proto::AttachmentTable& table);

// A library client that seems to have ended may only be cut off. It therefore keeps the right to
// write until another client has written.
void yield_to_new_clients(proto::AttachmentTable& table, proto::Attachment& entry);

void revoke_permit(proto::AttachmentTable& table);

// Follows removals: without a writer, the successor becomes one, or else the permit lapses.
void replace_missing_writer(proto::AttachmentTable& table);

// The matching entries, which stay valid while others are removed.
template <typename Predicate>
std::vector<proto::Attachment*> select_entries(proto::AttachmentTable& table, Predicate predicate) {
  std::vector<proto::Attachment*> entries;
  for (proto::Attachment& entry : *table.mutable_attachments()) {
    if (predicate(entry)) entries.push_back(&entry);
  }
  return entries;
}

inline std::vector<proto::Attachment*> select_by_role(proto::AttachmentTable& table,
                                                      proto::Attachment::Role role) {
  return select_entries(table, [role](const auto& entry) { return entry.role() == role; });
}

}  // namespace buddy
