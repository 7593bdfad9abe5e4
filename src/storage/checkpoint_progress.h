#pragma once

#include <algorithm>

namespace buddy::storage {

// Work is counted in the time that moving one data block takes.
inline constexpr double kWorkPerPage = 3;

// How far the running checkpoint is. Writes are admitted in step with it.
class CheckpointProgress {
 public:
  void start_work(double total_work) {
    total_work_ = std::max(total_work, 1.0);
    finished_work_ = 0;
  }
  void record_work(double work) { finished_work_ += work; }
  // From 0 to 1.
  double get_fraction() const { return std::min(finished_work_ / total_work_, 1.0); }

 private:
  double total_work_ = 1;
  double finished_work_ = 0;
};

}  // namespace buddy::storage
