#pragma once

// The target's side of a fill. Progress is stored with the blocks and keyed by the ranges, so a
// fill resumes after any crash, under a new number and from another source.

#include <optional>

#include "replication/replica_host.h"
#include "replication/wire_codec.h"
#include "rpc/fill_messages.h"

namespace buddy {

// The block at which the fill resumes, or nothing if `number` is outdated.
std::optional<uint64_t> find_resume_block(const Store& store, VolumeId volume, Epoch number,
                                          const SequenceRanges& ranges);

// Stores the chunk, unless it is outdated or does not continue the recorded progress. The caller
// has stored every earlier chunk since the fill was opened, and `has_predecessor` if there was one.
[[nodiscard]] bool store_fill_chunk(ReplicaHost& host, const FillData& header, FillPayload payload,
                                    bool has_predecessor);

}  // namespace buddy
