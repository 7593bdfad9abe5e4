#pragma once

#include <chrono>
#include <cstdint>

namespace buddy {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Read it from Runtime::get_time. Values from different processes are not comparable.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

// The unit of versioning, checksumming and direct I/O.
inline constexpr uint64_t kBlockBytes = 4096;
inline constexpr uint64_t kMaxVolumeBytes = 64 * kTiB;
inline constexpr uint64_t kMaxVolumeBlocks = kMaxVolumeBytes / kBlockBytes;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return value / divisor + (value % divisor != 0 ? 1 : 0);
}

}  // namespace buddy
