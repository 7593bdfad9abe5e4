#include "heal/bench_block.h"

#include "bench/sector_data.h"

namespace buddy::heal {
namespace {

struct BenchBlock final : FileContent::StoredBlock {
  void read_bytes(std::byte* destination) const override {
    for (size_t index = 0; index < labels.size(); ++index)
      encode_sector(labels[index], destination + index * kBenchSectorBytes);
  }

  std::array<SectorLabel, kBenchSectorsPerBlock> labels;
};

}  // namespace

FileContent::BlockPointer compress_bench_block(const std::byte* source) {
  BenchBlock block;
  for (size_t index = 0; index < block.labels.size(); ++index) {
    const SectorLabel label = decode_sector(source + index * kBenchSectorBytes);
    if (label.stamp == kForeignStamp || label.stamp == kCorruptStamp) return nullptr;
    block.labels[index] = label;
  }
  return std::make_shared<BenchBlock>(block);
}

}  // namespace buddy::heal
