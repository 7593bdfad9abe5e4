#pragma once

#include "storage/copy_table.h"

namespace buddy::storage {

// Merges the answers of all layers of the copy's index. It uses `copy` only until it first
// suspends, and the caller keeps the runs' segments from being freed. A lookup that has max_records
// also stops after a bounded number of pages.
Task<Records> search_index(PageCache& cache, const Copy& copy, Lookup& lookup);

}  // namespace buddy::storage
