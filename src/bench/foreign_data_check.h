#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/client.h"

namespace buddy {

// Reads the allocated ranges of a volume, and fails at the first sector that is neither zero nor
// marked as bench data.
class ForeignDataCheck {
 public:
  // `on_progress` runs after each reply. `on_finished` may destroy the check.
  ForeignDataCheck(std::shared_ptr<AttachedVolume> volume, std::function<void()> on_progress,
                   std::function<void(Result<>)> on_finished);

 private:
  void check_next_range();
  void read_range(uint64_t length_bytes);
  void finish_check(Result<> result);

  std::shared_ptr<AttachedVolume> volume_;
  std::function<void()> on_progress_;
  std::function<void(Result<>)> on_finished_;
  uint64_t offset_bytes_ = 0;
  // The known runs from offset_bytes_ on, last first.
  std::vector<BlockStatus> runs_;
};

}  // namespace buddy
