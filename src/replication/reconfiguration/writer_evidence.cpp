#include "replication/reconfiguration/writer_evidence.h"

#include <ranges>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

const Attachment& get_last_attachment(const CopyState& copy) {
  const auto entries = std::views::reverse(copy.tail);
  const auto entry = std::ranges::find(entries, EntryKind::kAttach, &LogEntry::kind);
  return entry == entries.end() ? copy.attachment : entry->attachment;
}

// Whether a write of no other client can follow `attachment` without a further attach entry.
bool is_only_writer(const Attachment& attachment, const PendingRequest& request) {
  return attachment.client == request.client &&
         attachment.generation == request.header.attach_generation;
}

}  // namespace

bool is_truncation_harmless(const CopyState& copy, const PendingRequest& request) {
  // A client that has had no write acknowledged may have succeeded one that has.
  const Sequence sequence = request.header.acknowledged_sequence;
  return copy.lacks_only_writes && sequence != 0 &&
         (sequence <= copy.get_last_sequence() || is_bug_seeded("any_writer_clears_truncation")) &&
         is_only_writer(get_last_attachment(copy), request);
}

}  // namespace buddy
