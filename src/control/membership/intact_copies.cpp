#include "control/membership/intact_copies.h"

namespace buddy {

bool IntactCopies::can_replace(const Volume& volume, const Copy& copy,
                               DiskId discarded_disk) const {
  return copy.disk != discarded_disk && is_intact(copy) &&
         !state_.awaits_repair(volume, copy.disk, discarded_disk) &&
         !state_.disks.find(copy.disk)->is_unverified(volume);
}

bool IntactCopies::is_history_covered(const Volume& volume) const {
  return buddy::is_history_covered(volume, [this](const Copy& copy) { return is_intact(copy); });
}

bool IntactCopies::has_intact_pair(const Volume& volume) const {
  return state_.has_intact_pair(volume) && !has_failed_(volume.primary) &&
         !has_failed_(volume.buddy);
}

SequenceRanges IntactCopies::get_redundant_coverage(const Volume& volume) const {
  return state_.get_redundant_coverage(volume,
                                       [this](const Copy& copy) { return is_intact(copy); });
}

bool IntactCopies::is_releasable(const Volume& volume, DiskId disk) const {
  if (volume.is_member(disk)) return false;
  const Copy* released = volume.find_copy(disk);
  const auto is_kept = [&](const Copy& copy) { return can_replace(volume, copy, disk); };
  return released == nullptr ||
         state_.get_redundant_coverage(volume, is_kept).contains(released->coverage);
}

}  // namespace buddy
