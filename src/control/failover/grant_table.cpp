#include "control/failover/grant_table.h"

namespace buddy {

GrantTable::GrantTable(Runtime& runtime, const ClusterState& state)
    : runtime_(runtime), state_(state) {
  // Rehashing would otherwise happen during the failovers that follow a takeover.
  entries_.reserve(state.volumes.size());
}

void GrantTable::put_grant(VolumeId volume, const IssuedGrant& grant) {
  Entry& entry = entries_[volume];
  entry.grant = grant;
  entry.interruption_time = MonotonicTime::min();
  entry.lacks_candidate = false;
  last_epoch_ = grant.epoch;
}

void GrantTable::record_append(VolumeId volume) {
  IssuedGrant& grant = entries_.at(volume).grant;
  grant.awaits_append = false;
  grant.issue_time = runtime_.get_time();
}

void GrantTable::record_commit(VolumeId volume, uint64_t log_index) {
  entries_.at(volume).grant.commit_index = log_index;
}

void GrantTable::revoke_grant(VolumeId volume) {
  entries_[volume].grant = {};
}

void GrantTable::revoke_grants(const Disk& disk) {
  revoked_epochs_.resize(state_.disks.size());
  revoked_epochs_[disk.index] = last_epoch_;
}

const IssuedGrant* GrantTable::find_valid_grant(VolumeId volume) const {
  const Entry* entry = find_entry(volume);
  if (entry == nullptr || entry->grant.epoch == Epoch{}) return nullptr;
  const IssuedGrant& grant = entry->grant;
  const bool is_valid = grant.is_committing() ? grant.commit_index > state_.log_index
                                              : !is_revoked(grant.epoch, *grant.proposer) &&
                                                    !is_revoked(grant.epoch, *grant.candidate);
  return is_valid ? &grant : nullptr;
}

const IssuedGrant* GrantTable::find_outstanding_grant(VolumeId volume, Duration max_age) const {
  const IssuedGrant* grant = find_valid_grant(volume);
  const bool is_recent = grant != nullptr && runtime_.get_time() - grant->issue_time < max_age;
  return is_recent ? grant : nullptr;
}

void GrantTable::record_interruption(VolumeId volume) {
  entries_[volume].interruption_time = runtime_.get_time();
}

bool GrantTable::is_interrupted(VolumeId volume, Duration max_age) const {
  const Entry* entry = find_entry(volume);
  return entry != nullptr && runtime_.get_time() < entry->interruption_time + max_age;
}

bool GrantTable::is_idle(VolumeId volume, Epoch epoch) const {
  const Entry* entry = find_entry(volume);
  return entry != nullptr && entry->grant.epoch == epoch && entry->grant.is_idle;
}

bool GrantTable::has_failed_start(VolumeId volume) const {
  const Entry* entry = find_entry(volume);
  return entry != nullptr && entry->has_failed_start;
}

bool GrantTable::lacks_candidate(VolumeId volume) const {
  const Entry* entry = find_entry(volume);
  return entry != nullptr && entry->lacks_candidate;
}

const GrantTable::Entry* GrantTable::find_entry(VolumeId volume) const {
  const auto entry = entries_.find(volume);
  return entry == entries_.end() ? nullptr : &entry->second;
}

bool GrantTable::is_revoked(Epoch epoch, const Disk& disk) const {
  return disk.index < revoked_epochs_.size() && epoch <= revoked_epochs_[disk.index];
}

}  // namespace buddy
