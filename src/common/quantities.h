#pragma once

// Sizes, rates and durations as they appear in flags, configuration files and tables.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/units.h"

namespace buddy {

// "4096", "1.5G" and "2GiB" are binary, as in qemu-img; "2GB" is decimal. Case is ignored.
Result<uint64_t> parse_size(std::string_view text);
// Bytes per second: a size with an optional "/s", or bits as in "10Gbit/s" and "100Mbps".
Result<uint64_t> parse_rate(std::string_view text);
// "250ms", "1.5s", "10m", "1h30m". A number without a unit is seconds.
Result<Duration> parse_duration(std::string_view text);

// Rounded for display: "1.5 GiB", "10 MiB/s", "2m 5s".
std::string format_size(uint64_t size_bytes);
std::string format_rate(uint64_t bytes_per_second);
std::string format_duration(Duration duration);

}  // namespace buddy
