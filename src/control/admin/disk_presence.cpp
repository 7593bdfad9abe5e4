#include "control/admin/disk_presence.h"

namespace buddy {
namespace {

// Longer than the back-off of a connection to a controller, plus one report interval.
constexpr Duration kStartupDuration = 3s;
// A peer notices a failure within this time of the controller.
constexpr Duration kPeerDetectionMargin = 500ms;
// How long the peers' reports, which are 1 s apart, are awaited after a disk has fallen silent.
constexpr Duration kPeerReportTimeout = 3s;

}  // namespace

DiskPresence::DiskPresence(Runtime& runtime, const ClusterState& state,
                           const HeartbeatMonitor& monitor)
    : runtime_(runtime), state_(state), monitor_(monitor), start_time_(runtime.get_time()) {}

void DiskPresence::handle_closed_connection(DiskId id) {
  const Disk* disk = state_.disks.find(id);
  if (disk == nullptr) return;
  close_times_.resize(state_.disks.size(), MonotonicTime::min());
  close_times_[disk->index] = monitor_.get_status(*disk).change_time;
}

void DiskPresence::refresh(const FleetStatistics* statistics) {
  refresh_time_ = runtime_.get_time();
  close_times_.resize(state_.disks.size(), MonotonicTime::min());
  link_times_.assign(state_.disks.size(), MonotonicTime::min());
  oldest_report_time_ = MonotonicTime::max();
  if (statistics == nullptr || monitor_.get_reachable_count() == state_.disks.size()) return;
  for (const Disk* disk : state_.disks_by_index) {
    if (monitor_.get_status(*disk).is_reachable)
      oldest_report_time_ = std::min(oldest_report_time_, statistics->get_report_time(disk->id));
  }
  statistics->visit_links(refresh_time_, [&](DiskId peer, MonotonicTime report_time) {
    const Disk* disk = state_.disks.find(peer);
    if (disk != nullptr) link_times_[disk->index] = std::max(link_times_[disk->index], report_time);
  });
}

Presence DiskPresence::get_presence(const Disk& disk) const {
  const DiskStatus& status = monitor_.get_status(disk);
  if (status.is_reachable) return Presence::kUp;
  if (disk.is_lost) return Presence::kDown;
  const bool has_closed = close_times_[disk.index] == status.change_time;
  // Its peers may connect to a starting controller before it does.
  if (is_starting() && status.loss_times.empty() && !has_closed) return Presence::kUnknown;
  if (link_times_[disk.index] > status.change_time + kPeerDetectionMargin) {
    return Presence::kDisconnected;
  }
  return !has_closed && monitor_.get_reachable_count() == 0 ? Presence::kUnknown : Presence::kDown;
}

bool DiskPresence::is_running(const Disk& disk) const {
  return monitor_.is_alive(disk) || get_presence(disk) == Presence::kDisconnected;
}

bool DiskPresence::is_absence_unconfirmed(const Disk& disk) const {
  const MonotonicTime change_time = monitor_.get_status(disk).change_time;
  return get_presence(disk) == Presence::kDown && !disk.is_lost &&
         close_times_[disk.index] != change_time &&
         oldest_report_time_ <= change_time + kPeerDetectionMargin &&
         refresh_time_ < change_time + kPeerReportTimeout;
}

bool DiskPresence::is_hung(const Disk& disk) const {
  const DiskStatus& status = monitor_.get_status(disk);
  return status.is_reachable && status.condition == proto::CONDITION_HUNG_DISK;
}

bool DiskPresence::is_starting() const {
  return refresh_time_ - start_time_ < kStartupDuration;
}

}  // namespace buddy
