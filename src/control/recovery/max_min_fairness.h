#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <boost/container/small_vector.hpp>

namespace buddy {

// Indexes of the links that a flow crosses: out of and into a server, a rack and a zone. Only an
// import has more.
using LinkPath = boost::container::small_vector<uint32_t, 6>;

struct WeightedFlow {
  LinkPath path;      // Not empty.
  double weight = 1;  // Positive.
};

// Returns the weighted max-min fair rate of each flow, and subtracts the rates from `capacities`,
// so that a second call shares the remainder among flows of a lower priority.
std::vector<double> share_capacities(std::span<const WeightedFlow> flows,
                                     std::vector<double>& capacities);

}  // namespace buddy
