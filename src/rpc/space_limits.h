#pragma once

#include <cstdint>

namespace buddy {

// A disk has spare space until its copies claim this share. See replication/spare_space.h.
// The rest is for the writes in flight when the spare space ends, and for the lag of the estimates.
inline constexpr uint64_t kMaxClaimedPercent = 98;

}  // namespace buddy
