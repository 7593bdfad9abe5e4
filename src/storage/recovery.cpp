#include "storage/recovery.h"

#include <set>

#include "common/checksum.h"
#include "common/log.h"
#include "storage/checkpoint.h"
#include "storage/log_replay.h"
#include "storage/tail_loader.h"
#include "storage/tree_migration.h"

namespace buddy::storage {
namespace {

// Returns the newest valid superblock, or nothing if the file is empty.
Task<std::optional<Superblock>> read_superblock(Engine& engine, uint32_t max_version) {
  Device& device = engine.device;
  std::optional<Superblock> newest;
  std::optional<Error> error;
  bool is_any_unreadable = false;
  for (const Location location : kSuperblockLocations) {
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    const std::vector<Location> unreadable = co_await device.read(location, block);
    is_any_unreadable |= !unreadable.empty();
    const Result<Superblock> decoded = decode_superblock(block.span(), max_version);
    if (decoded) {
      engine.stored_format_version =
          std::max(engine.stored_format_version, get_envelope_version(block.span()));
      if (!newest || decoded->generation > newest->generation) newest = *decoded;
    } else if (decoded.error().code == ErrorCode::kFailedPrecondition) {
      co_await device.fail(decoded.error().code, "superblock: " + decoded.error().message);
    } else if (decoded.error().code == ErrorCode::kDamaged) {
      error = decoded.error();
    }
  }
  if (newest) co_return newest;
  if (is_any_unreadable)
    co_await device.fail(ErrorCode::kIoError, "no valid superblock: a copy is unreadable");
  if (error) co_await device.fail(error->code, "no valid superblock: " + error->message);
  // A format writes nothing else until the superblock at location 0 is durable.
  if (device.get_initial_size_bytes() > kBlockBytes) {
    co_await device.fail(ErrorCode::kDamaged,
                         fmt::format("no valid superblock: both copies are zero, but size_bytes={}",
                                     device.get_initial_size_bytes()));
  }
  co_return std::nullopt;
}

Superblock create_superblock(Runtime& runtime, const StoreOptions& options) {
  Superblock superblock;
  while (superblock.disk_id == DiskId{}) superblock.disk_id = DiskId{runtime.generate_random()};
  runtime.generate_secret(std::as_writable_bytes(std::span(&superblock.log_secret, 1)));
  superblock.segment_blocks = Geometry::choose_segment_blocks(options.capacity_bytes);
  superblock.log_start.location = superblock.segment_blocks;
  return superblock;
}

// Tells the table and the pool which segments are in use.
void restore_segments(Engine& engine, const std::deque<SegmentIndex>& log_segments) {
  const std::set<SegmentIndex> unsealed(log_segments.begin(), log_segments.end());
  const size_t table_count = engine.table.get_segment_count();
  auto next_unsealed = unsealed.begin();
  for (SegmentIndex segment = 1; segment < table_count; ++segment) {
    if (next_unsealed != unsealed.end() && *next_unsealed == segment) {
      ++next_unsealed;
    } else if (engine.table.get_live_blocks(segment) > 0) {
      engine.table.seal_segment(segment);
    } else {
      continue;
    }
    engine.pool.add_used_segment(segment);
  }
  for (; next_unsealed != unsealed.end(); ++next_unsealed) {
    engine.pool.add_used_segment(*next_unsealed);
  }
}

}  // namespace

Task<> recover_store(Engine& engine, Runtime& runtime, StoreOptions options) {
  // A killed process may have left writes that are visible but not durable.
  co_await engine.device.sync();
  Superblock& superblock = engine.superblock;
  const std::optional<Superblock> stored =
      co_await read_superblock(engine, get_format_version(runtime.get_versions().max));
  engine.format_version = std::max(engine.stored_format_version, kFormatVersion);
  superblock = stored ? *stored : create_superblock(runtime, options);
  engine.geometry = Geometry(options, superblock.segment_blocks);

  ReplayedLog log;
  Manifest manifest;
  if (stored) {
    manifest = co_await load_checkpoint(engine);
    log = co_await replay_log(engine);
  } else {
    log.end = superblock.log_start;
    log.segments.push_back(engine.geometry.get_segment(log.end.location));
  }
  if (stored && engine.stored_format_version < kFormatVersion && !options.may_convert) {
    engine.log.start(superblock, log.end, std::move(log.segments), log.last_header);
    co_return;
  }
  std::vector<Task<>> loads;
  for (auto& [volume, copy] : engine.copies.get_copies()) {
    loads.push_back(load_tail_data(engine.device, volume, copy));
  }
  for (Task<>& load : loads) co_await load;

  if (log.end.batch_number > superblock.session_first_batch) {
    auto& sessions = superblock.earlier_sessions;
    std::shift_right(sessions.begin(), sessions.end(), 1);
    sessions.front() = {superblock.session, superblock.session_first_batch};
  }
  // A new session invalidates whatever lies beyond the log's end, and confirms all before it.
  superblock.session = superblock.generation + 1;
  engine.run_output.next_checksum_seed =
      compute_checksum(encode_struct(superblock.session), superblock.log_secret);
  superblock.session_first_batch = log.end.batch_number;
  superblock.truncation = log.truncations.empty() ? Truncation::kNone : Truncation::kAnyChange;
  const bool needs_migration = !manifest.tree_roots.empty() || !manifest.dropped_subtrees.empty();
  if (!needs_migration) co_await engine.write_superblocks();

  restore_segments(engine, log.segments);
  engine.log.start(superblock, log.end, std::move(log.segments), log.last_header);
  co_await engine.pool.allocate_intent_blocks();
  // If this finds no space, then so does the pool, which reports it.
  co_await engine.device.allocate(log.end.location,
                                  engine.geometry.get_remaining_blocks(log.end.location));
  engine.update_space_limits();
  if (needs_migration) {
    log_event(LogLevel::kInfo, "store_migrating", "path=\"{}\" format_version={}", options.path,
              kFormatVersion);
    co_await migrate_trees(engine, manifest);
  }
  engine.pool.set_copy_count(engine.copies.get_copy_count());
  co_await engine.pool.start(engine.table.get_page_count() * SegmentTable::kPageSlots);
  engine.device.enable_write_retries();
  engine.device.enable_read_retries();
  Changes changes;
  for (const auto& [volume, truncation] : log.truncations)
    changes.push_back(describe_truncation(volume, truncation));
  if (!changes.empty()) engine.commit_changes(changes, Commit::kBackground);
  if (!log.last_header.empty()) engine.confirm_log();
}

}  // namespace buddy::storage
