#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "runtime/file_descriptor.h"

namespace buddy {

// Passes callbacks from any thread to an event loop, which it wakes through an eventfd.
class CallbackQueue {
 public:
  explicit CallbackQueue(FileDescriptor event) : event_(std::move(event)) {}

  void push_callback(std::function<void()> callback);
  void run_callbacks();

  // Async-signal-safe.
  void wake_loop() const;
  int get_descriptor() const { return event_.get(); }

 private:
  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> callbacks_;
};

}  // namespace buddy
