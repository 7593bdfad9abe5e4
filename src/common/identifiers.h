#pragma once

#include <cstdint>
#include <type_traits>

#include <fmt/format.h>

namespace buddy {

// A group of racks with its own controllers and control log. See docs/cells.md.
enum class CellId : uint32_t {};

// In every other identifier, the value 0 means "none".

// Assigned by the controller and never reused. The top 8 bits are the volume's cell.
enum class VolumeId : uint64_t {};

// Random identity of one formatted store. A server with several event loops has one per loop.
enum class DiskId : uint64_t {};

// Random identity of one client process.
enum class ClientId : uint64_t {};

// (controller term, counter). Numbers configurations, fills and releases.
enum class Epoch : uint64_t {};

// Position in a volume's write log. The first entry is 1.
using Sequence = uint64_t;

inline constexpr int kEpochCounterBits = 40;
inline constexpr int kVolumeNumberBits = 56;
// Its log also holds what all cells share.
inline constexpr CellId kRootCell{0};
inline constexpr uint32_t kMaxCellCount = 1 << (64 - kVolumeNumberBits);

constexpr Epoch make_epoch(uint64_t term, uint64_t counter) {
  return Epoch{term << kEpochCounterBits | counter};
}

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

constexpr uint64_t get_term(Epoch epoch) {
  return to_integer(epoch) >> kEpochCounterBits;
}

constexpr CellId get_cell(VolumeId volume) {
  return CellId{static_cast<uint32_t>(to_integer(volume) >> kVolumeNumberBits)};
}

// The part of `volume` that is unique within its cell.
constexpr uint64_t get_volume_number(VolumeId volume) {
  return to_integer(volume) & ((uint64_t{1} << kVolumeNumberBits) - 1);
}

constexpr VolumeId make_volume_id(CellId cell, uint64_t number) {
  return VolumeId{uint64_t{to_integer(cell)} << kVolumeNumberBits |
                  get_volume_number(VolumeId{number})};
}

// Lets fmt print every enumeration of this namespace as its integer value.
template <typename Enum, typename = std::enable_if_t<std::is_enum_v<Enum>>>
constexpr auto format_as(Enum value) {
  return to_integer(value);
}

}  // namespace buddy
