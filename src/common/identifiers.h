#pragma once

#include <cstdint>
#include <type_traits>

#include <fmt/format.h>

namespace buddy {

// In every identifier, the value 0 means "none".

// Assigned by the controller and never reused.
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

// Lets fmt print every enumeration of this namespace as its integer value.
template <typename Enum, typename = std::enable_if_t<std::is_enum_v<Enum>>>
constexpr auto format_as(Enum value) {
  return to_integer(value);
}

}  // namespace buddy
