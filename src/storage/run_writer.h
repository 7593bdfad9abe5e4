#pragma once

#include "storage/block_filter.h"
#include "storage/index_page.h"
#include "storage/segment_table.h"
#include "storage/segment_writer.h"
#include "storage/sorted_run.h"

namespace buddy::storage {

// What run writers share.
struct RunOutput {
  const Geometry& geometry;
  PageCache& cache;
  SegmentTable& table;
  SegmentWriter& writer;
  // Differs for each page that the store ever writes, so that no stale page passes as a new one.
  uint64_t next_checksum_seed = 0;
};

// Writes records as one sorted run, and counts its pages as live. The caller awaits the segment
// writer's capacity between calls.
class RunWriter {
 public:
  RunWriter(RunOutput& output, bool has_filter);

  // The records continue the earlier ones, and consist of whole groups.
  void append_records(RecordSpan records);
  uint64_t get_record_count() const { return summary_.record_count; }
  // Returns null if there are no records. The run is readable once the segment writer has flushed.
  std::shared_ptr<SortedRun> finish_run();

 private:
  void append_group(RecordSpan group);
  void write_page();

  RunOutput& output_;
  RunSummary summary_;
  IndexPageBuilder page_;
  std::vector<SortedRun::Page> pages_;
  std::optional<BlockFilterBuilder> filter_;
  Record latest_data_;  // Of the previous group.
};

// Writes records as shards of one run each.
class ShardWriter {
 public:
  // A new shard starts after every shard_record_count records.
  ShardWriter(RunOutput& output, uint64_t first_block, uint64_t shard_record_count);

  // As in RunWriter.
  void append_records(RecordSpan records);
  Shards finish_shards();

 private:
  void finish_shard();

  RunOutput& output_;
  uint64_t shard_record_count_;
  Shards shards_;
  std::optional<RunWriter> writer_;
};

}  // namespace buddy::storage
