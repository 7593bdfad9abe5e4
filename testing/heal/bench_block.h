#pragma once

#include "simulator/world/file_content.h"

namespace buddy::heal {

// A FileContent::BlockCompressor that keeps only the labels of the load generator's sectors. That
// needs a tenth of the memory, which lets an outage of ten minutes fit.
FileContent::BlockPointer compress_bench_block(const std::byte* source);

}  // namespace buddy::heal
