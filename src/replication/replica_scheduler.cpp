#include "replication/replica_scheduler.h"

#include "common/seeded_bug.h"

namespace buddy {
namespace {

// Only the link or the partner's disk is at fault, and no request depends on the answer.
bool can_wait_for_link(const PairReport& report, bool has_waiting_client) {
  const bool is_serving = !report.is_stalled() && !report.is_primary_incomplete &&
                          report.partner_health == Health::kDegraded;
  return report.partner_health != Health::kHealthy && (is_serving || !has_waiting_client) &&
         report.client_health == Health::kHealthy && !report.has_client_backlog &&
         !report.is_directed && !is_bug_seeded("every_volume_reports_its_link");
}

}  // namespace

ReplicaScheduler::Entry::Entry(ReplicaScheduler& scheduler, VolumeId volume,
                               std::function<void()> on_admitted)
    : scheduler_(scheduler),
      volume_(volume),
      on_admitted_(std::move(on_admitted)),
      permit_(scheduler.limiter_, on_admitted_) {}

void ReplicaScheduler::Entry::set_partner(DiskId partner) {
  PartnerGroup* group = nullptr;
  if (partner != DiskId{})
    group = &scheduler_.groups_.try_emplace(partner, scheduler_.host_.get_runtime()).first->second;
  if (std::exchange(group_, group) == group) return;
  list_base_hook::unlink();
  link_permit_.reset();
  if (group == nullptr) return;
  group->entries.push_back(*this);
  link_permit_.emplace(group->window.get_limiter(), on_admitted_);
}

bool ReplicaScheduler::Entry::try_admit(const PairReport& report, bool has_waiting_client) {
  const bool is_registered =
      scheduler_.is_registered_ && scheduler_.host_.get_control_session() != 0;
  if (!is_registered && !has_waiting_client) {
    cancel_admission();
    is_awaiting_registration_ = true;
    return false;
  }
  is_awaiting_registration_ = false;
  if (link_permit_ && !can_wait_for_link(report, has_waiting_client)) {
    link_permit_->cancel();
  } else if (link_permit_ && !(link_permit_->is_acquired() && is_awaiting_permit_) &&
             !link_permit_->try_acquire()) {
    permit_.cancel();
    return false;
  }
  is_awaiting_permit_ = !permit_.try_acquire();
  return !is_awaiting_permit_;
}

void ReplicaScheduler::Entry::prioritize() {
  permit_.prioritize();
  if (link_permit_) link_permit_->prioritize();
}

void ReplicaScheduler::Entry::finish_attempt() {
  permit_.release();
  is_awaiting_permit_ = permit_.is_queued();
  if (link_permit_ && !is_awaiting_permit_) link_permit_->release();
}

void ReplicaScheduler::Entry::cancel_admission() {
  permit_.cancel();
  is_awaiting_permit_ = is_awaiting_registration_ = false;
  if (link_permit_) link_permit_->cancel();
}

void ReplicaScheduler::Entry::record_refusal(Duration retry_delay) {
  if (link_permit_ && link_permit_->is_acquired()) group_->window.record_refusal(retry_delay);
}

void ReplicaScheduler::Entry::record_commit() {
  if (link_permit_ && link_permit_->is_acquired()) group_->window.record_commit();
}

std::optional<VolumeId> ReplicaScheduler::find_next_active(VolumeId volume) const {
  const auto entry = active_entries_.lower_bound(volume);
  return entry == active_entries_.end() ? std::nullopt : std::optional(entry->volume_);
}

void ReplicaScheduler::handle_link_change(DiskId peer) {
  const auto group = groups_.find(peer);
  if (group == groups_.end()) return;
  group->second.window.reset();
  for (Entry& entry : group->second.entries) entry.activate();
}

void ReplicaScheduler::set_saturated(bool is_saturated) {
  std::erase_if(groups_, [](const auto& group) { return group.second.entries.empty(); });
  for (auto& [peer, group] : groups_) group.window.set_saturated(is_saturated);
}

}  // namespace buddy
