#include "checkers/sector_content.h"

#include <array>
#include <cstring>

#include "simulator/world/random.h"

namespace buddy {
namespace {

using SectorWords = std::array<uint64_t, kSectorBytes / sizeof(uint64_t)>;

// The write, the sector, then words derived from both.
SectorWords generate_words(WriteId write, uint64_t sector) {
  if (write == WriteId{}) return {};
  SectorWords words{static_cast<uint64_t>(write), sector};
  const uint64_t step = Random::mix_bits(Random::mix_bits(words[0]) + sector) | 1;
  for (size_t index = 2; index < words.size(); ++index) words[index] = words[index - 1] + step;
  return words;
}

}  // namespace

Buffer generate_sectors(WriteId write, uint64_t first_sector, uint64_t sector_count) {
  Buffer data = Buffer::allocate(sector_count * kSectorBytes);
  for (uint64_t index = 0; index < sector_count; ++index) {
    std::memcpy(data.data() + index * kSectorBytes,
                generate_words(write, first_sector + index).data(), kSectorBytes);
  }
  return data;
}

std::optional<WriteId> identify_sector(ByteSpan bytes, uint64_t sector) {
  WriteId write{};
  std::memcpy(&write, bytes.data(), sizeof(write));
  if (std::memcmp(bytes.data(), generate_words(write, sector).data(), kSectorBytes) != 0) return {};
  return write;
}

bool is_generated_sector(ByteSpan bytes) {
  uint64_t sector = 0;
  std::memcpy(&sector, bytes.data() + sizeof(WriteId), sizeof(sector));
  return identify_sector(bytes, sector).value_or(WriteId{}) != WriteId{};
}

}  // namespace buddy
