#include "simulator/world/file_content.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace buddy {
namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr FileContent::Block kZeroBlock{};

thread_local FileContent::BlockCompressor block_compressor = nullptr;

class PlainBlock final : public FileContent::StoredBlock {
 public:
  explicit PlainBlock(const std::byte* source) { std::memcpy(bytes_.data(), source, kBlockBytes); }
  void read_bytes(std::byte* destination) const override {
    std::memcpy(destination, bytes_.data(), kBlockBytes);
  }

 private:
  FileContent::Block bytes_;
};

FileContent::BlockPointer store_block(const std::byte* source) {
  if (std::memcmp(source, kZeroBlock.data(), kBlockBytes) == 0) return nullptr;
  FileContent::BlockPointer block = block_compressor ? block_compressor(source) : nullptr;
  return block ? block : std::make_shared<PlainBlock>(source);
}

FileContent::Block get_bytes(const FileContent::BlockPointer& block) {
  FileContent::Block bytes{};
  if (block) block->read_bytes(bytes.data());
  return bytes;
}

}  // namespace

void FileContent::set_block_compressor(BlockCompressor compressor) {
  block_compressor = compressor;
}

void FileContent::read(uint64_t offset_bytes, std::span<std::byte> destination) const {
  auto iterator = blocks_.lower_bound(offset_bytes / kBlockBytes);
  for (size_t position = 0; position < destination.size(); position += kBlockBytes) {
    if (iterator != blocks_.end() && iterator->first * kBlockBytes == offset_bytes + position) {
      (iterator++)->second->read_bytes(&destination[position]);
    } else {
      std::memset(&destination[position], 0, kBlockBytes);
    }
  }
}

void FileContent::write(uint64_t offset_bytes, const std::vector<Buffer>& buffers,
                        bool is_durable) {
  uint64_t block_index = offset_bytes / kBlockBytes;
  for (const Buffer& buffer : buffers) {
    for (size_t position = 0; position < buffer.size(); position += kBlockBytes) {
      if (const auto bad = bad_blocks_.find(block_index);
          bad != bad_blocks_.end() && !bad->second) {
        bad_blocks_.erase(bad);
      }
      set_block(block_index++, store_block(buffer.data() + position), is_durable);
    }
  }
  allocate(offset_bytes, block_index * kBlockBytes - offset_bytes);
}

void FileContent::allocate(uint64_t offset_bytes, uint64_t size_bytes) {
  allocated_bytes_.add({offset_bytes, offset_bytes + size_bytes});
}

void FileContent::deallocate(uint64_t offset_bytes, uint64_t size_bytes) {
  const uint64_t end_bytes = offset_bytes + size_bytes;
  allocated_bytes_ = allocated_bytes_.subtract({{offset_bytes, end_bytes}});
  auto iterator = blocks_.lower_bound(offset_bytes / kBlockBytes);
  while (iterator != blocks_.end() && iterator->first * kBlockBytes < end_bytes) {
    set_block((iterator++)->first, nullptr, /*is_durable=*/false);
  }
}

bool FileContent::is_allocated(uint64_t offset_bytes, uint64_t size_bytes) const {
  return allocated_bytes_.contains(SequenceRanges{{offset_bytes, offset_bytes + size_bytes}});
}

uint64_t FileContent::get_allocated_bytes() const {
  uint64_t total_bytes = 0;
  for (const SequenceRange& range : allocated_bytes_.get_ranges()) {
    total_bytes += range.through - range.after;
  }
  return total_bytes;
}

void FileContent::sync_through(uint64_t change_count) {
  for (auto& [block_index, history] : overwritten_blocks_) {
    std::erase_if(history, [&](const auto& entry) { return entry.change_number <= change_count; });
  }
  std::erase_if(overwritten_blocks_, [](const auto& entry) { return entry.second.empty(); });
}

void FileContent::lose_unsynced_changes(Random& random) {
  // A file that is only created draws no number, so it changes no seed's schedule.
  if (get_size_bytes() == 0 && overwritten_blocks_.empty()) return;
  // Uniform choices would almost never keep or lose a long write whole, so the rates vary.
  constexpr std::array kProbabilities = {0.0, 0.05, 0.5, 0.95, 1.0};
  const double loss_probability = random.select_element(kProbabilities);
  const double tear_probability = random.select_element(kProbabilities);
  for (auto& [block_index, history] : std::exchange(overwritten_blocks_, {})) {
    if (!random.generate_bool(loss_probability)) continue;
    BlockPointer result = random.select_element(history).block;
    if (random.generate_bool(tear_probability)) {
      history.push_back({0, get_block(block_index)});
      Block torn;
      for (size_t position = 0; position < kBlockBytes; position += kSectorBytes) {
        const Block source = get_bytes(random.select_element(history).block);
        std::memcpy(&torn[position], &source[position], kSectorBytes);
      }
      result = std::make_shared<PlainBlock>(torn.data());
    }
    set_block(block_index, std::move(result), /*is_durable=*/true);
  }
}

std::vector<uint64_t> FileContent::find_blocks(
    const std::function<bool(ByteSpan)>& predicate) const {
  std::vector<uint64_t> offsets;
  for (const auto& [block_index, block] : blocks_) {
    if (predicate(get_bytes(block))) offsets.push_back(block_index * kBlockBytes);
  }
  return offsets;
}

void FileContent::corrupt_byte(uint64_t offset_bytes) {
  record_read_fault();
  const uint64_t block_index = offset_bytes / kBlockBytes;
  Block bytes = get_bytes(get_block(block_index));
  bytes[offset_bytes % kBlockBytes] ^= std::byte{0xff};
  set_block(block_index, std::make_shared<PlainBlock>(bytes.data()), /*is_durable=*/true);
}

void FileContent::add_bad_sector(uint64_t offset_bytes, bool is_permanent) {
  record_read_fault();
  bad_blocks_[offset_bytes / kBlockBytes] = is_permanent;
}

void FileContent::clear_bad_sectors(uint64_t offset_bytes, uint64_t size_bytes) {
  bad_blocks_.erase(bad_blocks_.lower_bound(offset_bytes / kBlockBytes),
                    bad_blocks_.lower_bound((offset_bytes + size_bytes) / kBlockBytes));
}

bool FileContent::has_bad_sector(uint64_t offset_bytes, uint64_t size_bytes) const {
  const auto next = bad_blocks_.lower_bound(offset_bytes / kBlockBytes);
  return next != bad_blocks_.end() && next->first * kBlockBytes < offset_bytes + size_bytes;
}

FileContent::BlockPointer FileContent::get_block(uint64_t block_index) const {
  const auto iterator = blocks_.find(block_index);
  return iterator == blocks_.end() ? nullptr : iterator->second;
}

void FileContent::set_block(uint64_t block_index, BlockPointer block, bool is_durable) {
  ++change_count_;
  if (is_durable) {
    overwritten_blocks_.erase(block_index);
  } else if (BlockPointer previous = get_block(block_index); previous || block) {
    overwritten_blocks_[block_index].push_back({change_count_, std::move(previous)});
  }
  if (block) {
    blocks_[block_index] = std::move(block);
  } else {
    blocks_.erase(block_index);
  }
}

}  // namespace buddy
