#include "storage/sorted_run.h"

#include <bit>
#include <ranges>

#include "storage/block_filter.h"

namespace buddy::storage {
namespace {

// A page's three words: the low bits of its first block, the low bits of its location, and the high
// bits of both above the leading bits of its highest version.
constexpr int kVersionBits = 22;
constexpr int kLocationHighBits = 8;
static_assert(kMaxLocation >> (32 + kLocationHighBits) == 0);
static_assert((kMaxVolumeBlocks - 1) >> (64 - kLocationHighBits - kVersionBits) == 0);

int get_version_shift(Sequence max_version) {
  return std::max<int>(std::bit_width(max_version), kVersionBits) - kVersionBits;
}

}  // namespace

std::vector<uint32_t> SortedRun::encode_directory(std::span<const Page> pages, Sequence max_version,
                                                  std::span<const uint32_t> filter) {
  std::vector<uint32_t> words;
  words.reserve(pages.size() * kDirectoryWordsPerPage + filter.size());
  for (const Page& page : pages) {
    const uint64_t high_bits = page.first_block >> 32 << kLocationHighBits | page.location >> 32;
    words.push_back(page.first_block);
    words.push_back(page.location);
    words.push_back(high_bits << kVersionBits | page.max_version >> get_version_shift(max_version));
  }
  words.insert(words.end(), filter.begin(), filter.end());
  return words;
}

SortedRun::Page SortedRun::get_page(size_t index) const {
  const uint32_t* words = &directory_[index * kDirectoryWordsPerPage];
  const uint64_t high_bits = words[2] >> kVersionBits;
  const Sequence leading_bits = words[2] % (1U << kVersionBits);
  return {high_bits >> kLocationHighBits << 32 | words[0],
          high_bits % (1U << kLocationHighBits) << 32 | words[1],
          ((leading_bits + 1) << get_version_shift(summary_.max_version)) - 1};
}

size_t SortedRun::find_page(uint64_t block) const {
  const auto indexes = std::views::iota(size_t{0}, get_page_count());
  const auto get_first_block = [this](size_t index) { return get_page(index).first_block; };
  size_t index = std::ranges::upper_bound(indexes, block, {}, get_first_block) - indexes.begin();
  if (index > 0) --index;
  while (index > 0 && get_first_block(index - 1) == get_first_block(index)) --index;
  return index;
}

bool SortedRun::may_contain(uint64_t first_block, uint64_t end_block) const {
  return may_contain_range(std::span(directory_).subspan(get_page_count() * kDirectoryWordsPerPage),
                           first_block, end_block);
}

Task<> SortedRun::load_directory(PageCache& cache, IoPriority priority) {
  if (is_loaded()) co_return;
  if (std::exchange(is_loading_, true)) {
    co_await loaded_.wait();
    co_return;
  }
  std::vector<PageReference> references(directory_pages_.begin(), directory_pages_.end());
  const std::vector<Buffer> pages = co_await cache.read_pages(std::move(references), priority);
  directory_.resize(summary_.directory_word_count);
  std::span<std::byte> remaining = std::as_writable_bytes(std::span(directory_));
  for (const Buffer& page : pages) {
    const size_t size_bytes = std::min(remaining.size(), page.size());
    copy_bytes(page.span().first(size_bytes), remaining.data());
    remaining = remaining.subspan(size_bytes);
  }
  loaded_.notify_all();
}

}  // namespace buddy::storage
