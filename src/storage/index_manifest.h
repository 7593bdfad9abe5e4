#pragma once

// Translates between the index in memory and its description in a manifest.

#include <map>

#include "storage/sorted_run.h"

namespace buddy::storage {

struct StoredIndex {
  std::map<VolumeId, Shards> copies;
  // No copy has these any more, but their pages and data still count as live.
  std::vector<std::shared_ptr<SortedRun>> dropped_runs;
};

void describe_index(const StoredIndex& index, Manifest& manifest);
// Fails with kDamaged if the manifest's arrays do not fit together.
Result<StoredIndex> restore_index(const Manifest& manifest);

}  // namespace buddy::storage
