#include "frontend/vhost_user/shared_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>
#include <mutex>

#include "common/units.h"

namespace buddy::vhost_user {
namespace {

// The signal arrives on the thread that has faulted, which is not changing this list then.
thread_local boost::intrusive::list<SharedMapping, boost::intrusive::constant_time_size<false>>
    thread_mappings;
struct sigaction previous_action {};

void handle_bus_error(int /*signal_number*/, siginfo_t* info, void* /*context*/) {
  for (SharedMapping& mapping : thread_mappings) {
    if (info->si_code > 0 && mapping.try_absorb_fault(info->si_addr)) return;
  }
  sigaction(SIGBUS, &previous_action, nullptr);
  raise(SIGBUS);
}

void install_signal_handler() {
  struct sigaction action {};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

Result<std::unique_ptr<SharedMapping>> SharedMapping::map_file(FileDescriptor file, FileRange range,
                                                               std::atomic<bool>& has_faulted) {
  struct stat status {};
  // Only these two file systems have seals.
  if (fcntl(file.get(), F_GET_SEALS) < 0 || fstat(file.get(), &status) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a shared file is not in tmpfs or hugetlbfs; use memory-backend-memfd");
  }
  const auto file_bytes = static_cast<uint64_t>(status.st_size);
  if (range.size_bytes == 0 || range.offset_bytes > file_bytes ||
      range.size_bytes > file_bytes - range.offset_bytes) {
    return make_error(ErrorCode::kOutOfRange,
                      "offset_bytes={} size_bytes={} is empty or exceeds a shared file of {} bytes",
                      range.offset_bytes, range.size_bytes, file_bytes);
  }
  // On hugetlbfs, this is the size of a huge page.
  const auto page_bytes = static_cast<uint64_t>(status.st_blksize);
  const uint64_t skipped_bytes = range.offset_bytes % page_bytes;
  const uint64_t mapped_bytes =
      divide_rounding_up(skipped_bytes + range.size_bytes, page_bytes) * page_bytes;
  void* address = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       file.get(), static_cast<off_t>(range.offset_bytes - skipped_bytes));
  if (address == MAP_FAILED) {
    return make_error(ErrorCode::kIoError, "cannot map {} bytes of a shared file: {}", mapped_bytes,
                      describe_errno(errno));
  }
  madvise(address, mapped_bytes, MADV_DONTDUMP);
  static std::once_flag handler_flag;
  std::call_once(handler_flag, install_signal_handler);
  const std::span pages(static_cast<std::byte*>(address), mapped_bytes);
  return std::unique_ptr<SharedMapping>(new SharedMapping(
      std::move(file), range, pages, pages.subspan(skipped_bytes, range.size_bytes), has_faulted));
}

SharedMapping::SharedMapping(FileDescriptor file, FileRange range, std::span<std::byte> pages,
                             std::span<std::byte> bytes, std::atomic<bool>& has_faulted)
    : file_(std::move(file)),
      range_(range),
      pages_(pages),
      bytes_(bytes),
      has_faulted_(has_faulted) {
  thread_mappings.push_back(*this);
}

SharedMapping::~SharedMapping() {
  munmap(pages_.data(), pages_.size());
}

bool SharedMapping::try_absorb_fault(const void* address) {
  if (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pages_.data()) >=
      pages_.size()) {
    return false;
  }
  has_faulted_ = true;
  return mmap(pages_.data(), pages_.size(), PROT_READ | PROT_WRITE,
              MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED;
}

Result<FileDescriptor> create_memory_file(const char* name, uint64_t size_bytes) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_error(ErrorCode::kIoError, "cannot create {} bytes of shared memory: {}",
                      size_bytes, describe_errno(errno));
  }
  return file;
}

}  // namespace buddy::vhost_user
