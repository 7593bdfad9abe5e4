#pragma once

// The traffic model, fitted to published cloud block traces. docs/bench.md lists its parameters.

#include <cstdint>
#include <random>
#include <vector>

#include "bench/bench_options.h"
#include "bench/sector_data.h"

namespace buddy {

using TrafficRandom = std::mt19937_64;

inline constexpr double kMaxVolumeRequestsPerSecond = 3000;

struct VolumeRate {
  double mean_per_second = 0;
  bool is_bursty = false;
};

// Lognormal rates whose sum is options.requests_per_second, as far as the cap per volume allows.
std::vector<VolumeRate> assign_volume_rates(const TrafficOptions& options, size_t volume_count);

// One volume's request times: a Poisson process whose rate is higher during bursts.
class ArrivalProcess {
 public:
  ArrivalProcess(VolumeRate rate, TrafficRandom& random);

  // Returns the next arrival as an offset from the start. It may lie years ahead.
  Duration generate_arrival(TrafficRandom& random);

 private:
  void start_phase(bool is_in_burst, TrafficRandom& random);

  double base_rate_ = 0;
  double burst_rate_ = 0;
  bool is_in_burst_ = false;
  double seconds_ = 0;
  double phase_end_seconds_ = 0;
};

// One volume's request offsets and sizes.
class AccessGenerator {
 public:
  // `options` must outlive it, and sector_count is at least 1.
  AccessGenerator(const TrafficOptions& options, uint64_t sector_count, TrafficRandom& random);

  SectorRange generate_range(TrafficRandom& random);
  // One block, at an offset with the same skew.
  SectorRange generate_probe_range(TrafficRandom& random) const;

 private:
  uint64_t generate_skewed_sector(TrafficRandom& random) const;
  SectorRange clamp_range(SectorRange range) const;

  const TrafficOptions* options_;
  uint64_t sector_count_;
  uint64_t hottest_sector_;
  uint64_t next_sector_ = 0;
};

// Uniform in [0, 1).
double generate_fraction(TrafficRandom& random);

}  // namespace buddy
