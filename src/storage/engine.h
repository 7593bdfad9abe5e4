#pragma once

#include <boost/container/flat_set.hpp>

#include "storage/block_reader.h"
#include "storage/index_merger.h"
#include "storage/tail_loader.h"

namespace buddy::storage {

// The parts of one store, shared by its recovery, its checkpoints and its public interface.
struct Engine {
  struct Handlers {
    // Batches have become durable, or the free space has changed.
    std::function<void()> on_progress;
    std::function<void(Error)> on_failed;
    IndexMerger::DamageHandler on_damage_found;
  };

  Engine(Runtime& runtime, std::unique_ptr<File> file, const Handlers& handlers);

  // Logs and applies one atomic group, after all unlogged watermarks.
  void commit_changes(Changes& changes, Commit commit);
  // Applies the watermark now, and leaves it to be logged later.
  void advance_watermark(VolumeId volume, Sequence watermark);
  // Writes a batch that confirms the earlier ones and holds the unlogged watermarks.
  void confirm_log();

  // Increases the generation, and writes the copies one after the other.
  Task<> write_superblocks();
  // See Store::probe_device. Fails the device unless it has a current superblock, which a file that
  // was overwritten lacks.
  Task<> probe_device();
  bool are_superblocks_outdated() const {
    return stored_format_version < format_version || has_damaged_superblock_;
  }
  void update_space_limits();

  Superblock superblock;
  // The format of the next superblock, and the highest one that the file has had.
  uint32_t format_version = kFormatVersion;
  uint32_t stored_format_version = 0;
  Geometry geometry;
  Device device;
  SegmentPool pool;
  SegmentTable table;
  PageCache cache;
  LogWriter log;
  // Pages and moved data differ in lifetime, so they fill separate segments.
  SegmentWriter page_writer;
  SegmentWriter data_writer;
  RunOutput run_output;
  Cleaner cleaner;
  CheckpointProgress progress;
  IndexMerger merger;
  BlockReader reader;
  CopyTable copies;
  TailReloader tail_reloader;
  // Deleting a copy takes constant time: its runs come here, and later checkpoints reclaim them.
  std::vector<std::shared_ptr<SortedRun>> dropped_runs;
  std::vector<BlockPointer> table_pages;
  // The unreadable data that the log's replay has met, until the store is open and reports it.
  std::map<VolumeId, std::vector<DamagedBlock>> replayed_damage;
  boost::container::flat_set<VolumeId> unlogged_watermarks;

 private:
  void log_watermarks();

  // The copy that was last valid comes first, so that no later probe waits for a bad sector.
  std::array<Location, kMetadataCopies> probed_locations_ = kSuperblockLocations;
  bool has_damaged_superblock_ = false;
};

}  // namespace buddy::storage
