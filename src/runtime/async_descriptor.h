#pragma once

// For protocols that pass file descriptors, which Stream cannot carry. The rules of runtime.h
// apply.

#include <functional>
#include <memory>

#include "runtime/file_descriptor.h"

namespace buddy {

// Owns a descriptor that an event loop serves.
class AsyncDescriptor {
 public:
  virtual ~AsyncDescriptor() = default;

  virtual int get() const = 0;
  // Runs `on_input` if the descriptor is readable or hung up now, and whenever further input
  // arrives, whether or not the earlier input has been read. Call it at most once.
  virtual void watch_input(std::function<void()> on_input) = 0;
  // Adds 1 to an eventfd before the loop blocks. A full counter does not block the loop.
  virtual void signal_event() = 0;
};

class DescriptorLoop {
 public:
  virtual std::unique_ptr<AsyncDescriptor> adopt_descriptor(FileDescriptor descriptor) = 0;

 protected:
  ~DescriptorLoop() = default;
};

struct LoopContext;

std::unique_ptr<AsyncDescriptor> create_async_descriptor(LoopContext& context,
                                                         FileDescriptor descriptor);

}  // namespace buddy
