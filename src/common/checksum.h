#pragma once

#include <cstdint>

#include "common/buffer.h"

namespace buddy {

// XXH3-64, with the widest vector instructions that the processor has.
uint64_t compute_checksum(ByteSpan bytes, uint64_t seed = 0);

}  // namespace buddy
