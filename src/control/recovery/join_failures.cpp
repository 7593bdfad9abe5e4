#include "control/recovery/join_failures.h"

#include <algorithm>

#include "control/recovery/copy_sizes.h"

namespace buddy {
namespace {

constexpr uint32_t kFailuresPerExclusion = 4;

// Whether a rejoin of `disk` would make a full copy unnecessary that has not started.
bool can_save_full_copy(const Volume& volume, const AvailabilityTracker& disks, DiskId disk) {
  const Copy* copy = volume.find_copy(disk);
  const auto is_temporary_member = [&](const Copy& other) {
    return volume.is_member(other.disk) && !other.is_reserved;
  };
  return copy != nullptr && has_base_data(*copy) && !disks.get_availability(disk).is_draining &&
         std::ranges::any_of(volume.copies, is_temporary_member);
}

}  // namespace

void JoinFailures::record_failure(DiskId candidate, MonotonicTime send_time) {
  auto entry = std::ranges::find(entries_, candidate, &Entry::disk);
  if (entry == entries_.end()) entry = entries_.insert(entry, {candidate, send_time});
  ++entry->failure_count;
}

bool JoinFailures::update_exclusions(const Volume& volume, const AvailabilityTracker& disks,
                                     MonotonicTime now) {
  std::erase_if(excluded_disks_, [&](DiskId disk) { return volume.is_member(disk); });
  std::erase_if(entries_, [&](const Entry& entry) { return volume.is_member(entry.disk); });
  const auto expired = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.failure_count >= kFailuresPerExclusion &&
           (!can_save_full_copy(volume, disks, entry.disk) ||
            now >= disks.get_rejoin_wait_end(entry.disk, entry.start_time));
  });
  if (expired == entries_.end()) return false;
  std::erase(excluded_disks_, expired->disk);
  excluded_disks_.push_back(expired->disk);
  entries_.erase(expired);
  return true;
}

}  // namespace buddy
