#include "storage/store.h"

#include "common/check.h"
#include "common/lifetime.h"
#include "storage/recovery.h"
#include "storage/scheduler.h"

namespace buddy {
namespace storage {
namespace {

constexpr size_t kMaxOwnerRecordBytes = 256;

// Translates mutations into operations, and delivers every callback from one timer, so that a
// callback never runs inside the engine and may destroy the store.
class LogStructuredStore final : public Store {
 public:
  LogStructuredStore(Runtime& runtime, StoreOptions options,
                     std::function<void(Result<>)> on_opened)
      : runtime_(runtime),
        path_(options.path),
        on_opened_(std::move(on_opened)),
        delivery_timer_(runtime.create_timer([this] { deliver_callbacks(); })) {
    if (options.capacity_bytes < Geometry::kMinCapacityBytes) {
      record_failure({ErrorCode::kInvalidArgument,
                      fmt::format("capacity_bytes={} is below the minimum of {}",
                                  options.capacity_bytes, Geometry::kMinCapacityBytes)});
      return;
    }
    Result<std::unique_ptr<File>> file = runtime.open_file(path_);
    if (!file) {
      record_failure(file.error());
      return;
    }
    engine_ = std::make_unique<Engine>(
        runtime, std::move(*file),
        Engine::Handlers{[this] { record_progress(); },
                         [this](const Error& error) { record_failure(error); },
                         std::bind_front(&LogStructuredStore::report_damage, this)});
    tasks_.adopt(open_engine(std::move(options)));
  }

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  DiskId get_disk_id() const override { return engine_->superblock.disk_id; }
  uint32_t get_format_version() const override { return engine_->stored_format_version; }
  bool needs_conversion() const override { return get_format_version() < kFormatVersion; }
  void enable_cluster_version(ClusterVersion version) override {
    CHECK_LE(version, runtime_.get_versions().max);
    if (storage::get_format_version(version) <= engine_->format_version) return;
    engine_->format_version = storage::get_format_version(version);
    record_progress();
  }
  StorePosition get_position() const override { return engine_->log.get_position(); }
  StorePosition get_durable_position() const override {
    return engine_->log.get_acknowledged_position();
  }
  SpaceUsage get_space_usage() const override {
    if (needs_conversion()) return {engine_->geometry.get_usable_blocks() * kBlockBytes};
    return scheduler_->get_space_usage();
  }
  Duration get_oldest_io_age() const override { return engine_->device.get_oldest_io_age(); }
  Duration get_write_refusal_age() const override { return scheduler_->get_write_refusal_age(); }
  void probe_device() override {
    if (engine_->device.is_idle()) tasks_.adopt(run_probe());
  }
  void start_test_operation() override { tasks_.adopt(engine_->device.test_block(kProbeLocation)); }
  const DeviceTimes& get_device_times() const override {
    return engine_->device.get_counters().times;
  }
  void collect_metrics(MetricList& metrics) const override;

  const CopyState* find_copy(VolumeId volume) const override {
    return engine_->copies.find_state(volume);
  }

  std::vector<VolumeId> list_copies() const override { return engine_->copies.list_volumes(); }
  std::optional<VolumeId> find_next_copy(VolumeId first) const override {
    return engine_->copies.find_next_volume(first);
  }

  bool can_write(uint64_t data_bytes) const override {
    return !failure_ && scheduler_->admit_write(data_bytes);
  }

  bool can_repair_block() const override { return !failure_ && scheduler_->admit_repair(); }

  bool can_use_reserve(uint64_t data_bytes) const override {
    return !failure_ && scheduler_->can_use_reserve(data_bytes);
  }

  void set_eager_merges(bool is_enabled) override { scheduler_->set_eager_merges(is_enabled); }

  void append_entry(VolumeId volume, LogEntry entry) override {
    CHECK_EQ(entry.sequence, get_existing_copy(volume).state.get_last_sequence() + 1);
    CHECK(entry.damaged_blocks.empty());
    Changes changes;
    describe_entry(volume, std::move(entry), changes);
    commit_changes(changes);
  }

  void advance_watermark(VolumeId volume, Sequence watermark) override {
    engine_->advance_watermark(volume, watermark);
    if (!engine_->unlogged_watermarks.empty()) scheduler_->record_activity();
  }

  void record_promise(VolumeId volume, Epoch epoch, DiskId candidate) override {
    commit_change(make_change(OperationCode::kPromise, volume, to_integer(epoch), to_integer(epoch),
                              to_integer(candidate)));
  }

  void accept_prepare(VolumeId volume, PreparedLog log) override {
    Changes changes = {make_change(OperationCode::kAdvanceWatermark, volume, log.keep_through),
                       make_change(OperationCode::kPromise, volume, to_integer(log.epoch))};
    describe_tail(volume, log.start_sequence, log.attachment, {log.tail.begin(), log.tail.end()},
                  changes);
    commit_changes(changes);
  }

  void drop_tail(VolumeId volume) override {
    const CopyState& copy = get_existing_copy(volume).state;
    Changes changes = {make_change(OperationCode::kAdvanceWatermark, volume, copy.watermark)};
    describe_tail(volume, copy.watermark, copy.attachment, {}, changes);
    commit_changes(changes);
  }

  void reload_tail(VolumeId volume) override {
    tasks_.adopt(engine_->tail_reloader.reload_tail(volume));
  }

  void clear_truncation(VolumeId volume) override {
    const CopyState* copy = find_copy(volume);
    if (copy != nullptr && copy->is_truncated)
      commit_change(describe_truncation(volume, Truncation::kNone));
  }

  void write_extents(VolumeId volume, Epoch fill_number, std::vector<Extent> extents,
                     FillProgress progress) override {
    Changes changes;
    changes.reserve(extents.size());
    for (Extent& extent : extents) changes.push_back(describe_extent(volume, std::move(extent)));
    describe_fill(volume, fill_number, progress, changes);
    commit_changes(changes);
  }

  void repair_block(VolumeId volume, DamagedBlock block, Buffer data) override {
    get_existing_copy(volume);
    commit_change(describe_extent(
        volume, {ExtentKind::kData, block.block, 1, block.version, std::move(data)}));
  }

  void set_snapshots(VolumeId volume, const std::vector<Sequence>& snapshots) override {
    Changes changes;
    describe_snapshots(volume, snapshots, changes);
    commit_changes(changes);
  }

  void release_copy(VolumeId volume, Epoch number) override {
    commit_change(make_change(OperationCode::kRelease, volume, to_integer(number)));
  }

  void set_copy_record(VolumeId volume, std::string_view record) override {
    Changes changes;
    describe_copy_record(volume, record, changes);
    commit_changes(changes);
  }

  const std::string& get_owner_record() const override {
    return engine_->copies.get_owner_record();
  }

  void set_owner_record(std::string record) override {
    CHECK_LE(record.size(), kMaxOwnerRecordBytes);
    Changes changes;
    describe_owner_record(record, changes);
    commit_changes(changes);
  }

  void read_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count,
                   std::function<void(ReadResult)> callback, Sequence as_of) override {
    CHECK_LE(block_count, kMaxEntryBlocks);
    scheduler_->record_read(block_count);
    tasks_.adopt(deliver_result(
        volume,
        engine_->reader.read_blocks(get_existing_copy(volume), first_block, block_count, as_of),
        std::move(callback)));
  }

  void scan_blocks(VolumeId volume, ScanRequest request,
                   std::function<void(ScanResult)> callback) override {
    tasks_.adopt(deliver_result(
        volume, engine_->reader.scan_blocks(get_existing_copy(volume), std::move(request)),
        std::move(callback)));
  }

  void get_allocation(VolumeId volume, uint64_t first_block, uint64_t block_count,
                      std::function<void(std::vector<AllocationRun>)> callback,
                      Sequence as_of) override {
    tasks_.adopt(deliver_result(
        volume,
        engine_->reader.get_allocation(get_existing_copy(volume), first_block, block_count, as_of),
        std::move(callback)));
  }

 private:
  Task<> open_engine(StoreOptions options) {
    co_await recover_store(*engine_, runtime_, std::move(options));
    queue_callback([this] { std::exchange(on_opened_, nullptr)({}); });
    if (needs_conversion()) co_return;
    for (auto& [volume, blocks] : std::exchange(engine_->replayed_damage, {}))
      report_damage(volume, std::move(blocks));
    scheduler_ = std::make_unique<Scheduler>(runtime_, *engine_, [this] { record_progress(); });
    record_progress();
    const bool has_adjacent_copies = co_await engine_->reader.load_directories(engine_->copies);
    if (has_adjacent_copies) {
      engine_->table.mark_pages_dirty();
      scheduler_->request_merges();
    }
  }

  Task<> run_probe() {
    co_await engine_->probe_device();
    if (engine_->are_superblocks_outdated()) record_progress();
  }

  const Copy& get_existing_copy(VolumeId volume) const {
    const Copy* copy = engine_->copies.find_copy(volume);
    CHECK(copy != nullptr && copy->state.exists);
    return *copy;
  }

  void commit_change(Change change) {
    Changes changes;
    changes.push_back(std::move(change));
    commit_changes(changes);
  }

  void commit_changes(Changes& changes) {
    CHECK(!needs_conversion());
    engine_->commit_changes(changes, Commit::kMutation);
    scheduler_->record_mutation();
  }

  template <typename Value>
  Task<> deliver_result(VolumeId volume, Task<Value> query, std::function<void(Value)> callback) {
    Value value = co_await query;
    if constexpr (std::is_same_v<Value, ReadResult>) report_damage(volume, value.damaged_blocks);
    if constexpr (std::is_same_v<Value, ScanResult>)
      report_damage(volume, list_damaged_blocks(value.extents));
    queue_callback([callback = std::move(callback), value = std::move(value)]() mutable {
      callback(std::move(value));
    });
  }

  void record_progress() {
    if (scheduler_ == nullptr || std::exchange(is_progress_queued_, true)) return;
    queue_callback([this] {
      is_progress_queued_ = false;
      // An allocation before the write of a prepare would delay it.
      engine_->pool.set_copy_count(engine_->copies.get_copy_count());
      scheduler_->start_checkpoint_if_needed();
      // The copy outlives a handler that destroys the store.
      if (const std::function<void()> on_progress = handlers_.on_progress) on_progress();
    });
  }

  void report_damage(VolumeId volume, std::vector<DamagedBlock> blocks) {
    if (blocks.empty()) return;
    queue_callback([this, volume, blocks = std::move(blocks)] {
      const CopyState* copy = find_copy(volume);
      const auto on_damage_found = handlers_.on_damage_found;
      if (on_damage_found && copy != nullptr && copy->exists) on_damage_found(volume, blocks);
    });
  }

  void record_failure(const Error& error) {
    failure_ = Error{error.code, fmt::format("store {}: {}", path_, error.message)};
    delivery_timer_->start(0s);
  }

  void queue_callback(std::function<void()> callback) {
    if (failure_) return;
    if (callbacks_.empty()) delivery_timer_->start(0s);
    callbacks_.push_back(std::move(callback));
  }

  void deliver_callbacks() {
    const Lifetime::Observer lifetime(lifetime_);
    for (const std::function<void()>& callback : std::exchange(callbacks_, {})) {
      if (failure_) break;
      callback();
      if (lifetime.has_ended()) return;
    }
    if (!failure_) return;
    const Error error = *failure_;
    const Handlers handlers = std::exchange(handlers_, {});
    if (on_opened_) {
      std::exchange(on_opened_, nullptr)(tl::unexpected(error));
    } else if (handlers.on_failed) {
      handlers.on_failed(error);
    }
  }

  Runtime& runtime_;
  std::string path_;
  std::function<void(Result<>)> on_opened_;
  Handlers handlers_;
  std::optional<Error> failure_;
  std::vector<std::function<void()>> callbacks_;
  bool is_progress_queued_ = false;
  std::unique_ptr<Timer> delivery_timer_;
  Lifetime lifetime_;
  std::unique_ptr<Engine> engine_;
  std::unique_ptr<Scheduler> scheduler_;  // Null until the store is open for writing.
  TaskScope tasks_;
};

void LogStructuredStore::collect_metrics(MetricList& metrics) const {
  const Device::Counters& device = engine_->device.get_counters();
  add_metric(metrics, "buddy_store_read_bytes_total", "Bytes read from the device.",
             device.read_bytes);
  add_metric(metrics, "buddy_store_reads_total", "Read operations on the device.",
             device.read_count);
  add_metric(metrics, "buddy_store_written_bytes_total", "Bytes written to the device.",
             device.written_bytes);
  add_metric(metrics, "buddy_store_flushes_total", "Durable writes and syncs.", device.flush_count);
  add_metric(metrics, "buddy_store_checkpoints_total", "Checkpoints completed.",
             scheduler_->get_checkpoint_count());
  add_metric(metrics, "buddy_store_cleaner_moved_bytes_total",
             "Data bytes that the cleaner has moved.",
             engine_->cleaner.get_moved_block_count() * kBlockBytes);
  add_metric(metrics, "buddy_store_defragmented_bytes_total",
             "Data bytes moved to make sequential reads faster.",
             engine_->merger.get_defragmented_block_count() * kBlockBytes);
  add_metric(metrics, "buddy_store_checksum_failures_total",
             "Data block reads that failed their checksum.",
             engine_->reader.get_damaged_block_count());
  add_metric(metrics, "buddy_store_unreadable_blocks_total",
             "Block reads that the device failed repeatedly.", device.unreadable_block_count);
  add_metric(metrics, "buddy_store_repaired_pages_total",
             "Metadata pages restored from their second copy.", engine_->cache.get_repair_count());
  add_metric(metrics, "buddy_store_log_bytes", "Log bytes that a restart would replay.",
             engine_->log.get_length_blocks() * kBlockBytes);
  add_metric(metrics, "buddy_store_live_bytes",
             "Data and metadata bytes that the checkpoint refers to.",
             engine_->table.get_live_blocks() * kBlockBytes);
  add_metric(metrics, "buddy_store_garbage_bytes", "Bytes that the cleaner could reclaim.",
             engine_->table.get_garbage_blocks() * kBlockBytes);
  add_metric(metrics, "buddy_store_file_bytes", "File-system space that the store occupies.",
             engine_->pool.get_footprint_blocks() * kBlockBytes);
}

}  // namespace
}  // namespace storage

std::vector<DamagedBlock> list_damaged_blocks(const std::vector<Extent>& extents) {
  std::vector<DamagedBlock> blocks;
  for (const Extent& extent : extents) {
    if (extent.kind != ExtentKind::kDamaged) continue;
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      blocks.push_back({extent.first_block + index, extent.version});
    }
  }
  return blocks;
}

std::unique_ptr<Store> open_store(Runtime& runtime, StoreOptions options,
                                  std::function<void(Result<>)> on_opened) {
  return std::make_unique<storage::LogStructuredStore>(runtime, std::move(options),
                                                       std::move(on_opened));
}

}  // namespace buddy
