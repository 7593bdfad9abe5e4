#pragma once

// After a restore, establishes each volume's current configuration from the servers' reports.
//
// Only a member proposes a successor, and it first raises its promise. So a committed configuration
// is the current one if both of its members still promise exactly its epoch. That it was committed
// is known from the backup, or from a view that one of them received. Without that proof the volume
// stays unavailable, and none of its copies is released.

#include <map>

#include "control/leader_context.h"

namespace buddy {

class VolumeConfirmer {
 public:
  explicit VolumeConfirmer(LeaderContext& context) : context_(context) {}

  void handle_copy_report(const Disk& sender, const proto::CopyReport& report);

 private:
  using Reports = std::map<DiskId, proto::CopyReport>;

  // `restored` is null for a volume that was created after the backup.
  std::optional<Volume> confirm_backup(const Volume* restored, const Reports& reports) const;
  std::optional<Volume> confirm_view(const Volume* restored, const Reports& reports) const;

  LeaderContext& context_;
  std::map<VolumeId, Reports> reports_;
};

}  // namespace buddy
