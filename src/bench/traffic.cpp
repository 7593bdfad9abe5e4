#include "bench/traffic.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace buddy {
namespace {

constexpr double kRateSigma = 2;
constexpr double kBurstyVolumeFraction = 0.2;
constexpr double kBurstRateFactor = 100;
constexpr double kMinBurstSeconds = 1;
constexpr double kMaxBurstSeconds = 10;
// With this share of the time in bursts, they carry half of a bursty volume's requests.
constexpr double kBurstTimeFraction = 0.005;
constexpr double kMeanSecondsBetweenBursts =
    (kMinBurstSeconds + kMaxBurstSeconds) / 2 * (1 - kBurstTimeFraction) / kBurstTimeFraction;
constexpr double kHorizonSeconds = 1e8;
constexpr double kRandomFraction = 0.4;

// Percentages of the sizes 4 KiB, 8 KiB, ..., 512 KiB.
constexpr std::array<uint64_t, 8> kMixedSizePercentages = {48, 15, 12, 9, 8, 4, 3, 1};

uint64_t generate_mixed_sector_count(TrafficRandom& random) {
  uint64_t percentile = random() % 100;
  uint64_t sector_count = kBenchSectorsPerBlock;
  for (const uint64_t percentage : kMixedSizePercentages) {
    if (percentile < percentage) break;
    percentile -= percentage;
    sector_count *= 2;
  }
  return sector_count;
}

// The hottest 1% of the positions get 25% of the draws, and the hottest 10% get 55%.
double generate_skewed_fraction(TrafficRandom& random) {
  const double quantile = generate_fraction(random);
  if (quantile < 0.25) return std::lerp(0.0, 0.01, quantile / 0.25);
  if (quantile < 0.55) return std::lerp(0.01, 0.1, (quantile - 0.25) / 0.3);
  return std::lerp(0.1, 1.0, (quantile - 0.55) / 0.45);
}

double generate_exponential(double mean, TrafficRandom& random) {
  return -mean * std::log1p(-generate_fraction(random));
}

uint64_t round_down_to_block(uint64_t sector) {
  return sector - sector % kBenchSectorsPerBlock;
}

}  // namespace

double generate_fraction(TrafficRandom& random) {
  return static_cast<double>(random() >> 11) * 0x1p-53;
}

std::vector<VolumeRate> assign_volume_rates(const TrafficOptions& options, size_t volume_count) {
  TrafficRandom random(options.seed);
  std::lognormal_distribution<double> distribution(0, kRateSigma);
  std::vector<double> weights(volume_count);
  for (double& weight : weights) weight = distribution(random);

  // Each volume that reaches the cap leaves more of the total to the others.
  std::vector<double> descending = weights;
  std::ranges::sort(descending, std::greater());
  double remaining_weight = std::reduce(weights.begin(), weights.end());
  double remaining_rate = options.requests_per_second;
  double scale = 0;
  for (const double weight : descending) {
    scale = remaining_rate / remaining_weight;
    if (weight * scale <= kMaxVolumeRequestsPerSecond) break;
    remaining_weight -= weight;
    remaining_rate -= kMaxVolumeRequestsPerSecond;
  }

  std::vector<VolumeRate> rates;
  rates.reserve(volume_count);
  for (const double weight : weights) {
    rates.push_back({.mean_per_second = std::min(weight * scale, kMaxVolumeRequestsPerSecond),
                     .is_bursty = generate_fraction(random) < kBurstyVolumeFraction});
  }
  return rates;
}

ArrivalProcess::ArrivalProcess(VolumeRate rate, TrafficRandom& random) {
  if (!rate.is_bursty || rate.mean_per_second == 0) {
    base_rate_ = rate.mean_per_second;
    phase_end_seconds_ = kHorizonSeconds;
    return;
  }
  burst_rate_ = std::min(rate.mean_per_second * kBurstRateFactor, kMaxVolumeRequestsPerSecond);
  base_rate_ = (rate.mean_per_second - burst_rate_ * kBurstTimeFraction) / (1 - kBurstTimeFraction);
  start_phase(generate_fraction(random) < kBurstTimeFraction, random);
}

Duration ArrivalProcess::generate_arrival(TrafficRandom& random) {
  while (seconds_ < kHorizonSeconds) {
    seconds_ += generate_exponential(1 / (is_in_burst_ ? burst_rate_ : base_rate_), random);
    if (seconds_ < phase_end_seconds_) break;
    seconds_ = phase_end_seconds_;
    start_phase(!is_in_burst_, random);
  }
  return from_seconds(seconds_);
}

void ArrivalProcess::start_phase(bool is_in_burst, TrafficRandom& random) {
  is_in_burst_ = is_in_burst;
  phase_end_seconds_ +=
      is_in_burst ? std::lerp(kMinBurstSeconds, kMaxBurstSeconds, generate_fraction(random))
                  : generate_exponential(kMeanSecondsBetweenBursts, random);
}

AccessGenerator::AccessGenerator(const TrafficOptions& options, uint64_t sector_count,
                                 TrafficRandom& random)
    : options_(&options),
      sector_count_(sector_count),
      hottest_sector_(round_down_to_block(random() % sector_count)) {}

SectorRange AccessGenerator::generate_range(TrafficRandom& random) {
  const uint64_t count = options_->has_mixed_sizes ? generate_mixed_sector_count(random)
                                                   : options_->request_bytes / kBenchSectorBytes;
  if (options_->pattern == AccessPattern::kRandom) {
    next_sector_ = random() % std::max<uint64_t>(sector_count_ / count, 1) * count;
  } else if (options_->pattern == AccessPattern::kRealistic) {
    if (generate_fraction(random) < options_->unaligned_fraction) {
      return clamp_range(
          {generate_skewed_sector(random), 1 + random() % (kBenchSectorsPerBlock - 1)});
    }
    if (generate_fraction(random) < kRandomFraction) {
      next_sector_ = round_down_to_block(generate_skewed_sector(random));
    }
  }
  const SectorRange range = clamp_range({next_sector_, count});
  next_sector_ = (range.first + range.count) % sector_count_;
  return range;
}

SectorRange AccessGenerator::generate_probe_range(TrafficRandom& random) const {
  return clamp_range({round_down_to_block(generate_skewed_sector(random)), kBenchSectorsPerBlock});
}

uint64_t AccessGenerator::generate_skewed_sector(TrafficRandom& random) const {
  const double rank = generate_skewed_fraction(random) * static_cast<double>(sector_count_);
  return (hottest_sector_ + static_cast<uint64_t>(rank)) % sector_count_;
}

SectorRange AccessGenerator::clamp_range(SectorRange range) const {
  return {range.first, std::min(range.count, sector_count_ - range.first)};
}

}  // namespace buddy
