#pragma once

#include <map>

#include "storage/engine.h"

namespace buddy::storage {

struct ReplayedLog {
  LogCursor end;
  // From the superblock's log_start through `end`.
  std::deque<SegmentIndex> segments;
  // The encoding of the last batch's header, unless that batch has a trailer.
  Buffer last_header;
  // The existing copies for which CopyState::is_truncated must be set.
  std::map<VolumeId, Truncation> truncations;
};

// Applies every complete group from the superblock's log_start on. Tail entries get no data.
//
// A batch is confirmed if a later header, the seal or the superblock says that it was durable. An
// unconfirmed batch that fails a checksum may be a torn write, and ends the log. A confirmed one is
// damaged: its data blocks are applied all the same, and reads report them. Losing every copy of
// its header fails the store, or truncates every copy if only the seal or an intent record confirms
// it. Unreadable blocks that may hide a further batch fail the store with kIoError.
Task<ReplayedLog> replay_log(Engine& engine);

}  // namespace buddy::storage
