#pragma once

#include "storage/device.h"

namespace buddy::storage {

// Writes the LogSeal shortly after batches have become durable. Nothing waits for that write.
class LogSealer {
 public:
  LogSealer(Runtime& runtime, Device& device, const Superblock& superblock);

  // All batches below `durable_batch_end` are durable.
  void schedule_seal(uint64_t durable_batch_end);

 private:
  Task<> write_seal();

  Device& device_;
  const uint64_t log_secret_;
  LogSeal seal_;
  // From the start of the timer until the end of the write.
  bool is_scheduled_ = false;
  std::unique_ptr<Timer> timer_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
