#pragma once

#include <list>
#include <map>
#include <set>

#include "runtime/runtime.h"
#include "storage/background_limit.h"
#include "storage/device_times.h"
#include "storage/format.h"
#include "storage/task.h"

namespace buddy::storage {

enum class IoPriority { kForeground, kBackground };

// Like two batches of the log with their intent records.
inline constexpr uint64_t kMaxTestDepth = 4;

// The store's file, in blocks and with awaitable operations. Any error fails the device, except a
// full file system and unreadable blocks. After a failure no operation finishes any more, so tasks
// need no error paths: they stay suspended until they are destroyed.
class Device {
 public:
  struct Counters {
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t flush_count = 0;
    uint64_t unreadable_block_count = 0;
    DeviceTimes times;
  };

  Device(Runtime& runtime, std::unique_ptr<File> file, std::function<void(Error)> on_failed);

  // Returns the locations that are unreadable. Their part of `destination` gets a non-zero pattern,
  // so a caller that verifies checksums may ignore the result. If reads of the superblock fail
  // too, the device fails instead. A block whose error took long is reported without a read until
  // its retry is due, or it is written.
  Task<std::vector<Location>> read(Location location, Buffer destination,
                                   IoPriority priority = IoPriority::kForeground);
  // Reads the copies of one block in turn, and returns the index of the first valid one. Returns
  // nothing only if all were readable. Otherwise it retries, and counts as one running operation
  // meanwhile, so that a lasting error appears as a hang.
  Task<std::optional<size_t>> read_valid_copy(std::span<const Location> copies, Buffer destination,
                                              std::function<bool(ByteSpan)> is_valid,
                                              IoPriority priority = IoPriority::kForeground);
  // Copies the buffers if any is unaligned. A write that is not durable is a background operation.
  Task<> write(Location location, std::vector<Buffer> buffers, bool is_durable);
  // Durably writes `content`, padded to one block, or returns false if the file system is full.
  Task<bool> write_if_space(Location location, ByteSpan content);
  // Durably writes zeros to one block and reads it, unless kMaxTestDepth such tests are running.
  Task<> test_block(Location location);
  Task<> sync();
  // Returns false if the file system is full.
  Task<bool> allocate(Location location, uint64_t block_count);
  Task<> deallocate(Location location, uint64_t block_count);

  // Bounds the background operations in flight, as does BackgroundLimit.
  void set_background_depth(uint64_t depth) { max_background_depth_ = depth; }
  // Lets the event loop run other work once the callers have processed a few thousand records.
  Task<> yield_periodically(uint64_t record_count);
  // Returns when an operation that found the file system full should be repeated.
  Task<> wait_for_space();
  // Makes writes wait for space. Before this call, a full file system is a failure.
  void enable_write_retries() { are_write_retries_enabled_ = true; }
  // Makes read_valid_copy retry. Before this call, it fails the device with kIoError instead.
  void enable_read_retries() { are_read_retries_enabled_ = true; }

  bool is_write_waiting_for_space() const { return waiting_write_count_ > 0; }

  // Awaiting the result suspends the caller permanently.
  std::suspend_always fail(ErrorCode code, std::string message);
  bool has_failed() const { return has_failed_; }

  uint64_t get_initial_size_bytes() const { return file_->get_initial_size_bytes(); }
  bool is_idle() const { return !has_failed_ && start_times_.empty(); }
  Duration get_oldest_io_age() const;
  const Counters& get_counters() const { return counters_; }

 private:
  struct Completion : std::suspend_always {
    void await_suspend(std::coroutine_handle<> caller) { task = caller; }

    const char* operation_name = nullptr;
    Location location = 0;
    bool may_lack_space = false;
    bool may_fail = false;
    bool lacks_space = false;
    bool is_background = false;
    // Its latency says nothing about the device, so get_oldest_io_age() ignores it.
    bool is_bad_block_retry = false;
    Result<> result;
    std::list<MonotonicTime>::iterator start_time;
    Duration latency{};  // Only if it has failed.
    OperationTimes* times = nullptr;
    uint64_t size_bytes = 0;
    uint64_t queue_depth = 0;       // At its start, including itself.
    uint64_t background_depth = 0;  // The same.
    std::coroutine_handle<> task;
  };

  struct ReadOutcome {
    Result<> result;
    Duration latency{};  // Only of an error.
  };

  struct BadBlock {
    MonotonicTime retry_time{};
    Duration retry_delay{};
  };

  // Adds the operation to `times`, unless that is null.
  File::Callback track_operation(Completion& completion, uint64_t size_bytes = 0,
                                 OperationTimes* times = nullptr);
  void record_latency(const Completion& completion, Duration latency);
  bool can_start_background_operation() const {
    return background_depth_ < std::min(max_background_depth_, background_limit_.get_depth());
  }
  Task<> begin_background_operation(uint64_t size_bytes);
  void end_background_operation(uint64_t size_bytes);
  void start_read(Completion& completion, Buffer destination);
  Task<ReadOutcome> try_read(Location location, Buffer destination);
  Task<std::vector<Location>> read_blocks_singly(Location location, Buffer destination,
                                                 Duration error_latency);
  Task<std::vector<Location>> read_around_bad_blocks(Location location, Buffer destination,
                                                     IoPriority priority);
  Task<std::vector<Location>> retry_bad_block(Location location, Buffer destination);
  void record_unreadable_block(Location location, const Error& error, Duration error_latency);
  void forget_bad_blocks(Location location, uint64_t block_count);
  Task<> check_device_reliable();

  Runtime& runtime_;
  std::unique_ptr<File> file_;
  std::function<void(Error)> on_failed_;
  bool has_failed_ = false;
  bool are_write_retries_enabled_ = false;
  bool are_read_retries_enabled_ = false;
  size_t waiting_write_count_ = 0;
  std::list<MonotonicTime> start_times_;
  std::list<MonotonicTime> retry_start_times_;  // See Completion::is_bad_block_retry.
  // The unreadable blocks whose errors are too slow to repeat for every read.
  std::map<Location, BadBlock> bad_blocks_;
  Counters counters_;
  uint64_t queue_depth_ = 0;
  uint64_t test_depth_ = 0;
  uint64_t max_background_depth_ = kMaxBackgroundDepth;
  uint64_t background_depth_ = 0;
  BackgroundLimit background_limit_;
  Condition background_finished_;
  uint64_t unyielded_record_count_ = 0;
  Condition yield_finished_;
  std::unique_ptr<Timer> yield_timer_;
  Condition retry_due_;
  std::unique_ptr<Timer> retry_timer_;
  Condition read_retry_due_;
  std::unique_ptr<Timer> read_retry_timer_;
};

// Reads locations[i] into block i of `destination`, with one operation per run of mostly
// consecutive locations. Blocks whose location is 0 are left unchanged. Returns the locations that
// are unreadable.
Task<std::set<Location>> read_locations(Device& device, std::span<const Location> locations,
                                        Buffer destination, IoPriority priority);

}  // namespace buddy::storage
