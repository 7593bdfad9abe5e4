#include "runtime/direct_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <chrono>

#include "common/log.h"
#include "common/recycling_allocator.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_extents.h"
#include "runtime/file_system.h"
#include "runtime/loop_context.h"
#include "runtime/send_queue.h"

namespace buddy {
namespace {

// Reads check the file's path this often. Writes and syncs need a check that follows their start.
constexpr Duration kPathCheckInterval = 500ms;
// An extension adds this fraction of the file's size as a hole, so that extensions are rare.
constexpr uint64_t kExtensionDivisor = 8;
constexpr std::byte kMarkerByte{0xa5};
constexpr int kDeallocationFlags = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

using FileStatus = struct statx;

// Asking for a timestamp too would make the kernel update it, and the inode, at the next write.
bool read_status(const std::string& path, FileStatus& status) {
  return statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_SIZE, &status) == 0;
}

// Otherwise, as on tmpfs, io_uring passes every read to a worker thread by itself. The read lies
// beyond the end of every file, so it does not reach the device.
bool supports_nonblocking_reads(const FileDescriptor& file) {
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  const iovec vector{block.data(), block.size()};
  return preadv2(file.get(), &vector, 1, off_t{1} << 62, RWF_NOWAIT) == 0;
}

struct FileState {
  // Fails from the moment at which `path` no longer names this file with its content.
  // `start_check_count` is the value of check_count at the start of the request.
  const Result<>& check_path(bool is_read, uint64_t start_check_count) {
    if (!path_result || check_count > start_check_count) return path_result;
    const auto now = std::chrono::steady_clock::now();
    if (is_read && now < path_check_time + kPathCheckInterval) return path_result;
    path_check_time = now;
    ++check_count;
    FileStatus current{};
    const char* change = nullptr;
    if (!read_status(path, current)) {
      if (errno == ENOENT || errno == ENOTDIR) change = "removed";
    } else if (std::tie(current.stx_ino, current.stx_dev_major, current.stx_dev_minor) !=
               std::tie(status.stx_ino, status.stx_dev_major, status.stx_dev_minor)) {
      change = "replaced";
    } else if (std::exchange(status.stx_size, current.stx_size) > current.stx_size) {
      change = "truncated";
    }
    if (change != nullptr) record_change(change);
    return path_result;
  }

  void record_change(const char* change) {
    path_result = make_error(ErrorCode::kIoError, "{} was {} while it was open", path, change);
  }

  Ring& ring;
  std::string path;
  FileDescriptor descriptor;  // Closed when the File is destroyed.
  FileStatus status{};
  bool has_nonblocking_reads = false;
  Result<> path_result;
  std::chrono::steady_clock::time_point path_check_time;
  uint64_t check_count = 0;
  // The size of a file with allocations exceeds the end of each request. See Extension.
  bool has_allocations = false;
  // The running requests that may raise the size, because no Extension has done so for them.
  size_t extending_request_count = 0;
  // Set during an Extension: the starts and completions that wait for it.
  std::optional<std::vector<std::function<void()>>> deferred_actions;
};

enum class Action { kRead, kWrite, kSync, kAllocate, kDeallocate };

struct RequestParameters {
  Action action;
  int flags = 0;
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;  // For kAllocate and kDeallocate.
  std::vector<Buffer> buffers;
  File::Callback callback;
  bool is_extension_step = false;
};

// One call of File, which takes several io_uring requests after a short transfer.
class Request : public std::enable_shared_from_this<Request> {
 public:
  Request(std::shared_ptr<FileState> file, RequestParameters parameters)
      : file_(std::move(file)),
        parameters_(std::move(parameters)),
        start_check_count_(file_->check_count) {
    for (const Buffer& buffer : parameters_.buffers) remaining_.append(buffer.span());
  }

  void start() {
    const auto prepare = [this](io_uring_sqe* entry) { prepare_entry(entry); };
    if (parameters_.action == Action::kRead && file_->has_nonblocking_reads) {
      file_->ring.start_read(operation_, shared_from_this(), prepare);
    } else {
      file_->ring.start(operation_, shared_from_this(), prepare);
    }
  }

 private:
  void prepare_entry(io_uring_sqe* entry) {
    const int descriptor = file_->descriptor.get();
    const std::span<iovec> vectors = remaining_.get_front();
    const uint64_t offset_bytes = parameters_.offset_bytes;
    switch (parameters_.action) {
      case Action::kRead:
        return io_uring_prep_readv(entry, descriptor, vectors.data(), vectors.size(), offset_bytes);
      case Action::kWrite:
        return io_uring_prep_writev2(entry, descriptor, vectors.data(), vectors.size(),
                                     offset_bytes, parameters_.flags);
      case Action::kSync:
        return io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
      case Action::kAllocate:
      case Action::kDeallocate:
        return io_uring_prep_fallocate(entry, descriptor, parameters_.flags, offset_bytes,
                                       parameters_.size_bytes);
    }
  }

  void handle_result(int result) {
    if (!file_->descriptor.is_open()) return;
    if (result == -EINTR || result == -EAGAIN) return start();
    // XFS needs free space for the whole range, even if all of it is already allocated.
    if ((result == -ENOSPC || result == -EDQUOT) && parameters_.action == Action::kAllocate &&
        is_range_allocated(file_->descriptor, parameters_.offset_bytes, parameters_.size_bytes)) {
      return finish();
    }
    if (result < 0) return fail(-result);
    remaining_.consume(result);
    parameters_.offset_bytes += result;
    if (remaining_.empty()) return finish();
    if (result > 0 && result % kBlockBytes == 0) return start();
    // A read also stops short before a bad sector.
    if (parameters_.action != Action::kRead || !is_past_end_of_file()) return fail(EIO);
    for (const iovec& vector : remaining_.get_front()) {
      std::memset(vector.iov_base, 0, vector.iov_len);
    }
    finish();
  }

  bool is_past_end_of_file() const {
    struct stat status {};
    return fstat(file_->descriptor.get(), &status) == 0 &&
           parameters_.offset_bytes >= static_cast<uint64_t>(status.st_size);
  }

  void finish() {
    if (parameters_.is_extension_step) return parameters_.callback({});
    if (file_->deferred_actions && parameters_.action != Action::kRead) {
      return file_->deferred_actions->push_back([self = shared_from_this()] { self->finish(); });
    }
    parameters_.callback(
        file_->check_path(parameters_.action == Action::kRead, start_check_count_));
  }

  void fail(int error_number) {
    static constexpr std::array kActionNames = {"read", "write", "sync", "allocate", "deallocate"};
    const bool is_full = error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
    parameters_.callback(make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kIoError,
                                    "cannot {} {} at offset_bytes={}: {}",
                                    kActionNames[to_integer(parameters_.action)], file_->path,
                                    parameters_.offset_bytes, describe_errno(error_number)));
  }

  std::shared_ptr<FileState> file_;
  RequestParameters parameters_;
  const uint64_t start_check_count_;
  IoVectorList remaining_;
  RingOperation operation_{[this](const Completion& done) { handle_result(done.result); }};
};

void submit_request(const std::shared_ptr<FileState>& file, RequestParameters parameters) {
  std::allocate_shared<Request>(RecyclingAllocator<Request>(), file, std::move(parameters))
      ->start();
}

// Raises the file's size beyond end_bytes. That would hide a truncation from check_path, so it
// first appends a marker block, and afterwards verifies that the marker lies at the former size.
// If a step fails, as on a full file system, the size stays lower.
class Extension : public std::enable_shared_from_this<Extension> {
 public:
  Extension(std::shared_ptr<FileState> file, uint64_t end_bytes)
      : file_(std::move(file)),
        marker_offset_bytes_(file_->status.stx_size),
        end_bytes_(end_bytes) {}

  void append_marker() {
    std::ranges::fill(block_.span(), kMarkerByte);
    submit_step({.action = Action::kWrite, .flags = RWF_APPEND, .buffers = {block_}},
                &Extension::raise_size);
  }

 private:
  void submit_step(RequestParameters parameters, void (Extension::*next_step)(const Result<>&)) {
    parameters.is_extension_step = true;
    parameters.callback = std::bind_front(next_step, shared_from_this());
    submit_request(file_, std::move(parameters));
  }

  void raise_size(const Result<>& appended) {
    if (!appended) return finish(appended);
    const uint64_t block_count = end_bytes_ / kBlockBytes;
    submit_step({.action = Action::kAllocate,
                 .offset_bytes = (block_count + block_count / kExtensionDivisor) * kBlockBytes,
                 .size_bytes = kBlockBytes},
                &Extension::read_marker);
  }

  void read_marker(const Result<>& /*raised*/) {
    submit_step(
        {.action = Action::kRead, .offset_bytes = marker_offset_bytes_, .buffers = {block_}},
        &Extension::verify_marker);
  }

  void verify_marker(const Result<>& read) {
    if (read && std::cmp_not_equal(std::ranges::count(block_.span(), kMarkerByte), kBlockBytes))
      file_->record_change("truncated");
    submit_step({.action = Action::kDeallocate,
                 .flags = kDeallocationFlags,
                 .offset_bytes = marker_offset_bytes_,
                 .size_bytes = kBlockBytes},
                &Extension::finish);
  }

  void finish(const Result<>& /*result*/) {
    static_cast<void>(file_->check_path(/*is_read=*/false, file_->check_count));
    const auto actions = std::exchange(file_->deferred_actions, std::nullopt);
    for (const std::function<void()>& action : *actions) {
      if (file_->descriptor.is_open()) action();
    }
  }

  std::shared_ptr<FileState> file_;
  const uint64_t marker_offset_bytes_;
  const uint64_t end_bytes_;
  const Buffer block_ = Buffer::allocate_aligned(kBlockBytes);
};

class DirectFile final : public File {
 public:
  explicit DirectFile(FileState state)
      : state_(std::make_shared<FileState>(std::move(state))),
        initial_size_bytes_(state_->status.stx_size) {}

  // Queued requests name the descriptor by number, so they are submitted before it can be reused.
  // The kernel then holds the file and its lock until they finish.
  ~DirectFile() override {
    while (state_->ring.has_queued_requests()) {
      state_->ring.submit();
      std::this_thread::yield();
    }
    state_->descriptor = FileDescriptor();
    state_->deferred_actions.reset();
  }

  uint64_t get_initial_size_bytes() const override { return initial_size_bytes_; }

  void read(uint64_t offset_bytes, Buffer destination, Callback callback) override {
    start_request({.action = Action::kRead,
                   .offset_bytes = offset_bytes,
                   .buffers = {std::move(destination)},
                   .callback = std::move(callback)});
  }

  void write(uint64_t offset_bytes, std::vector<Buffer> buffers, bool is_durable,
             Callback callback) override {
    start_request({.action = Action::kWrite,
                   .flags = is_durable ? RWF_DSYNC : 0,
                   .offset_bytes = offset_bytes,
                   .buffers = std::move(buffers),
                   .callback = std::move(callback)});
  }

  void sync(Callback callback) override {
    start_request({.action = Action::kSync, .callback = std::move(callback)});
  }

  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) override {
    state_->has_allocations = true;
    start_request({.action = Action::kAllocate,
                   .offset_bytes = offset_bytes,
                   .size_bytes = size_bytes,
                   .callback = std::move(callback)});
  }

  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Callback callback) override {
    start_request({.action = Action::kDeallocate,
                   .flags = kDeallocationFlags,
                   .offset_bytes = offset_bytes,
                   .size_bytes = size_bytes,
                   .callback = std::move(callback)});
  }

 private:
  void start_request(RequestParameters parameters, bool may_extend = true) {
    FileState& file = *state_;
    uint64_t end_bytes = parameters.offset_bytes + parameters.size_bytes;
    for (const Buffer& buffer : parameters.buffers) end_bytes += buffer.size();
    const bool may_reach_end =
        parameters.action == Action::kWrite || parameters.action == Action::kAllocate;
    if (!may_reach_end || !file.has_allocations || end_bytes < file.status.stx_size)
      return submit_request(state_, std::move(parameters));

    if (!file.deferred_actions && may_extend && file.extending_request_count == 0 &&
        file.check_path(/*is_read=*/false, file.check_count)) {
      if (end_bytes < file.status.stx_size) return submit_request(state_, std::move(parameters));
      file.deferred_actions.emplace();
      std::make_shared<Extension>(state_, end_bytes)->append_marker();
      may_extend = false;
    }
    if (file.deferred_actions) {
      return file.deferred_actions->push_back(
          std::bind_front(&DirectFile::start_request, this, std::move(parameters), may_extend));
    }
    ++file.extending_request_count;
    parameters.callback = [&file, callback = std::move(parameters.callback)](Result<> result) {
      --file.extending_request_count;
      callback(std::move(result));
    };
    submit_request(state_, std::move(parameters));
  }

  std::shared_ptr<FileState> state_;
  uint64_t initial_size_bytes_;
};

}  // namespace

Result<std::unique_ptr<File>> open_direct_file(Ring& ring, const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_error(ErrorCode::kIoError, "cannot open {}: {}", path, describe_errno(errno));
  }
  if (!retry_until_released(ring, [&] { return flock(file.get(), LOCK_EX | LOCK_NB) == 0; })) {
    return make_error(ErrorCode::kFailedPrecondition, "another process has {} open", path);
  }
  if (lseek(file.get(), 0, SEEK_END) == 0) disable_copy_on_write(file);
  if (fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    log_event(LogLevel::kWarning, "direct_io_unsupported", "path={}", path);
  }
  // What a killed process wrote without syncing becomes durable before anyone reads it.
  if (fsync(file.get()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot sync {}: {}", path, describe_errno(errno));
  }
  RETURN_IF_ERROR(sync_parent_directory(path));
  FileStatus status{};
  if (!read_status(path, status)) return make_file_error("examine", path);
  const bool has_nonblocking_reads = supports_nonblocking_reads(file);
  return std::make_unique<DirectFile>(
      FileState{ring, path, std::move(file), status, has_nonblocking_reads});
}

}  // namespace buddy
