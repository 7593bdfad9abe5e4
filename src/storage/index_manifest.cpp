#include "storage/index_manifest.h"

namespace buddy::storage {
namespace {

void describe_run(VolumeId volume, const Shard& shard, const SortedRun& run, Manifest& manifest) {
  const std::vector<BlockPointer>& pages = run.get_directory_pages();
  manifest.runs.push_back({volume, shard.first_block, shard.has_removed_snapshot ? 1U : 0U,
                           static_cast<uint32_t>(pages.size()), run.get_summary()});
  manifest.directory_pages.insert(manifest.directory_pages.end(), pages.begin(), pages.end());
  if (!pages.empty()) return;
  manifest.directory_words.insert(manifest.directory_words.end(), run.get_directory().begin(),
                                  run.get_directory().end());
}

// Returns fewer than `count` elements if there are no more.
template <typename Element>
std::vector<Element> take_elements(std::span<const Element>& elements, uint64_t count) {
  const auto taken = elements.first(std::min<uint64_t>(count, elements.size()));
  elements = elements.subspan(taken.size());
  return {taken.begin(), taken.end()};
}

}  // namespace

void describe_index(const StoredIndex& index, Manifest& manifest) {
  for (const auto& [volume, shards] : index.copies) {
    for (const Shard& shard : shards) {
      for (const auto& run : shard.list_all_runs()) describe_run(volume, shard, *run, manifest);
    }
  }
  const Shard no_shard;
  for (const auto& run : index.dropped_runs) describe_run({}, no_shard, *run, manifest);
}

Result<StoredIndex> restore_index(const Manifest& manifest) {
  StoredIndex index;
  std::span<const BlockPointer> remaining_pages = manifest.directory_pages;
  std::span<const uint32_t> remaining_words = manifest.directory_words;
  for (const StoredRun& stored : manifest.runs) {
    const RunSummary& summary = stored.summary;
    std::vector<BlockPointer> pages = take_elements(remaining_pages, stored.directory_page_count);
    std::vector<uint32_t> words =
        take_elements(remaining_words, pages.empty() ? summary.directory_word_count : 0);
    if (summary.page_count == 0 ||
        summary.page_count > summary.directory_word_count / kDirectoryWordsPerPage ||
        summary.directory_word_count >
            words.size() + pages.size() * kBlockBytes / sizeof(uint32_t)) {
      return make_error(ErrorCode::kDamaged, "invalid directory of volume {}", stored.volume);
    }
    auto run = std::make_shared<SortedRun>(summary, std::move(pages), std::move(words));
    if (stored.volume == VolumeId{}) {
      index.dropped_runs.push_back(std::move(run));
      continue;
    }
    Shards& shards = index.copies.try_emplace(stored.volume, 1).first->second;
    if (stored.shard_first_block > shards.back().first_block) {
      shards.push_back({stored.shard_first_block});
    }
    if (!run->has_filter()) shards.back().tombstone_runs = std::exchange(shards.back().runs, {});
    shards.back().runs.push_back(std::move(run));
    shards.back().has_removed_snapshot = stored.has_removed_snapshot != 0;
  }
  return index;
}

}  // namespace buddy::storage
