#pragma once

#include <cmath>
#include <cstdint>
#include <iterator>

#include "common/units.h"

namespace buddy {

// SplitMix64. The standard library's distributions differ between implementations, which would make
// a seed mean different schedules on different machines.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  static constexpr uint64_t mix_bits(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  uint64_t generate() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Uniform in [0, bound). `bound` must be positive.
  uint64_t generate_below(uint64_t bound) { return generate() % bound; }
  // Uniform in [minimum, maximum].
  uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }
  Duration generate_between(Duration minimum, Duration maximum) {
    return minimum + Duration(generate_below((maximum - minimum).count() + 1));
  }
  Duration generate_exponential(Duration mean) {
    return from_seconds(-to_seconds(mean) * std::log1p(-generate_fraction()));
  }
  // True with `probability`.
  bool generate_bool(double probability) {
    return probability > 0 && generate_fraction() < probability;
  }
  // `elements` must not be empty.
  template <typename Container>
  auto& select_element(Container& elements) {
    return *std::next(std::begin(elements), generate_below(std::size(elements)));
  }

 private:
  // Uniform in [0, 1).
  double generate_fraction() { return static_cast<double>(generate() >> 11) * 0x1p-53; }

  uint64_t state_;
};

}  // namespace buddy
