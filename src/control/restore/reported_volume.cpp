#include "control/restore/reported_volume.h"

#include "common/seeded_bug.h"
#include "control/state/view_codec.h"
#include "rpc/lineage.h"

namespace buddy {

std::string describe_disk(const ClusterState& state, DiskId disk) {
  const Disk* record = state.disks.find(disk);
  return record != nullptr ? "server " + record->server->name
                           : fmt::format("a server added after the backup (disk {:016x})", disk);
}

void ReportedVolume::add_report(DiskId disk, const proto::CopyReport& report) {
  proto::VolumeView view;
  if (!view.ParseFromString(report.stored_view())) return;
  reports_[disk] = {
      .promise = Epoch{report.promise()},
      .last_sequence = report.last_sequence(),
      .is_missing = report.is_missing(),
      .has_parent_blocks = report.has_parent_blocks(),
      .proposal = {Epoch{report.proposed_epoch()}, disk, DiskId{report.proposed_candidate()}},
      .view = report.stored_view().empty() ? std::nullopt : std::optional(decode_volume(view))};
}

Volume ReportedVolume::merge_views(Volume volume) const {
  for (const auto& [reporter, report] : reports_) {
    if (!report.view) continue;
    const Volume& view = *report.view;
    volume.size_bytes = std::max(volume.size_bytes, view.size_bytes);
    if (volume.name.empty()) volume.name = view.name;
    if (view.get_lineage().revision() > volume.get_lineage().revision())
      volume.lineage = view.lineage;
    if (view.epoch <= volume.epoch) continue;
    volume.epoch = view.epoch;
    volume.primary = view.primary;
    volume.buddy = view.buddy;
    volume.start_sequence = view.start_sequence;
    volume.copies.clear();
  }
  for (const auto& [reporter, report] : reports_) {
    if (!report.view || report.view->epoch != volume.epoch || !volume.has_started()) continue;
    for (const Copy& copy : report.view->copies) {
      // A member's own view also rules out that its disk was rolled back to before a fill.
      if (copy.disk != reporter && volume.is_member(copy.disk) && has_report(copy.disk) &&
          reports_.at(copy.disk).has_view(volume.epoch)) {
        continue;
      }
      auto merged = std::ranges::find(volume.copies, copy.disk, &Copy::disk);
      if (merged == volume.copies.end()) merged = volume.copies.insert(merged, copy);
      merged->coverage.add(copy.coverage);
      // A copy with the oldest data has been complete, or was admitted as a full copy.
      merged->is_reserved |= merged->coverage.contains(Sequence{1});
    }
  }
  if (!is_bug_seeded("restore_assumes_parent_blocks")) remove_missing_parent_blocks(volume);
  return volume;
}

// While a clone has a parent, its views count a copy as complete without the parent's blocks.
void ReportedVolume::remove_missing_parent_blocks(Volume& volume) const {
  for (Copy& copy : volume.copies) {
    if (!has_report(copy.disk)) continue;
    const Report& report = reports_.at(copy.disk);
    const proto::Lineage& stored = (report.view ? *report.view : volume).get_lineage();
    if (report.has_parent_blocks || !needs_parent_blocks(volume.get_lineage(), stored)) continue;
    copy.coverage = copy.coverage.subtract({{0, kParentVersion}});
  }
}

std::vector<DiskId> ReportedVolume::list_involved_disks(const Volume& volume) const {
  std::vector<DiskId> disks;
  disks.reserve(volume.copies.size() + 1);
  for (const Copy& copy : volume.copies) disks.push_back(copy.disk);
  if (const auto proposal = find_last_proposal(volume)) disks.push_back(proposal->candidate);
  return disks;
}

bool ReportedVolume::is_copy_intact(const Volume& volume, DiskId disk) const {
  const auto report = reports_.find(disk);
  return report != reports_.end() && report->second.is_unreleased_since(volume.epoch) &&
         (!volume.is_member(disk) || report->second.promise >= volume.epoch);
}

Result<> ReportedVolume::check_no_successor(const ClusterState& state, const Volume& volume) const {
  const auto proposal = find_last_proposal(volume);
  if (!proposal || volume.is_member(proposal->candidate)) return {};
  const auto make_proposal_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition, "{} proposed epoch {} to {}, {}",
                      describe_disk(state, proposal->proposer), proposal->epoch,
                      describe_disk(state, proposal->candidate), cause);
  };
  if (!has_report(proposal->candidate)) return make_proposal_error("which has not reported");
  const Report& candidate = reports_.at(proposal->candidate);
  if (candidate.promise < proposal->epoch) return {};
  if (!candidate.is_unreleased_since(proposal->epoch)) {
    return make_proposal_error("whose copy has been replaced or released since");
  }
  // The proposer may have served reads of its tail before its view was durable. Only a restarted
  // member never drops the other's longer log.
  const DiskId other = volume.get_other_member(proposal->proposer);
  if (reports_.at(other).last_sequence < reports_.at(proposal->proposer).last_sequence &&
      get_term(state.disks.find(other)->start_epoch) <= state.restored_term) {
    return make_proposal_error(fmt::format("and {} needs a restart", describe_disk(state, other)));
  }
  return {};
}

std::optional<ReportedVolume::Proposal> ReportedVolume::find_last_proposal(
    const Volume& volume) const {
  std::optional<Proposal> last;
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!has_report(member)) continue;
    const Proposal& proposal = reports_.at(member).proposal;
    if (proposal.epoch > (last ? last->epoch : volume.epoch)) last = proposal;
  }
  return last;
}

}  // namespace buddy
