#include "common/checksum.h"

#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

namespace buddy {

uint64_t compute_checksum(ByteSpan bytes, uint64_t seed) {
  const uint64_t checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
#if defined(__x86_64__)
  // libxxhash 0.8.1 leaves the upper halves of the vector registers in use. An Intel processor then
  // stalls at the next SSE instruction, and again at the next checksum.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return checksum;
}

}  // namespace buddy
