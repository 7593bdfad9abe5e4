#include "bench/volume_sweep.h"

#include <algorithm>

namespace buddy {
namespace {

constexpr size_t kMaxOutstandingCount = 32;
constexpr uint64_t kMaxRequestSectors = 256 * kKiB / kBenchSectorBytes;

}  // namespace

VolumeSweep::VolumeSweep(Runtime& runtime, VerifiedVolumes& volumes, RequestKind kind,
                         RangeSelector select_ranges, Duration timeout,
                         std::function<void()> on_finished)
    : volumes_(volumes),
      kind_(kind),
      select_ranges_(std::move(select_ranges)),
      timeout_(timeout),
      on_finished_(std::move(on_finished)),
      timer_(runtime.create_timer([this] { finish_sweep(); })) {
  for (const auto& volume : volumes_) {
    volume->set_completion_handler([this](const BenchRequest&) {
      --outstanding_count_;
      submit_requests();
    });
  }
  submit_requests();
}

void VolumeSweep::submit_requests() {
  while (outstanding_count_ < kMaxOutstandingCount && find_remaining_range()) {
    SectorRange& range = remaining_ranges_.back();
    const uint64_t count =
        std::min({range.count, kMaxRequestSectors, volume_->get_sector_count() - range.first});
    volume_->submit({.kind = kind_, .range = {range.first, count}});
    ++outstanding_count_;
    range = {range.first + count, range.count - count};
    if (range.count == 0 || range.first == volume_->get_sector_count()) {
      remaining_ranges_.pop_back();
    }
  }
  timer_->start(outstanding_count_ > 0 ? timeout_ : Duration::zero());
}

bool VolumeSweep::find_remaining_range() {
  while (remaining_ranges_.empty() || volume_->is_closed()) {
    if (next_volume_index_ == volumes_.size()) return false;
    volume_ = volumes_[next_volume_index_++].get();
    remaining_ranges_ = select_ranges_(*volume_);
    std::ranges::reverse(remaining_ranges_);
  }
  return true;
}

void VolumeSweep::finish_sweep() {
  for (const auto& volume : volumes_) volume->abandon_requests();
  on_finished_();
}

}  // namespace buddy
