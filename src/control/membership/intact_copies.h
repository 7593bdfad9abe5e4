#pragma once

// Which of a volume's recorded copies hold its data. The control log keeps the record of a copy
// whose disk has failed, because that disk may recover, so the records alone overstate redundancy.
// Removals, releases, the planner and the status all ask here.

#include <functional>

#include "control/state/cluster_state.h"

namespace buddy {

class IntactCopies {
 public:
  IntactCopies(const ClusterState& state, std::function<bool(DiskId)> has_failed)
      : state_(state), has_failed_(std::move(has_failed)) {}

  // An absent copy is intact, unless its disk was last heard as failed.
  bool is_intact(const Copy& copy) const { return !has_failed_(copy.disk); }
  // Whether `copy` may stand in for the copy on `discarded_disk`: it is intact, verified, and
  // awaits no repair from that disk.
  bool can_replace(const Volume& volume, const Copy& copy, DiskId discarded_disk) const;

  bool is_history_covered(const Volume& volume) const;
  // Whether both members are complete, and have no damaged block.
  bool has_intact_pair(const Volume& volume) const;
  // The sequences that intact copies on two servers cover.
  SequenceRanges get_redundant_coverage(const Volume& volume) const;
  // Whether `disk` is a non-member whose every covered sequence stays on two servers without it.
  bool is_releasable(const Volume& volume, DiskId disk) const;

 private:
  const ClusterState& state_;
  std::function<bool(DiskId)> has_failed_;
};

}  // namespace buddy
