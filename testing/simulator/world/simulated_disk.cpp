#include "simulator/world/simulated_disk.h"

#include <utility>

#include "common/check.h"

namespace buddy {
namespace {

void check_alignment(uint64_t value) {
  CHECK_EQ(value % kBlockBytes, 0U);
}

void check_alignment(const Buffer& buffer) {
  check_alignment(buffer.size());
  check_alignment(reinterpret_cast<uintptr_t>(buffer.data()));
}

}  // namespace

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::shared_ptr<FileRecord> record)
      : disk_(disk),
        record_(std::move(record)),
        initial_size_bytes_(record_->content.get_size_bytes()) {
    record_->open_file = this;
  }
  ~OpenFile() override { close(); }

  // Cancels every callback. Each operation in flight may still take effect, but not durably.
  void close() {
    if (record_->open_file != this) return;
    record_->open_file = nullptr;
    for (auto& [number, operation] : std::exchange(operations_, {})) {
      if (operation->apply && disk_.queue_.get_random().generate_bool(0.75)) {
        operation->apply(/*is_successful=*/false);
      }
    }
  }

  uint64_t get_initial_size_bytes() const override { return initial_size_bytes_; }

  void read(uint64_t offset_bytes, Buffer destination, Callback callback) override {
    check_alignment(offset_bytes);
    check_alignment(destination);
    ++disk_.counters_.read_count;
    disk_.counters_.read_bytes += destination.size();
    const uint64_t size_bytes = destination.size();
    if (record_->content.has_bad_sector(offset_bytes, size_bytes)) {
      callback = [callback = std::move(callback)](const Result<>&) {
        callback(make_error(ErrorCode::kIoError, "simulated bad sector"));
      };
      ++disk_.counters_.bad_sector_read_count;
      const DiskConditions& conditions = disk_.conditions_;
      submit(std::move(callback), /*needs_space=*/false, size_bytes, nullptr, /*is_read=*/false,
             conditions.read_error_latency);
      if (conditions.is_blocked_by_read_errors)
        disk_.next_admission_time_ += conditions.read_error_latency;
      return;
    }
    submit(
        std::move(callback), /*needs_space=*/false, size_bytes,
        [this, offset_bytes, destination = std::move(destination)](bool is_successful) {
          if (is_successful) record_->content.read(offset_bytes, destination.span());
        },
        /*is_read=*/true);
  }

  void write(uint64_t offset_bytes, std::vector<Buffer> buffers, bool is_durable,
             Callback callback) override {
    check_alignment(offset_bytes);
    uint64_t size_bytes = 0;
    for (const Buffer& buffer : buffers) {
      check_alignment(buffer);
      size_bytes += buffer.size();
    }
    ++disk_.counters_.write_count;
    disk_.counters_.written_bytes += size_bytes;
    submit(std::move(callback), needs_space(offset_bytes, size_bytes), size_bytes,
           [this, offset_bytes, is_durable, buffers = std::move(buffers)](bool is_successful) {
             record_->content.write(offset_bytes, buffers, is_durable && is_successful);
           });
  }

  void sync(Callback callback) override {
    ++disk_.counters_.sync_count;
    submit(std::move(callback), /*needs_space=*/false, /*transfer_bytes=*/0,
           [this, change_count = record_->content.get_change_count()](bool is_successful) {
             if (is_successful) record_->content.sync_through(change_count);
           });
  }

  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) override {
    check_alignment(offset_bytes | size_bytes);
    submit(std::move(callback), needs_space(offset_bytes, size_bytes), /*transfer_bytes=*/0,
           [=, this](bool) { record_->content.allocate(offset_bytes, size_bytes); });
  }

  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) override {
    check_alignment(offset_bytes | size_bytes);
    submit(std::move(callback), /*needs_space=*/false, /*transfer_bytes=*/0,
           [=, this](bool) { record_->content.deallocate(offset_bytes, size_bytes); });
  }

 private:
  struct Operation {
    uint64_t number;
    // Takes effect on the content. Empty once it has, or if the operation has no effect.
    std::function<void(bool is_successful)> apply;
    Callback callback;
    Result<> result;
    bool is_read = false;
  };

  bool needs_space(uint64_t offset_bytes, uint64_t size_bytes) const {
    const uint64_t max_bytes = disk_.conditions_.max_file_bytes;
    const bool is_full =
        disk_.conditions_.is_full ||
        (max_bytes > 0 && record_->content.get_allocated_bytes() + size_bytes > max_bytes);
    return is_full && !record_->content.is_allocated(offset_bytes, size_bytes);
  }

  void submit(Callback callback, bool needs_space, uint64_t transfer_bytes,
              std::function<void(bool)> apply, bool is_read = false, Duration extra_latency = {}) {
    if (record_->open_file != this) return;
    Random& random = disk_.queue_.get_random();
    const DiskConditions& conditions = disk_.conditions_;
    auto operation = std::make_shared<Operation>(
        Operation{++operation_count_, std::move(apply), std::move(callback), {}, is_read});
    if (needs_space) {
      operation->result = make_error(ErrorCode::kNoSpace, "simulated disk is full");
      operation->apply = nullptr;
    } else if (random.generate_bool(conditions.error_probability) ||
               operation->number == conditions.failing_operation_number) {
      operation->result = make_error(ErrorCode::kIoError, "simulated input/output error");
      if (is_read) record_->content.record_read_fault();
      if (random.generate_bool(0.5)) operation->apply = nullptr;
    }
    operations_.emplace(operation->number, operation);
    const Duration latency =
        random.generate_between(conditions.minimum_latency, conditions.maximum_latency);
    // The effect precedes the callback by a random time, as it does on a device with a queue.
    const Duration effect_delay = random.generate_between(0s, latency);
    disk_.queue_.schedule(disk_.admit_operation(transfer_bytes) + extra_latency + effect_delay,
                          [=, this, weak = std::weak_ptr(operation)] {
                            if (!weak.expired()) execute(weak, latency - effect_delay);
                          });
  }

  // Only `operations_` owns an operation, so an expired `weak` may mean that `this` is destroyed.
  void execute(const std::weak_ptr<Operation>& weak, Duration completion_delay) {
    const auto operation = weak.lock();
    if (disk_.conditions_.is_hung && !(operation->is_read && disk_.conditions_.are_reads_exempt)) {
      disk_.hung_operations_.emplace_back([=, this] {
        if (!weak.expired()) execute(weak, completion_delay);
      });
      return;
    }
    if (operation->apply) std::exchange(operation->apply, nullptr)(operation->result.has_value());
    const auto complete = [this, weak] {
      const auto completed = weak.lock();
      if (!completed) return;
      operations_.erase(completed->number);
      if (record_->is_removed) {
        completed->result = make_error(ErrorCode::kIoError, "the file was removed");
      }
      completed->callback(std::move(completed->result));
    };
    disk_.queue_.schedule(completion_delay, complete, &disk_.group_);
  }

  SimulatedDisk& disk_;
  std::shared_ptr<FileRecord> record_;
  uint64_t initial_size_bytes_;
  std::map<uint64_t, std::shared_ptr<Operation>> operations_;
  uint64_t operation_count_ = 0;
};

Result<std::unique_ptr<File>> SimulatedDisk::open_file(const std::string& path) {
  std::shared_ptr<FileRecord>& record = files_[path];
  if (!record) record = std::make_shared<FileRecord>();
  if (record->open_file != nullptr) {
    return make_error(ErrorCode::kFailedPrecondition, "file {} is already open", path);
  }
  return std::make_unique<OpenFile>(*this, record);
}

Result<> SimulatedDisk::rename_file(const std::string& old_path, const std::string& new_path) {
  auto node = files_.extract(old_path);
  if (!node) return make_error(ErrorCode::kNotFound, "file {} does not exist", old_path);
  files_[new_path] = std::move(node.mapped());
  return {};
}

void SimulatedDisk::remove_file(const std::string& path) {
  if (const auto node = files_.extract(path)) node.mapped()->is_removed = true;
}

void SimulatedDisk::set_conditions(const DiskConditions& conditions) {
  conditions_ = conditions;
  if (conditions.is_hung) return;
  for (auto& operation : std::exchange(hung_operations_, {})) {
    queue_.schedule(queue_.get_random().generate_between(0s, conditions.maximum_latency),
                    std::move(operation));
  }
}

Duration SimulatedDisk::admit_operation(uint64_t size_bytes) {
  const auto get_duration = [](uint64_t amount, uint64_t rate) {
    return rate == 0 ? Duration::zero() : Duration(amount * Duration(1s).count() / rate);
  };
  const Duration now = queue_.get_time();
  const Duration admission_time = std::max(now, next_admission_time_);
  next_admission_time_ =
      admission_time + std::max(get_duration(1, conditions_.operations_per_second),
                                get_duration(size_bytes, conditions_.bytes_per_second));
  counters_.busy_time += next_admission_time_ - admission_time;
  return admission_time - now;
}

FileContent* SimulatedDisk::find_file(const std::string& path) {
  const auto iterator = files_.find(path);
  return iterator == files_.end() ? nullptr : &iterator->second->content;
}

void SimulatedDisk::lose_power() {
  for (auto& [path, record] : files_) {
    if (record->open_file != nullptr) record->open_file->close();
    record->content.lose_unsynced_changes(queue_.get_random());
  }
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() {
  Snapshot snapshot;
  for (const auto& [path, record] : files_) {
    (snapshot[path] = record->content).lose_unsynced_changes(queue_.get_random());
  }
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  for (const auto& [path, record] : files_) CHECK(record->open_file == nullptr);
  files_.clear();
  for (const auto& [path, content] : snapshot) {
    files_[path] = std::make_shared<FileRecord>(FileRecord{content});
  }
}

}  // namespace buddy
