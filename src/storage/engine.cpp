#include "storage/engine.h"

#include "common/check.h"

namespace buddy::storage {

Engine::Engine(Runtime& runtime, std::unique_ptr<File> file, const Handlers& handlers)
    : device(runtime, std::move(file), handlers.on_failed),
      pool(device, geometry, handlers.on_progress),
      table(geometry),
      cache(device, geometry),
      log(runtime, device, geometry, pool, handlers.on_progress),
      page_writer(device, geometry, pool, cache),
      data_writer(device, geometry, pool, cache),
      run_output{geometry, cache, table, page_writer},
      cleaner(device, geometry, table, pool),
      merger(device, run_output, data_writer, cleaner, progress, handlers.on_damage_found),
      reader(device, cache, log),
      tail_reloader(runtime, device, copies) {}

void Engine::commit_changes(Changes& changes, Commit commit) {
  log_watermarks();
  changes.back().operation.commit = commit;
  for (Change& change : changes) {
    CHECK(change.operation.is_valid());
    const BlockPointers blocks = log.append_operation(change.operation, change.data);
    const bool is_applied = copies.apply_operation(change.operation, {blocks.data(), blocks.size()},
                                                   std::move(change.data));
    CHECK(is_applied);
  }
}

void Engine::advance_watermark(VolumeId volume, Sequence watermark) {
  Copy* copy = copies.find_copy(volume);
  CHECK(copy != nullptr);
  if (watermark <= copy->state.watermark) return;
  CHECK_LE(watermark, copy->state.get_last_sequence());
  copies.advance_watermark(*copy, watermark);
  unlogged_watermarks.insert(volume);
}

void Engine::log_watermarks() {
  for (const VolumeId volume : unlogged_watermarks) {
    const Sequence watermark = copies.find_copy(volume)->state.watermark;
    log.append_operation(make_change(OperationCode::kAdvanceWatermark, volume, watermark).operation,
                         {});
  }
  unlogged_watermarks.clear();
}

void Engine::confirm_log() {
  log_watermarks();
  log.append_operation({.commit = Commit::kBackground}, {});
}

Task<> Engine::write_superblocks() {
  ++superblock.generation;
  has_damaged_superblock_ = false;
  const uint32_t version = format_version;
  const std::vector<Buffer> buffers(1, encode_superblock(superblock, version));
  for (const Location location : kSuperblockLocations) {
    co_await device.write(location, buffers, /*is_durable=*/true);
  }
  stored_format_version = version;
}

Task<> Engine::probe_device() {
  // The latest generation may not have been written yet.
  const uint64_t min_generation = superblock.generation - 1;
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  Result<Superblock> stored;
  const std::function<bool(ByteSpan)> is_current = [&](ByteSpan bytes) {
    stored = decode_superblock(bytes, format_version);
    return stored && stored->log_secret == superblock.log_secret &&
           stored->generation >= min_generation;
  };
  const std::array locations = probed_locations_;
  const std::optional<size_t> index = co_await device.read_valid_copy(locations, block, is_current);
  if (index) {
    if (*index > 0) {
      probed_locations_ = {locations[1], locations[0]};
      has_damaged_superblock_ = true;
    }
    co_await device.write_if_space(kProbeLocation, ByteSpan());
    co_return;
  }
  if (!stored && stored.error().code == ErrorCode::kDamaged) {
    co_await device.fail(ErrorCode::kDamaged, "no valid superblock: " + stored.error().message);
  }
  co_await device.fail(
      ErrorCode::kIoError,
      fmt::format("the file was overwritten: it has no superblock of generation {}",
                  superblock.generation));
}

void Engine::update_space_limits() {
  geometry.set_index_size(copies.count_index_pages() * kMetadataCopies, copies.count_shards());
  pool.update_limits(table.get_live_blocks());
}

}  // namespace buddy::storage
