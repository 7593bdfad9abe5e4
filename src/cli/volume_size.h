#pragma once

#include <string>

#include "common/quantities.h"
#include "common/units.h"
#include "rpc/validation.h"

namespace buddy {

// A size with a unit, such as 1.1G, is rounded up to whole sectors. A plain number is exact.
inline Result<uint64_t> parse_volume_size(const std::string& text) {
  return parse_size(text).map([&](uint64_t size_bytes) {
    const bool has_unit = text.find_first_of("BKMGTPEbkmgtpe") != std::string::npos;
    return has_unit ? divide_rounding_up(size_bytes, kVolumeSizeUnitBytes) * kVolumeSizeUnitBytes
                    : size_bytes;
  });
}

}  // namespace buddy
