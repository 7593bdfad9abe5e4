#pragma once

#include "common/units.h"

namespace buddy {

// Store::can_write has one set of limits for each class. So a refusal says that the other writes of
// its class must wait too, and nothing about another class.
enum class WriteClass { kZeroing, kSmall, kBulk };
inline constexpr size_t kWriteClassCount = 3;

constexpr WriteClass get_write_class(uint64_t data_bytes) {
  if (data_bytes == 0) return WriteClass::kZeroing;
  return data_bytes <= 64 * kKiB ? WriteClass::kSmall : WriteClass::kBulk;
}

}  // namespace buddy
