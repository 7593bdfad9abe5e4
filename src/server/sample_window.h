#pragma once

#include <algorithm>
#include <numeric>

#include <boost/container/static_vector.hpp>

#include "rpc/timing.h"

namespace buddy {

// One sample per second, for the last kPerformanceWindow.
template <typename Value>
class SampleWindow {
 public:
  void add_sample(Value value) {
    if (is_full()) samples_.erase(samples_.begin());
    samples_.push_back(value);
  }

  bool is_full() const { return samples_.size() == samples_.capacity(); }
  Value get_sum() const { return std::reduce(samples_.begin(), samples_.end()); }
  // The lower one, so that it is high only if most samples are.
  Value get_median() const {
    if (samples_.empty()) return {};
    auto sorted = samples_;
    std::ranges::sort(sorted);
    return sorted[(sorted.size() - 1) / 2];
  }

 private:
  boost::container::static_vector<Value, kPerformanceWindow.count()> samples_;
};

}  // namespace buddy
