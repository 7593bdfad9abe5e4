#include "storage/device.h"

#include <numeric>

#include <boost/container/small_vector.hpp>

#include "common/log.h"

namespace buddy::storage {
namespace {

constexpr uint64_t kBytesPerDepth = 64 * kKiB;
constexpr int kUnreadableBlockByte = 0xdb;
constexpr uint64_t kRecordsPerYield = 2048;
constexpr int kBlockReadAttempts = 3;
constexpr int kReliabilityReads = 32;
// A drive retries a bad sector itself for 1 to 7 s, and may serve nothing else meanwhile.
constexpr Duration kMinSlowErrorLatency = 100ms;
// The retries of such a block wait for this multiple of its error's latency. The delay then doubles
// up to kMaxBadBlockRetryDelay.
constexpr int kBadBlockRetryDelayFactor = 10;
constexpr Duration kMaxBadBlockRetryDelay = 10min;
constexpr Duration kSpaceRetryInterval = 1s;
constexpr Duration kReadRetryInterval = 100ms;
// Transferring this many blocks costs a device about as much as another read.
constexpr size_t kMaxBridgedBlocks = 7;

// Returns the end of the blocks from `first` on that one read covers. It spans gaps of up to
// max_gap_blocks that lie elsewhere, as after small overwrites of a long write.
size_t find_run_end(std::span<const Location> locations, size_t first, size_t max_gap_blocks) {
  size_t end = first + 1;
  for (size_t index = end;
       index < locations.size() && locations[index] != 0 && index <= end + max_gap_blocks;
       ++index) {
    if (locations[index] == locations[first] + index - first) end = index + 1;
  }
  return end;
}

// For the service time, a long operation counts as several.
uint64_t compute_queue_depth(uint64_t size_bytes) {
  return 1 + size_bytes / (32 * kKiB);
}

void mark_unreadable(const Buffer& block) {
  std::memset(block.data(), kUnreadableBlockByte, kBlockBytes);
}

bool is_aligned(const Buffer& buffer) {
  return reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes == 0;
}

Buffer concatenate_aligned(const std::vector<Buffer>& buffers, size_t size_bytes) {
  Buffer result = Buffer::allocate_aligned(size_bytes);
  std::byte* destination = result.data();
  for (const Buffer& buffer : buffers) {
    std::memcpy(destination, buffer.data(), buffer.size());
    destination += buffer.size();
  }
  return result;
}

}  // namespace

Device::Device(Runtime& runtime, std::unique_ptr<File> file, std::function<void(Error)> on_failed)
    : runtime_(runtime), file_(std::move(file)), on_failed_(std::move(on_failed)) {
  yield_timer_ = runtime.create_timer([this] {
    if (!has_failed_) yield_finished_.notify_all();
  });
  retry_timer_ = runtime.create_timer([this] {
    if (!has_failed_) retry_due_.notify_all();
  });
  read_retry_timer_ = runtime.create_timer([this] {
    if (!has_failed_) read_retry_due_.notify_all();
  });
}

File::Callback Device::track_operation(Completion& completion, uint64_t size_bytes,
                                       OperationTimes* times) {
  std::list<MonotonicTime>& start_times =
      completion.is_bad_block_retry ? retry_start_times_ : start_times_;
  completion.start_time = start_times.insert(start_times.end(), runtime_.get_time());
  completion.times = times;
  completion.size_bytes = size_bytes;
  completion.queue_depth = queue_depth_ += compute_queue_depth(size_bytes);
  completion.background_depth = background_depth_;
  return [this, &completion](const Result<>& result) {
    queue_depth_ -= compute_queue_depth(completion.size_bytes);
    const Duration latency = runtime_.get_time() - *completion.start_time;
    record_latency(completion, latency);
    if (!result) completion.latency = latency;
    (completion.is_bad_block_retry ? retry_start_times_ : start_times_)
        .erase(completion.start_time);
    completion.lacks_space = !result && result.error().code == ErrorCode::kNoSpace;
    if (!result) completion.result = result;
    if (!result && !completion.may_fail && !(completion.lacks_space && completion.may_lack_space)) {
      fail(result.error().code,
           fmt::format("{} at offset_bytes={} failed: {}", completion.operation_name,
                       completion.location * kBlockBytes, result.error().message));
    }
    if (!has_failed_) completion.task.resume();
  };
}

void Device::record_latency(const Completion& completion, Duration latency) {
  if (completion.is_background) {
    const bool is_read = completion.times == &counters_.times.reads;
    const uint64_t depth = completion.background_depth;
    if (is_read) background_limit_.record_read_latency(depth, completion.size_bytes, latency);
    background_limit_.record_background_latency(depth, latency, is_read);
  }
  if (completion.times == nullptr) return;
  if (completion.background_depth == 0)
    background_limit_.record_unloaded_latency(completion.size_bytes, latency);
  ++completion.times->count;
  completion.times->size_bytes += completion.size_bytes;
  completion.times->latency += latency;
  completion.times->service_time += latency / static_cast<int64_t>(completion.queue_depth);
}

Task<> Device::begin_background_operation(uint64_t size_bytes) {
  if (!can_start_background_operation() || background_finished_.has_waiters())
    co_await background_finished_.wait();
  background_depth_ += divide_rounding_up(size_bytes, kBytesPerDepth);
}

void Device::end_background_operation(uint64_t size_bytes) {
  background_depth_ -= divide_rounding_up(size_bytes, kBytesPerDepth);
  while (can_start_background_operation() && background_finished_.has_waiters())
    background_finished_.notify_one();
}

void Device::start_read(Completion& completion, Buffer destination) {
  ++counters_.read_count;
  counters_.read_bytes += destination.size();
  completion.may_fail = true;
  File::Callback callback =
      track_operation(completion, destination.size(),
                      completion.is_bad_block_retry ? nullptr : &counters_.times.reads);
  file_->read(completion.location * kBlockBytes, std::move(destination), std::move(callback));
}

Task<std::vector<Location>> Device::read(Location location, Buffer destination,
                                         IoPriority priority) {
  if (const auto bad_block = bad_blocks_.lower_bound(location);
      bad_block != bad_blocks_.end() &&
      bad_block->first < location + destination.size() / kBlockBytes) {
    co_return co_await read_around_bad_blocks(location, destination, priority);
  }
  const bool is_background = priority == IoPriority::kBackground;
  if (is_background) co_await begin_background_operation(destination.size());
  Completion completion{.location = location, .is_background = is_background};
  start_read(completion, destination);
  co_await completion;
  std::vector<Location> unreadable;
  if (!completion.result)
    unreadable = co_await read_blocks_singly(location, destination, completion.latency);
  if (is_background) end_background_operation(destination.size());
  co_return unreadable;
}

Task<std::vector<Location>> Device::read_around_bad_blocks(Location location, Buffer destination,
                                                           IoPriority priority) {
  const Location end_location = location + destination.size() / kBlockBytes;
  std::vector<Task<std::vector<Location>>> reads;
  for (Location first = location, end = 0; first < end_location; first = end) {
    const auto bad_block = bad_blocks_.lower_bound(first);
    end = bad_block == bad_blocks_.end() ? end_location : std::min(bad_block->first, end_location);
    const bool is_bad = end == first;
    if (is_bad) ++end;
    const Buffer part =
        destination.slice((first - location) * kBlockBytes, (end - first) * kBlockBytes);
    reads.push_back(is_bad ? retry_bad_block(first, part) : read(first, part, priority));
  }
  std::vector<Location> all_unreadable;
  for (auto& part_read : reads) {
    const std::vector<Location> unreadable = co_await part_read;
    all_unreadable.insert(all_unreadable.end(), unreadable.begin(), unreadable.end());
  }
  co_return all_unreadable;
}

Task<std::vector<Location>> Device::retry_bad_block(Location location, Buffer destination) {
  if (BadBlock& bad_block = bad_blocks_.at(location); runtime_.get_time() >= bad_block.retry_time) {
    // Other reads do not join this retry.
    bad_block.retry_time = MonotonicTime::max();
    Completion completion{.location = location, .is_bad_block_retry = true};
    start_read(completion, destination);
    co_await completion;
    if (completion.result) {
      bad_blocks_.erase(location);
      co_return std::vector<Location>();
    }
    record_unreadable_block(location, completion.result.error(), completion.latency);
  }
  mark_unreadable(destination);
  co_return std::vector<Location>(1, location);
}

void Device::record_unreadable_block(Location location, const Error& error,
                                     Duration error_latency) {
  log_event(LogLevel::kWarning, "store_block_unreadable", "offset_bytes={} error=\"{}\"",
            location * kBlockBytes, error.message);
  ++counters_.unreadable_block_count;
  if (error_latency < kMinSlowErrorLatency) return forget_bad_blocks(location, 1);
  BadBlock& bad_block = bad_blocks_[location];
  bad_block.retry_delay = std::max(kBadBlockRetryDelayFactor * error_latency,
                                   std::min(2 * bad_block.retry_delay, kMaxBadBlockRetryDelay));
  bad_block.retry_time = runtime_.get_time() + bad_block.retry_delay;
}

void Device::forget_bad_blocks(Location location, uint64_t block_count) {
  bad_blocks_.erase(bad_blocks_.lower_bound(location),
                    bad_blocks_.lower_bound(location + block_count));
}

Task<std::optional<size_t>> Device::read_valid_copy(std::span<const Location> copies,
                                                    Buffer destination,
                                                    std::function<bool(ByteSpan)> is_valid,
                                                    IoPriority priority) {
  // It starts with the first retry, because a background read may queue behind others.
  std::optional<std::list<MonotonicTime>::iterator> start_time;
  std::optional<size_t> valid_index;
  while (true) {
    std::optional<Location> unreadable_copy;
    for (size_t index = 0; index < copies.size() && !valid_index; ++index) {
      const std::vector<Location> unreadable = co_await read(copies[index], destination, priority);
      if (!unreadable.empty()) {
        unreadable_copy = copies[index];
      } else if (is_valid(destination.span())) {
        valid_index = index;
      }
    }
    if (valid_index || !unreadable_copy) break;
    if (!are_read_retries_enabled_) {
      co_await fail(
          ErrorCode::kIoError,
          fmt::format("the metadata at offset_bytes={} is unreadable, and has no other valid copy",
                      *unreadable_copy * kBlockBytes));
    }
    if (!start_time) start_time = start_times_.insert(start_times_.end(), runtime_.get_time());
    if (!read_retry_timer_->is_started()) read_retry_timer_->start(kReadRetryInterval);
    co_await read_retry_due_.wait();
    // The store is hung until one of them is readable, so a delay would protect nothing.
    for (const Location copy : copies) forget_bad_blocks(copy, 1);
  }
  if (start_time) start_times_.erase(*start_time);
  co_return valid_index;
}

Task<Device::ReadOutcome> Device::try_read(Location location, Buffer destination) {
  Completion completion{.location = location};
  start_read(completion, std::move(destination));
  co_await completion;
  co_return ReadOutcome{completion.result, completion.latency};
}

// A block counts as unreadable only if it keeps failing while the device is otherwise reliable, so
// that a fault of the whole device is not recorded as lost data.
Task<std::vector<Location>> Device::read_blocks_singly(Location location, Buffer destination,
                                                       Duration error_latency) {
  std::vector<Location> suspects(destination.size() / kBlockBytes);
  std::iota(suspects.begin(), suspects.end(), location);
  std::vector<Location> unreadable;
  const int attempt_count = error_latency < kMinSlowErrorLatency ? kBlockReadAttempts : 1;
  // The blocks share each attempt and the check, so a run of bad sectors takes no longer than one.
  for (int attempt = 1; attempt <= attempt_count && !suspects.empty(); ++attempt) {
    if (attempt == attempt_count) co_await check_device_reliable();
    std::vector<std::pair<Location, Task<ReadOutcome>>> reads;
    reads.reserve(suspects.size());
    for (const Location block : std::exchange(suspects, {})) {
      // Another read may have found it meanwhile.
      if (bad_blocks_.contains(block)) {
        unreadable.push_back(block);
      } else {
        reads.emplace_back(block, try_read(block, get_block(destination, block - location)));
      }
    }
    for (auto& block_read : reads) {
      Task<ReadOutcome>& task = block_read.second;
      const ReadOutcome outcome = co_await task;
      if (outcome.result) continue;
      (attempt < attempt_count ? suspects : unreadable).push_back(block_read.first);
      if (attempt == attempt_count && !bad_blocks_.contains(block_read.first))
        record_unreadable_block(block_read.first, outcome.result.error(), outcome.latency);
    }
  }
  for (const Location block : unreadable) mark_unreadable(get_block(destination, block - location));
  co_return unreadable;
}

Task<> Device::check_device_reliable() {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  // The first superblock may lie in a bad sector itself.
  Location location = kSuperblockLocations[1];
  if (!bad_blocks_.contains(kSuperblockLocations[0])) {
    const ReadOutcome outcome = co_await try_read(kSuperblockLocations[0], block);
    if (outcome.result) location = kSuperblockLocations[0];
  }
  for (int count = 0; count < kReliabilityReads; ++count) {
    const ReadOutcome outcome = co_await try_read(location, block);
    if (!outcome.result) {
      co_await fail(ErrorCode::kIoError,
                    "the device is unreliable: " + outcome.result.error().message);
    }
  }
}

Task<bool> Device::write_if_space(Location location, ByteSpan content) {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  std::memset(copy_bytes(content, block.data()), 0, kBlockBytes - content.size());
  counters_.written_bytes += kBlockBytes;
  ++counters_.flush_count;
  Completion completion{.operation_name = "write", .location = location, .may_lack_space = true};
  file_->write(location * kBlockBytes, {block}, /*is_durable=*/true,
               track_operation(completion, kBlockBytes, &counters_.times.durable_writes));
  co_await completion;
  if (!completion.lacks_space) forget_bad_blocks(location, 1);
  co_return !completion.lacks_space;
}

Task<> Device::test_block(Location location) {
  if (has_failed_ || test_depth_ == kMaxTestDepth) co_return;
  ++test_depth_;
  co_await write_if_space(location, ByteSpan());
  ++counters_.times.durable_writes.test_count;
  // The block holds nothing, so an error loses nothing.
  static_cast<void>(co_await try_read(location, Buffer::allocate_aligned(kBlockBytes)));
  ++counters_.times.reads.test_count;
  --test_depth_;
}

Task<> Device::write(Location location, std::vector<Buffer> buffers, bool is_durable) {
  if (has_failed_) co_await std::suspend_always();
  size_t size_bytes = 0;
  for (const Buffer& buffer : buffers) size_bytes += buffer.size();
  if (!std::ranges::all_of(buffers, is_aligned)) {
    buffers.assign(1, concatenate_aligned(buffers, size_bytes));
  }
  counters_.written_bytes += size_bytes;
  counters_.flush_count += is_durable ? 1 : 0;
  for (bool is_retry = false;; is_retry = true) {
    // A write that waits for space must not hold up background reads, for which queries may wait.
    if (!is_durable) co_await begin_background_operation(size_bytes);
    Completion completion{.operation_name = "write",
                          .location = location,
                          .may_lack_space = are_write_retries_enabled_,
                          .is_background = !is_durable};
    file_->write(location * kBlockBytes, buffers, is_durable,
                 track_operation(completion, size_bytes,
                                 is_durable ? &counters_.times.durable_writes : nullptr));
    co_await completion;
    if (!is_durable) end_background_operation(size_bytes);
    waiting_write_count_ -= is_retry ? 1 : 0;
    if (!completion.lacks_space) break;
    ++waiting_write_count_;
    co_await wait_for_space();
  }
  // A drive remaps a bad sector when it is written.
  forget_bad_blocks(location, size_bytes / kBlockBytes);
}

Task<> Device::sync() {
  ++counters_.flush_count;
  Completion completion{.operation_name = "sync"};
  file_->sync(track_operation(completion));
  co_await completion;
}

Task<bool> Device::allocate(Location location, uint64_t block_count) {
  Completion completion{.operation_name = "allocate", .location = location, .may_lack_space = true};
  file_->allocate(location * kBlockBytes, block_count * kBlockBytes, track_operation(completion));
  co_await completion;
  co_return !completion.lacks_space;
}

Task<> Device::deallocate(Location location, uint64_t block_count) {
  // Splitting an extent can need space. The range then just stays allocated.
  Completion completion{
      .operation_name = "deallocate", .location = location, .may_lack_space = true};
  file_->deallocate(location * kBlockBytes, block_count * kBlockBytes, track_operation(completion));
  co_await completion;
}

Task<> Device::yield_periodically(uint64_t record_count) {
  unyielded_record_count_ += record_count;
  if (unyielded_record_count_ < kRecordsPerYield) co_return;
  unyielded_record_count_ = 0;
  // A zero delay would run again before the loop polls for events.
  if (!yield_timer_->is_started()) yield_timer_->start(1us);
  co_await yield_finished_.wait();
}

Task<> Device::wait_for_space() {
  if (!retry_timer_->is_started()) retry_timer_->start(kSpaceRetryInterval);
  co_await retry_due_.wait();
}

std::suspend_always Device::fail(ErrorCode code, std::string message) {
  if (!std::exchange(has_failed_, true)) on_failed_({code, std::move(message)});
  return {};
}

Duration Device::get_oldest_io_age() const {
  return start_times_.empty() ? Duration::zero() : runtime_.get_time() - start_times_.front();
}

Task<std::set<Location>> read_locations(Device& device, std::span<const Location> locations,
                                        Buffer destination, IoPriority priority) {
  // A replaced block may lie in a bad sector, which would then delay every read across it.
  const size_t max_gap_blocks =
      device.get_counters().unreadable_block_count == 0 ? kMaxBridgedBlocks : 0;
  boost::container::small_vector<Task<std::vector<Location>>, 1> reads;
  // The blocks in the gaps are read here, and replace what the runs have read in their place.
  std::vector<size_t> gap_indexes;
  std::vector<Location> gap_locations;
  for (size_t first = 0, end = 1; first < locations.size(); first = end++) {
    if (locations[first] == 0) continue;
    end = find_run_end(locations, first, max_gap_blocks);
    for (size_t index = first; index < end; ++index) {
      if (locations[index] == locations[first] + index - first) continue;
      gap_indexes.push_back(index);
      gap_locations.push_back(locations[index]);
    }
    reads.push_back(device.read(locations[first],
                                destination.slice(first * kBlockBytes, (end - first) * kBlockBytes),
                                priority));
  }
  std::set<Location> all_unreadable;
  Buffer gap_data;
  if (!gap_locations.empty()) {
    gap_data = Buffer::allocate_aligned(gap_locations.size() * kBlockBytes);
    all_unreadable = co_await read_locations(device, gap_locations, gap_data, priority);
  }
  for (auto& read : reads) {
    const std::vector<Location> unreadable = co_await read;
    for (const Location location : unreadable) {
      if (std::ranges::count(locations, location) > 0) all_unreadable.insert(location);
    }
  }
  for (size_t index = 0; index < gap_indexes.size(); ++index) {
    copy_bytes(get_block(gap_data, index).span(),
               destination.data() + gap_indexes[index] * kBlockBytes);
  }
  co_return all_unreadable;
}

}  // namespace buddy::storage
