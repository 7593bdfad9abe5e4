#pragma once

#include "storage/device.h"

namespace buddy::storage {

// Writes the evidence of the latest batches that lies outside the log: an intent record with each
// batch of log entries, and the LogSeal shortly after the last batch has become durable.
class LogSealer {
 public:
  // `on_sealed` reports that get_sealed_batch_end() may have advanced.
  LogSealer(Runtime& runtime, Device& device, const Superblock& superblock,
            std::function<void()> on_sealed);

  // `header` is the first block of a batch that is being submitted. Returns false if the file
  // system has no space for it. At most kIntentLocations.size() calls may overlap.
  Task<bool> write_intent(Buffer header);
  // Call it when an intent record is submitted: that confirms every batch that is durable.
  void cancel_scheduled_seal();
  // All batches below `durable_batch_end` are durable. The seal's write waits for space.
  void schedule_seal(uint64_t durable_batch_end);
  // A durable seal confirms the batches below this number.
  uint64_t get_sealed_batch_end() const { return sealed_batch_end_; }

 private:
  Task<> write_seal();

  Device& device_;
  const uint64_t log_secret_;
  std::function<void()> on_sealed_;
  LogSeal seal_;
  uint64_t sealed_batch_end_ = 0;
  uint64_t intent_count_ = 0;
  // From the start of the timer until the end of the write.
  bool is_scheduled_ = false;
  std::unique_ptr<Timer> timer_;
  TaskScope tasks_;
};

}  // namespace buddy::storage
