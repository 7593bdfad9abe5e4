#pragma once

#include <atomic>
#include <memory>
#include <span>

#include <boost/intrusive/list.hpp>

#include "common/result.h"
#include "frontend/vhost_user/vhost_user_protocol.h"
#include "runtime/file_descriptor.h"

namespace buddy::vhost_user {

// Memory that another process shares, and can change or truncate at any time. An access beyond the
// file's end would end this process with SIGBUS. Instead, the whole mapping becomes private zeros,
// and `has_faulted` is set. Only the thread that has created a mapping may access or destroy it.
class SharedMapping : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Refuses a file outside tmpfs and hugetlbfs, whose page faults could block the loop.
  static Result<std::unique_ptr<SharedMapping>> map_file(FileDescriptor file, FileRange range,
                                                         std::atomic<bool>& has_faulted);

  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  std::span<std::byte> get_bytes() const { return bytes_; }
  int get_file() const { return file_.get(); }
  FileRange get_range() const { return range_; }

  // For the signal handler. Returns false if `address` is outside this mapping.
  bool try_absorb_fault(const void* address);

 private:
  SharedMapping(FileDescriptor file, FileRange range, std::span<std::byte> pages,
                std::span<std::byte> bytes, std::atomic<bool>& has_faulted);

  const FileDescriptor file_;
  const FileRange range_;
  const std::span<std::byte> pages_;
  const std::span<std::byte> bytes_;  // Inside pages_.
  std::atomic<bool>& has_faulted_;
};

// A zeroed file in memory, whose size nobody can change.
Result<FileDescriptor> create_memory_file(const char* name, uint64_t size_bytes);

// Accesses to an aligned integer in shared memory. Each happens exactly once, and in program order.
template <typename Integer>
Integer load_shared(Integer& value) {
  return std::atomic_ref(value).load(std::memory_order_acquire);
}

template <typename Integer>
void store_shared(Integer& destination, std::type_identity_t<Integer> value) {
  std::atomic_ref(destination).store(value, std::memory_order_release);
}

}  // namespace buddy::vhost_user
