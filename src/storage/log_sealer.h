#pragma once

#include "storage/device.h"

namespace buddy::storage {

// Writes the evidence of the latest batches that lies outside the log: an intent record with each
// batch of log entries, and the LogSeal shortly after the last batch has become durable. Nothing
// waits for the seal.
class LogSealer {
 public:
  LogSealer(Runtime& runtime, Device& device, const Superblock& superblock);

  // `header` is the first block of a batch that is being submitted. It confirms every batch that
  // is durable, so it replaces a scheduled seal. At most kIntentLocations.size() calls may overlap.
  Task<> write_intent(Buffer header);
  // All batches below `durable_batch_end` are durable.
  void schedule_seal(uint64_t durable_batch_end);

 private:
  Task<> write_seal();

  Device& device_;
  const uint64_t log_secret_;
  LogSeal seal_;
  uint64_t intent_count_ = 0;
  // From the start of the timer until the end of the write.
  bool is_scheduled_ = false;
  std::unique_ptr<Timer> timer_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
