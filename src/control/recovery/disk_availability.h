#pragma once

// The wait policy: how long an absent disk is awaited before its copies are rebuilt elsewhere, and
// how long a returning disk must be stable before volumes move back to it.

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "control/recovery/recovery_planner.h"

namespace buddy {

enum class Availability : uint8_t {
  kStable,
  // Healthy again, but for less than its hold-down.
  kHeldDown,
  // Unreachable, suspect, in a bad condition or replaced by another disk, for less than its wait.
  kAwaited,
  // Lost, or not stable by the end of its wait. It can still become stable.
  kExpired,
};

struct DiskAvailability {
  Availability availability = Availability::kStable;
  // It can be a fill's source or a proposer.
  bool is_readable = false;
  // It can also be a fill's target.
  bool is_writable = false;
  // It is writable, but its volumes leave it because it is slow. See OutlierTracker.
  bool is_suspect = false;
  // Its server is being emptied, or is still a suspect at the end of its wait.
  bool is_draining = false;
  // Stable, and its server takes new copies.
  bool accepts_copies = false;

  bool operator==(const DiskAvailability&) const = default;
};

class AvailabilityTracker {
 public:
  // `on_changed` runs for each disk whose DiskAvailability changes.
  AvailabilityTracker(RecoveryContext& context, std::function<void(DiskId)> on_changed);

  // Notes a change to the disk's status or record, for the next update.
  void mark_changed(DiskId disk);
  // `urgent_fill_count` counts the queued and running fills that rank above full copies.
  void update(MonotonicTime now, size_t urgent_fill_count = 0);

  const DiskAvailability& get_availability(DiskId disk) const {
    return get_entry(disk).availability;
  }
  // When the disk was last stable. Flapping does not restart the wait.
  MonotonicTime get_absence_time(DiskId disk) const { return get_entry(disk).absence_time; }
  // When the disk's hold-down or wait ends.
  MonotonicTime get_deadline(DiskId disk) const { return get_entry(disk).deadline; }
  // A member has failed to pair with `disk`, although the leader hears both.
  void record_failed_join(DiskId disk, MonotonicTime now);
  // When the wait ends for a volume whose attempts to pair with `disk` fail since `start_time`.
  MonotonicTime get_rejoin_wait_end(DiskId disk, MonotonicTime start_time) const;
  // A rack, or 5% of the servers, is absent and has not yet been awaited for the outage wait.
  bool is_mass_outage() const { return is_mass_outage_; }
  // From a mass outage, a mass failover or the start of the term, until the heal has ended.
  bool is_disrupted() const { return disruption_time_.has_value(); }

 private:
  struct Entry {
    DiskAvailability availability;
    MonotonicTime absence_time;
    MonotonicTime deadline;
    // The last value for ClusterState::absence_seconds. Unset before the term's first update.
    std::optional<std::chrono::seconds> recorded_absence;
    // The last update that found the disk reachable but in a bad condition.
    std::optional<MonotonicTime> bad_condition_time;
    // The first update that found the disk lost.
    std::optional<MonotonicTime> loss_time;
  };

  const Entry& get_entry(DiskId disk) const;
  bool is_awaited(const Disk& disk, MonotonicTime now) const;
  void detect_mass_outage(MonotonicTime now);
  void detect_partition(MonotonicTime now);
  void detect_disruption(MonotonicTime now, size_t urgent_fill_count);
  void classify_disk(const Disk& disk, MonotonicTime now);
  void inherit_absence(DiskId disk, Entry& entry, MonotonicTime now) const;
  void record_absence(DiskId disk, Entry& entry, MonotonicTime end_time);
  MonotonicTime get_hold_down_end(const DiskStatus& status, const Entry& entry) const;
  MonotonicTime get_wait_end(const Disk& disk, MonotonicTime absence_time) const;

  RecoveryContext& context_;
  std::function<void(DiskId)> on_changed_;
  std::vector<Entry> entries_;  // By Disk::index.
  // Indexes of the disks that have changed, or that are held down or awaited.
  std::set<uint32_t> unsettled_indexes_;
  bool has_changes_ = false;
  MonotonicTime next_update_time_;
  bool is_mass_outage_ = false;
  std::optional<MonotonicTime> last_outage_time_;
  // While is_disrupted: when its cause was last seen.
  std::optional<MonotonicTime> disruption_time_;
  // By ServerRecord::index: the last failed join, if it is recent.
  std::map<uint32_t, MonotonicTime> failed_join_times_;
  // The last time at which those failures were as widespread as a mass outage.
  MonotonicTime last_partition_time_ = MonotonicTime::min();
};

}  // namespace buddy
