#pragma once

#include <unistd.h>

#include <string>
#include <system_error>
#include <utility>

namespace buddy {

// Owns a file descriptor. A negative value means none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_;
};

inline std::string describe_errno(int error_number) {
  return std::generic_category().message(error_number);
}

}  // namespace buddy
