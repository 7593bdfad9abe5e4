#pragma once

// The metadata contexts of block status: "base:allocation", and on a snapshot also
// "qemu:dirty-bitmap:EARLIER" for each of its volume's snapshots up to itself.

#include <string>
#include <vector>

#include "client/snapshot_client.h"

namespace buddy {

// The sequence of the earlier snapshot, or kAllocationContext.
using MetaContext = Sequence;
inline constexpr MetaContext kAllocationContext = 0;

// The contexts of `snapshot`, which is null for a volume, that match a query. For a listing, a
// query that ends with a colon is a prefix, and no query at all matches everything.
std::vector<std::string> match_meta_contexts(const SnapshotInfo* snapshot,
                                             const std::vector<std::string>& queries,
                                             bool is_listing);

// Fails if one of `names` is no longer a context of `volume`.
Result<std::vector<MetaContext>> resolve_meta_contexts(const AttachedVolume& volume,
                                                       const std::vector<std::string>& names);

// One list for each context.
using ContextStatuses = std::vector<std::vector<BlockStatus>>;

// `contexts` is not empty, and it and `volume` outlive the callback.
void query_meta_contexts(AttachedVolume& volume, const std::vector<MetaContext>& contexts,
                         uint64_t offset_bytes, uint64_t length_bytes,
                         AttachedVolume::Callback<ContextStatuses> callback,
                         ContextStatuses answered = {});

// The flags of an extent in a block status reply.
uint32_t get_extent_state(MetaContext context, const BlockStatus& status);

}  // namespace buddy
