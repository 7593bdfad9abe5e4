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

// Completes a run whose pages have been written. A small directory is left to the manifest.
std::shared_ptr<SortedRun> write_directory(RunOutput& output, RunSummary summary,
                                           std::vector<uint32_t> directory);

// Writes records as one sorted run, and counts its pages as live. The caller awaits the segment
// writer's capacity between calls.
class RunWriter {
 public:
  RunWriter(RunOutput& output, bool has_filter);

  // The records continue the earlier ones, and consist of whole groups.
  void append_records(RecordSpan records);
  void append_group(RecordSpan group);
  uint64_t get_record_count() const { return summary_.record_count; }
  // Returns null if there are no records. The run is readable once the segment writer has flushed.
  std::shared_ptr<SortedRun> finish_run();

 private:
  void write_page();

  RunOutput& output_;
  RunSummary summary_;
  IndexPageBuilder page_;
  std::vector<SortedRun::Page> pages_;
  std::optional<BlockFilterBuilder> filter_;
  Record latest_data_;  // Of the previous group.
};

// Writes records as shards without upper runs.
class ShardWriter {
 public:
  // A new shard starts after every shard_record_count records.
  ShardWriter(RunOutput& output, uint64_t first_block, uint64_t shard_record_count,
              Snapshots snapshots = {});

  // As in RunWriter.
  void append_records(RecordSpan records);
  Shards finish_shards();

 private:
  void append_group(RecordSpan group);
  void finish_shard();

  RunOutput& output_;
  uint64_t shard_record_count_;
  Snapshots snapshots_;
  Shards shards_;
  std::optional<RunWriter> writer_;
  // By the index of the snapshot interval.
  std::map<size_t, RunWriter> tombstone_writers_;
  uint64_t tombstone_record_count_ = 0;
};

}  // namespace buddy::storage
