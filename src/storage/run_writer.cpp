#include "storage/run_writer.h"

namespace buddy::storage {
namespace {

// A page's seed is its run's seed plus its index.
constexpr uint64_t kSeedsPerRun = uint64_t{1} << 24;
// Per block. A volume that is rarely trimmed then has no Shard::tombstone_runs.
constexpr int kMaxBaseTombstones = 2;

}  // namespace

RunWriter::RunWriter(RunOutput& output, bool has_filter)
    : output_(output),
      summary_{.checksum_seed = output.next_checksum_seed += kSeedsPerRun},
      page_(output.geometry.get_max_page_records()) {
  if (has_filter) filter_.emplace();
}

void RunWriter::append_records(RecordSpan records) {
  while (!records.empty()) {
    const RecordSpan group = get_first_group(records);
    append_group(group);
    records = records.subspan(group.size());
  }
}

void RunWriter::append_group(RecordSpan group) {
  const Record& latest = group.back();
  summary_.spanned_block_count += (latest.end_block - latest.first_block) * group.size();
  if (latest.entry.is_zero() && extend_last_group(page_.get_records(), group)) return;

  summary_.record_count += group.size();
  summary_.max_version = std::max(summary_.max_version, latest.entry.get_version());
  for (const Record& record : group.first(group.size() - 1)) {
    summary_.data_block_count += record.entry.has_data() ? 1 : 0;
    summary_.snapshot_block_count += record.entry.has_data() ? 1 : 0;
  }
  if (latest.entry.has_data()) {
    ++summary_.data_block_count;
    summary_.fragment_count += is_fragment_boundary(latest_data_, latest) ? 1 : 0;
    latest_data_ = latest;
  }

  if (page_.add_records(group)) return;
  write_page();
  if (page_.add_records(group)) return;
  for (const Record& record : group) {
    while (!page_.add_records({&record, 1})) write_page();
  }
  // Extending only this part of the group would break it.
  write_page();
}

void RunWriter::write_page() {
  const RecordSpan records = page_.get_records();
  if (records.empty()) return;
  SortedRun::Page description{.first_block = records[0].first_block};
  uint64_t previous_block = kNoBlock;
  for (const Record& record : records) {
    if (filter_ && std::exchange(previous_block, record.first_block) != record.first_block) {
      filter_->add_range(record.first_block, record.end_block);
    }
    description.max_version = std::max(description.max_version, record.entry.get_version());
  }
  const Buffer page = page_.take_page(summary_.checksum_seed + pages_.size());
  description.location = output_.writer.append_page(page).location;
  output_.table.add_references(description.location, kMetadataCopies);
  output_.cache.offer_page(description.location, page);
  pages_.push_back(description);
}

std::shared_ptr<SortedRun> RunWriter::finish_run() {
  write_page();
  if (pages_.empty()) return nullptr;
  std::vector<uint32_t> directory = SortedRun::encode_directory(
      pages_, summary_.max_version, filter_ ? filter_->build_filter() : std::vector<uint32_t>());
  summary_.page_count = pages_.size();
  return write_directory(output_, summary_, std::move(directory));
}

std::shared_ptr<SortedRun> write_directory(RunOutput& output, RunSummary summary,
                                           std::vector<uint32_t> directory) {
  summary.directory_word_count = directory.size();
  std::vector<BlockPointer> directory_pages;
  const ByteSpan bytes = std::as_bytes(std::span(directory));
  if (bytes.size() > output.geometry.get_max_inline_directory_bytes()) {
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
      const Buffer page = Buffer::allocate_zeroed(kBlockBytes);
      copy_bytes(bytes.subspan(offset, std::min(kBlockBytes, bytes.size() - offset)), page.data());
      directory_pages.push_back(output.writer.append_page(page));
      output.table.add_references(directory_pages.back().location, kMetadataCopies);
    }
  }
  return std::make_shared<SortedRun>(summary, std::move(directory_pages), std::move(directory));
}

ShardWriter::ShardWriter(RunOutput& output, uint64_t first_block, uint64_t shard_record_count,
                         Snapshots snapshots)
    : output_(output),
      shard_record_count_(shard_record_count),
      snapshots_(snapshots),
      shards_(1, {first_block}) {
  writer_.emplace(output_, /*has_filter=*/false);
}

void ShardWriter::append_records(RecordSpan records) {
  while (!records.empty()) {
    if (writer_->get_record_count() + tombstone_record_count_ >= shard_record_count_) {
      finish_shard();
      shards_.push_back({records[0].first_block});
      writer_.emplace(output_, /*has_filter=*/false);
    }
    const RecordSpan group = get_first_group(records);
    append_group(group);
    records = records.subspan(group.size());
  }
}

void ShardWriter::append_group(RecordSpan group) {
  auto tombstone_count = std::ranges::count_if(group, &BlockEntry::is_zero, &Record::entry);
  if (tombstone_count <= kMaxBaseTombstones) return writer_->append_group(group);
  Records base_group;
  for (const Record& record : group) {
    if (!record.entry.is_zero() || tombstone_count == kMaxBaseTombstones) {
      base_group.push_back(record);
      continue;
    }
    --tombstone_count;
    const size_t interval_index =
        std::ranges::lower_bound(snapshots_, record.entry.get_version()) - snapshots_.begin();
    RunWriter& writer =
        tombstone_writers_.try_emplace(interval_index, output_, /*has_filter=*/true).first->second;
    const uint64_t previous_count = writer.get_record_count();
    writer.append_group({&record, 1});
    // Splitting the shard would only repeat a run's first record.
    if (previous_count > 0) tombstone_record_count_ += writer.get_record_count() - previous_count;
  }
  writer_->append_group(base_group);
}

void ShardWriter::finish_shard() {
  if (auto run = writer_->finish_run()) shards_.back().runs.push_back(std::move(run));
  for (auto& [interval_index, writer] : tombstone_writers_) {
    shards_.back().tombstone_runs.push_back(writer.finish_run());
  }
  tombstone_writers_.clear();
  tombstone_record_count_ = 0;
}

Shards ShardWriter::finish_shards() {
  finish_shard();
  return std::move(shards_);
}

}  // namespace buddy::storage
