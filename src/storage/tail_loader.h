#pragma once

#include "storage/copy_table.h"
#include "storage/device.h"

namespace buddy::storage {

// Reads the data of a recovered tail, and sets LogEntry::damaged_blocks.
Task<> load_tail_data(Device& device, VolumeId volume, Copy& copy);

// Implements Store::reload_tail.
class TailReloader {
 public:
  TailReloader(Runtime& runtime, Device& device, CopyTable& copies)
      : runtime_(runtime), device_(device), copies_(copies) {}

  Task<> reload_tail(VolumeId volume);

 private:
  Runtime& runtime_;
  Device& device_;
  CopyTable& copies_;
  // When the next attempt may start, for each volume whose tail has had unreadable blocks.
  std::map<VolumeId, MonotonicTime> retry_times_;
};

}  // namespace buddy::storage
