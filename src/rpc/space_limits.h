#pragma once

#include <cstdint>

namespace buddy {

// A disk has spare space until its copies claim this share. See replication/spare_space.h.
// The rest is for the writes in flight when the spare space ends, and for the lag of the estimates.
inline constexpr uint64_t kMaxClaimedPercent = 98;
// The share for those writes. See replication/unreserved_window.h.
inline constexpr uint64_t kUnreservedWindowPercent = (100 - kMaxClaimedPercent) / 2;

}  // namespace buddy
