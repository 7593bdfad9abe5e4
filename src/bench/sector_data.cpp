#include "bench/sector_data.h"

#include <array>
#include <cstring>

namespace buddy {
namespace {

constexpr uint64_t kSectorMagic = 0x3148'434e'4542'4442;  // "BDBENCH1"
constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
constexpr size_t kLabelOffset = sizeof(kSectorMagic);
constexpr size_t kPayloadOffset = kLabelOffset + sizeof(SectorLabel);

// A bijection, so that a change to any one field of the label changes the whole payload.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 32) * 0xd6e8'feb8'6659'fd93;
  return value ^ value >> 32;
}

}  // namespace

void encode_sector(const SectorLabel& label, std::byte* destination) {
  std::memcpy(destination, &kSectorMagic, sizeof(kSectorMagic));
  std::memcpy(destination + kLabelOffset, &label, sizeof(label));
  uint64_t state =
      mix_bits(mix_bits(mix_bits(to_integer(label.volume)) + label.sector) + label.stamp);
  for (size_t offset = kPayloadOffset; offset < kBenchSectorBytes; offset += sizeof(state)) {
    state += kGoldenRatio;
    const uint64_t word = mix_bits(state);
    std::memcpy(destination + offset, &word, sizeof(word));
  }
}

SectorLabel decode_sector(const std::byte* source) {
  SectorLabel label;
  if (std::memcmp(source, &kSectorMagic, sizeof(kSectorMagic)) != 0) return label;
  std::memcpy(&label, source + kLabelOffset, sizeof(label));
  std::array<std::byte, kBenchSectorBytes> expected;
  encode_sector(label, expected.data());
  if (std::memcmp(source, expected.data(), expected.size()) != 0) label.stamp = kCorruptStamp;
  return label;
}

}  // namespace buddy
