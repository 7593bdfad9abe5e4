#pragma once

// A restart may find tail entries damaged, which then cannot be sent in a prepare.
//
// The logs of two members differ only in their length, so an entry that both hold is as good as
// committed. A proposer therefore starts the new epoch after its last damaged entry. Each member
// applies its own version, and the damaged blocks are then repaired like any others. If the other
// member lacks that entry, it was never acknowledged, and the shorter log is used instead. A
// truncated log proves no such thing, so that pair waits.

#include <algorithm>
#include <deque>
#include <tuple>

#include "attachment/write_history.h"
#include "common/seeded_bug.h"
#include "replication/wire_codec.h"
#include "rpc/peer_messages.h"
#include "storage/store.h"

namespace buddy {

// The sequence of the last damaged tail entry, or 0.
inline Sequence find_last_damaged_sequence(const CopyState& copy) {
  for (auto entry = copy.tail.rbegin(); entry != copy.tail.rend(); ++entry) {
    if (!entry->damaged_blocks.empty()) return entry->sequence;
  }
  return 0;
}

// What a proposer sends: its intact entries, and the state that precedes them.
struct ProposedLog {
  Sequence start_sequence = 0;
  AttachmentState attachment;
  // Preceded by the entries of the snapshots through start_sequence.
  std::deque<LogEntry> tail;
};

inline Sequence choose_start_sequence(const CopyState& copy) {
  return is_bug_seeded("damaged_tail_is_sent")
             ? copy.watermark
             : std::max(copy.watermark, find_last_damaged_sequence(copy));
}

inline ProposedLog make_proposed_log(const CopyState& copy) {
  ProposedLog log{choose_start_sequence(copy), copy.attachment};
  for (const Sequence snapshot : copy.snapshots) {
    if (snapshot <= copy.watermark) log.tail.push_back({snapshot, EntryKind::kSnapshot});
  }
  for (const LogEntry& entry : copy.tail) {
    if (entry.sequence > log.start_sequence || entry.kind == EntryKind::kSnapshot) {
      log.tail.push_back(entry);
    } else if (entry.kind == EntryKind::kAttach) {
      apply_attach_entry(log.attachment, entry.attachment);
    } else {
      apply_write_entry(log.attachment, entry.attachment);
    }
  }
  return log;
}

// Whether the other member refuses a restarted proposer's log, and proposes its own.
// `prepare.keep_through` is the proposer's watermark.
inline bool must_use_other_log(const CopyState& other_copy, const Prepare& prepare,
                               size_t entry_count) {
  const Sequence start_sequence = prepare.start_sequence;
  const Sequence proposed_last_sequence = start_sequence + entry_count;
  // An incomplete pair commits nothing, so that a complete retained copy can rejoin without a
  // gap. Of two equally long logs, the one whose damage raises start_sequence less is then used.
  if (prepare.has_complete_member == 0 &&
      other_copy.get_last_sequence() == proposed_last_sequence &&
      start_sequence > std::max(prepare.keep_through, choose_start_sequence(other_copy))) {
    return true;
  }
  // Only a restarted proposer can have lost acknowledged entries.
  const bool is_longer = other_copy.get_last_sequence() > proposed_last_sequence &&
                         find_last_damaged_sequence(other_copy) <= proposed_last_sequence;
  return is_longer || other_copy.get_last_sequence() < start_sequence;
}

// If must_use_other_log refuses a log only for its damage: the proposer's tail, from the intact
// entries of `other_copy`. Either member can then propose. Otherwise empty.
inline Buffer encode_tail_repair(const CopyState& other_copy, const Prepare& prepare,
                                 size_t entry_count) {
  const bool has_same_tail = other_copy.watermark == prepare.keep_through &&
                             other_copy.get_last_sequence() == prepare.start_sequence + entry_count;
  if (!has_same_tail || find_last_damaged_sequence(other_copy) != 0) return {};
  return encode_tail(other_copy.tail);
}

// Replaces the tail with `payload`, a result of encode_tail_repair. Returns false if that has other
// entries, or the store has no space for it.
inline bool try_repair_tail(Store& store, VolumeId volume, const Buffer& payload) {
  const CopyState& copy = *store.find_copy(volume);
  auto tail = decode_tail(payload, copy.watermark);
  if (payload.empty() || !tail || tail->size() != copy.tail.size()) return false;
  for (size_t index = 0; index < tail->size(); ++index)
    (*tail)[index].attachment.write_records = copy.tail[index].attachment.write_records;
  const auto get_header = [](const LogEntry& entry) {
    return std::tie(entry.sequence, entry.kind, entry.first_block, entry.block_count,
                    entry.attachment);
  };
  if (!std::ranges::equal(*tail, copy.tail, {}, get_header, get_header) ||
      !store.can_write(copy.tail_bytes)) {
    return false;
  }
  store.accept_prepare(
      volume, {copy.promise, copy.watermark, copy.watermark, copy.attachment, std::move(*tail)});
  return true;
}

}  // namespace buddy
