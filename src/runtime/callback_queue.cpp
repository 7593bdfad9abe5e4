#include "runtime/callback_queue.h"

#include <sys/eventfd.h>

namespace buddy {

void CallbackQueue::push_callback(std::function<void()> callback) {
  std::unique_lock lock(mutex_);
  const bool was_empty = callbacks_.empty();
  callbacks_.push_back(std::move(callback));
  lock.unlock();
  if (was_empty) wake_loop();
}

void CallbackQueue::run_callbacks() {
  std::vector<std::function<void()>> callbacks;
  {
    const std::lock_guard lock(mutex_);
    callbacks.swap(callbacks_);
  }
  for (const auto& callback : callbacks) callback();
}

void CallbackQueue::wake_loop() const {
  eventfd_write(event_.get(), 1);
}

}  // namespace buddy
