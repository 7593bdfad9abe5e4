#include "control/restore/reported_volume.h"

#include <boost/range/algorithm_ext/erase.hpp>

#include "common/seeded_bug.h"
#include "control/state/view_codec.h"
#include "rpc/lineage.h"
#include "rpc/range_codec.h"

namespace buddy {
namespace {

bool has_skipped_epoch(const proto::Lineage& lineage, Epoch committed_epoch) {
  return std::ranges::any_of(lineage.restore_points(), [&](const auto& point) {
    return RestorePoint::decode(point).has_skipped(committed_epoch);
  });
}

const proto::RestorePoint& get_last_restore_point(const proto::Lineage& lineage) {
  const auto& points = lineage.restore_points();
  return points.empty() ? proto::RestorePoint::default_instance() : *points.rbegin();
}

bool have_rival_restores(const Volume& first, const Volume& second) {
  const proto::RestorePoint& first_point = get_last_restore_point(first.get_lineage());
  const proto::RestorePoint& second_point = get_last_restore_point(second.get_lineage());
  const auto get_last_term = [](const Volume& volume) {
    return get_term(std::max(volume.epoch, Epoch{volume.get_lineage().revision()}));
  };
  return first_point.restore_id() != 0 && second_point.restore_id() != 0 &&
         first_point.restore_id() != second_point.restore_id() &&
         std::min(get_last_term(first), get_last_term(second)) >
             std::max(first_point.restored_term(), second_point.restored_term());
}

}  // namespace

bool is_from_other_restore(const Volume& volume, const proto::VolumeView& view) {
  const proto::RestorePoint& point = get_last_restore_point(view.lineage());
  return point.restore_id() != 0 && view.epoch() > point.confirmed_epoch() &&
         std::ranges::count(volume.get_lineage().restore_points(), point.restore_id(),
                            &proto::RestorePoint::restore_id) == 0;
}

const proto::VolumeSnapshot* find_dropped_snapshot(const proto::Lineage& stored,
                                                   const proto::Lineage& recorded) {
  for (const proto::VolumeSnapshot& snapshot : recorded.snapshots()) {
    if (!is_pending(snapshot) && snapshot.sequence() <= stored.decided_sequence() &&
        find_snapshot(stored, snapshot.sequence(), &proto::VolumeSnapshot::sequence) == nullptr) {
      return &snapshot;
    }
  }
  return nullptr;
}

bool has_skipped_epoch(const ClusterState& state, const Volume& volume, Epoch committed_epoch) {
  // The confirmations of release 0.2.0 left nothing in the lineage.
  return RestorePoint{volume.confirmed_epoch, state.restored_term}.has_skipped(committed_epoch) ||
         has_skipped_epoch(volume.get_lineage(), committed_epoch);
}

bool has_skipped_writes(const proto::RestorePoint& point, const Volume& view, DiskId disk,
                        Sequence last_sequence) {
  return point.has_last_sequence() && view.epoch == Epoch{point.confirmed_epoch()} &&
         view.is_member(disk) && last_sequence > point.last_sequence() &&
         get_term(Epoch{view.get_lineage().revision()}) <= point.restored_term();
}

bool has_restarted_since_log_loss(const ClusterState& state, const Disk& disk) {
  return get_term(disk.start_epoch) > state.restored_term;
}

std::string describe_disk(const ClusterState& state, DiskId disk) {
  const Disk* record = state.disks.find(disk);
  return record != nullptr && !record->is_placeholder
             ? "server " + record->server->name
             : fmt::format("a server added after the backup (disk {:016x})", disk);
}

void ReportedVolume::add_report(DiskId disk, const proto::CopyReport& report) {
  proto::VolumeView view;
  if (!view.ParseFromString(report.stored_view())) return;
  last_snapshot_sequence_ = std::max(last_snapshot_sequence_, report.last_snapshot_sequence());
  reports_[disk] = {
      .promise = Epoch{report.promise()},
      .watermark = report.watermark(),
      .last_sequence = report.last_sequence(),
      .is_missing = report.is_missing(),
      .has_parent_blocks = report.has_parent_blocks(),
      .is_restarted = report.is_restarted(),
      .has_diverged = view.has_diverged(),
      .has_later_fill = report.has_later_fill(),
      .missing_ranges = decode_ranges(report.missing_ranges()),
      .filled_ranges = decode_ranges(report.filled_ranges()),
      .proposal = {Epoch{report.proposed_epoch()}, disk, DiskId{report.proposed_candidate()}},
      .rollback = report.rollback(),
      .view = report.stored_view().empty() ? std::nullopt : std::optional(decode_volume(view))};
  for (const auto* copies : {&view.irregular_copies(), &view.unrecorded_copies()}) {
    for (const proto::CopyCoverage& copy : *copies) {
      if (copy.has_watermark_limit() && copy.watermark_limit() != kMaxSequence)
        reports_[disk].watermark_limits[DiskId{copy.disk()}] = copy.watermark_limit();
    }
  }
}

std::string ReportedVolume::get_name() const {
  const Volume* latest = nullptr;
  for (const auto& [reporter, report] : reports_) {
    if (report.view && (latest == nullptr || report.view->epoch > latest->epoch)) {
      latest = &*report.view;
    }
  }
  return latest != nullptr ? latest->name : "";
}

Result<> ReportedVolume::check_one_history(const ClusterState& state, VolumeId id) const {
  const Volume* recorded = state.volumes.find(id);
  for (const auto& [disk, report] : reports_) {
    if (!report.view) continue;
    std::string rival;
    if (recorded != nullptr && have_rival_restores(*report.view, *recorded)) rival = "its record";
    for (const auto& [other_disk, other] : reports_) {
      if (other.view && have_rival_restores(*report.view, *other.view))
        rival = "the copy on " + describe_disk(state, other_disk);
    }
    if (rival.empty()) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the copy of volume '{}' on {} and {} continue from different restores, and "
        "each may have acknowledged writes: repeat the restore with the stores of only "
        "one, and read the others as in the runbook's \"Stores that a restore has "
        "missed\"",
        report.view->name, describe_disk(state, disk), rival);
  }
  return {};
}

Volume ReportedVolume::merge_views(Volume volume) const {
  for (const Copy& copy : std::exchange(volume.lost_copies, {})) volume.copies.push_back(copy);
  for (const auto& [reporter, report] : reports_) {
    if (!report.view) continue;
    const Volume& view = *report.view;
    volume.size_bytes = std::max(volume.size_bytes, view.size_bytes);
    if (view.epoch <= volume.epoch) continue;
    volume.epoch = view.epoch;
    volume.primary = view.primary;
    volume.buddy = view.buddy;
    volume.start_sequence = view.start_sequence;
    volume.copies.clear();
  }
  // A forced confirmation that has skipped this epoch has a later revision of an earlier lineage.
  const auto rank_lineage = [&](const Volume& source) {
    return std::pair(!has_skipped_epoch(source.get_lineage(), volume.epoch),
                     source.get_lineage().revision());
  };
  for (const auto& [reporter, report] : reports_) {
    if (report.view && rank_lineage(*report.view) > rank_lineage(volume))
      volume.lineage = report.view->lineage;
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
  if (volume.has_started()) add_member_coverage(volume);
  if (!is_bug_seeded("restore_assumes_parent_blocks")) remove_missing_parent_blocks(volume);
  if (!is_bug_seeded("restore_assumes_filled_ranges")) remove_missing_ranges(volume);
  return volume;
}

bool ReportedVolume::verify_copy(Volume volume, DiskId disk, const proto::CopyReport& report) {
  ReportedVolume reports;
  reports.add_report(disk, report);
  if (const std::optional<Volume>& view = reports.reports_.at(disk).view) {
    const proto::Lineage& stored = view->get_lineage();
    const proto::Lineage& lineage = volume.get_lineage();
    // The copy may have discarded a snapshot entry that is about to be recovered.
    const bool is_decided_further =
        std::min(stored.decided_sequence(), lineage.restored_sequence()) >
        lineage.decided_sequence();
    if (is_decided_further || find_dropped_snapshot(stored, lineage) != nullptr) return false;
  }
  const SequenceRanges recorded = volume.find_copy(disk)->coverage;
  volume.epoch = volume.confirmed_epoch;
  reports.remove_missing_parent_blocks(volume);
  reports.remove_missing_ranges(volume);
  return reports.is_copy_intact(volume, disk) && volume.find_copy(disk)->coverage == recorded;
}

// A member has its epoch's log and its finished fills, also if no view or backup records them.
void ReportedVolume::add_member_coverage(Volume& volume) const {
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!has_report(member)) continue;
    auto copy = std::ranges::find(volume.copies, member, &Copy::disk);
    if (copy == volume.copies.end())
      copy = volume.copies.insert(copy, Copy{member, {{volume.start_sequence, kMaxSequence}}});
    if (is_bug_seeded("restore_ignores_finished_fills")) continue;
    SequenceRanges filled = reports_.at(member).filled_ranges;
    // The fills of a dependent clone omit kParentVersion, and count as if they included it.
    if (volume.get_lineage().has_parent() && filled.contains(kParentVersion + 1))
      filled.add({0, kParentVersion});
    copy->coverage.add(filled);
    copy->is_reserved |= filled.contains(Sequence{1});
  }
}

// Another server's view may include a fill that an old disk lacks.
void ReportedVolume::remove_missing_ranges(Volume& volume) const {
  const proto::Lineage& lineage = volume.get_lineage();
  // A clone's fills may omit kParentVersion. See remove_missing_parent_blocks.
  const Sequence after = lineage.has_parent() || lineage.has_copied_parent() ? kParentVersion : 0;
  for (Copy& copy : volume.copies) {
    if (!has_report(copy.disk)) continue;
    const Sequence through = volume.is_member(copy.disk) ? volume.start_sequence : kMaxSequence;
    copy.coverage =
        copy.coverage.subtract(reports_.at(copy.disk).missing_ranges.intersect({{after, through}}));
  }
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

std::vector<proto::RestorePoint> ReportedVolume::list_restore_points(const Volume& volume) const {
  std::vector<proto::RestorePoint> points;
  const auto add_points = [&](const Volume& source) {
    for (const proto::RestorePoint& encoded : source.get_lineage().restore_points()) {
      const RestorePoint point = RestorePoint::decode(encoded);
      if (!point.has_skipped(volume.epoch) &&
          std::ranges::count(points, point, &RestorePoint::decode) == 0) {
        points.push_back(encoded);
      }
    }
  };
  add_points(volume);
  for (const auto& [reporter, report] : reports_) {
    if (report.view) add_points(*report.view);
  }
  return points;
}

void ReportedVolume::add_restore_points(const ClusterState& state, const Volume& volume,
                                        proto::Lineage& lineage) const {
  const uint64_t restored_term = state.restored_term;
  std::vector<proto::RestorePoint> points = list_restore_points(volume);
  // The new point skips all that these have.
  std::erase_if(points, [&](const proto::RestorePoint& point) {
    return Epoch{point.confirmed_epoch()} >= volume.epoch && point.restored_term() <= restored_term;
  });
  proto::RestorePoint& point = points.emplace_back();
  RestorePoint{volume.epoch, restored_term}.encode(point);
  point.set_restore_id(state.restore_id);
  // A restart ends the epoch, so no write is acknowledged after the reports.
  bool has_epoch_ended = false;
  Sequence last_sequence = 0;
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!has_copy(member)) continue;
    has_epoch_ended |= reports_.at(member).is_restarted;
    last_sequence = std::max(last_sequence, reports_.at(member).last_sequence);
  }
  if (has_epoch_ended) point.set_last_sequence(last_sequence);
  lineage.mutable_restore_points()->Assign(points.begin(), points.end());
}

void ReportedVolume::add_running_rollback(const Volume& volume, proto::Lineage& lineage) const {
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!has_report(member)) continue;
    const proto::Rollback& running = reports_.at(member).rollback;
    if (running.sequence() == 0 ||
        (lineage.has_rollback() && lineage.rollback().reservation() >= running.reservation())) {
      continue;
    }
    *lineage.mutable_rollback() = running;
    lineage.mutable_rollback()->set_request_id(lineage.revision());
  }
}

std::vector<DiskId> ReportedVolume::list_skipped_disks(const Volume& volume) const {
  const std::vector<proto::RestorePoint> points = list_restore_points(volume);
  std::vector<DiskId> disks;
  for (const auto& entry : reports_) {
    const DiskId disk = entry.first;
    const Report& report = entry.second;
    if (!report.view || volume.is_member(disk)) continue;
    const auto has_skipped = [&](const proto::RestorePoint& point) {
      return RestorePoint::decode(point).has_skipped(report.view->epoch) ||
             has_skipped_writes(point, *report.view, disk, report.last_sequence);
    };
    if (report.has_diverged || std::ranges::any_of(points, has_skipped)) disks.push_back(disk);
  }
  return disks;
}

std::map<DiskId, Sequence> ReportedVolume::list_unrecorded_limits(const Volume& volume) const {
  std::map<DiskId, Sequence> limits;
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!has_report(member) || !reports_.at(member).has_view(volume.epoch)) continue;
    const Report& report = reports_.at(member);
    limits.insert(report.watermark_limits.begin(), report.watermark_limits.end());
  }
  std::erase_if(limits, [&](const auto& entry) {
    return volume.is_member(entry.first) || volume.find_copy(entry.first) != nullptr;
  });
  return limits;
}

std::vector<DiskId> ReportedVolume::list_involved_disks(const Volume& volume) const {
  std::vector<DiskId> disks;
  disks.reserve(volume.copies.size() + 1);
  for (const Copy& copy : volume.copies) disks.push_back(copy.disk);
  if (const auto proposal = find_last_proposal(volume)) disks.push_back(proposal->candidate);
  return disks;
}

bool ReportedVolume::is_copy_intact(const Volume& volume, DiskId disk) const {
  return is_copy_unreleased(volume, disk) || has_reported_coverage(volume, disk);
}

// A later prepare has either continued the copy or recreated it after a release. In both cases
// missing_ranges shows what it holds, provided that it includes the range that the first prepare
// skipped. Version 0.2.0 recorded no skipped ranges.
bool ReportedVolume::has_reported_coverage(const Volume& volume, DiskId disk) const {
  const Copy* copy = volume.find_copy(disk);
  if (copy == nullptr || copy->coverage.empty() || !has_report(disk)) return false;
  const Report& report = reports_.at(disk);
  const SequenceRanges skipped = report.missing_ranges.intersect({{0, report.last_sequence}});
  const Sequence log_end = volume.is_member(disk) ? volume.start_sequence : copy->keep_through;
  return report.promise > volume.epoch && report.last_sequence >= log_end &&
         skipped.contains(Sequence{1}) && skipped.intersect(copy->coverage).empty();
}

bool ReportedVolume::is_copy_unreleased(const Volume& volume, DiskId disk) const {
  const auto report = reports_.find(disk);
  if (report == reports_.end()) return false;
  if (!volume.is_member(disk)) return report->second.is_unreleased_since(volume.epoch);
  // No member was released before the last proposal was granted.
  const auto proposal = find_last_proposal(volume);
  const bool is_candidate = proposal && proposal->candidate == disk;
  return report->second.promise >= volume.epoch &&
         report->second.is_unreleased_since(is_candidate ? proposal->epoch : volume.epoch);
}

bool ReportedVolume::is_member_old(const Volume& volume, DiskId member) const {
  return has_report(member) && reports_.at(member).promise < volume.epoch &&
         !is_bug_seeded("restore_keeps_old_member");
}

// The other member may have made that promise to a duplicate of the store, which has replaced the
// reporting process and continued without either member.
bool ReportedVolume::lacks_promise_of_partner(const Volume& volume, DiskId disk) const {
  if (!volume.is_member(disk) || !has_report(volume.primary) || !has_report(volume.buddy))
    return false;
  const Report& partner = reports_.at(volume.get_other_member(disk));
  return partner.promise > reports_.at(disk).promise &&
         (partner.proposal.epoch != partner.promise || partner.proposal.candidate == disk);
}

std::vector<const Disk*> ReportedVolume::list_restarted_proposers(const ClusterState& state,
                                                                  const Volume& volume) const {
  std::set<DiskId> proposers{volume.primary, volume.buddy};
  if (const auto proposal = find_last_proposal(volume)) proposers.insert(proposal->candidate);
  std::vector<const Disk*> disks;
  for (const DiskId id : proposers) {
    const Disk* disk = state.disks.find(id);
    if (disk == nullptr) continue;
    // The process may have started during an earlier restore, which could not check its disk.
    const bool is_unchecked = volume.is_member(id) && has_report(id) &&
                              reports_.at(id).is_restarted &&
                              !is_bug_seeded("second_restore_trusts_running_members");
    if (is_unchecked || is_member_old(volume, id) || lacks_promise_of_partner(volume, id) ||
        has_restarted_since_log_loss(state, *disk)) {
      disks.push_back(disk);
    }
  }
  return disks;
}

bool ReportedVolume::apply_proposed_successor(const ClusterState& state, Volume& volume) const {
  if (const auto proposal = find_last_proposal(volume))
    return apply_proposal(state, *proposal, volume);
  const std::vector<Proposal> proposals = infer_lost_proposals(state, volume);
  for (const Proposal& proposal : proposals) {
    if (reports_.at(proposal.candidate).last_sequence <
        reports_.at(proposals.front().candidate).last_sequence) {
      if (apply_shorter_proposal(state, proposal, volume)) return true;
      continue;
    }
    Volume successor = volume;
    const auto is_intact = [&](const Copy& copy) { return is_copy_intact(successor, copy.disk); };
    if (apply_proposal(state, proposal, successor) && is_history_covered(successor, is_intact)) {
      volume = std::move(successor);
      return true;
    }
  }
  // The confirmation then names the missing history.
  return !proposals.empty() && apply_proposal(state, proposals.front(), volume);
}

// No report shows that its tail agrees with a longer log, so the two are not combined.
bool ReportedVolume::apply_shorter_proposal(const ClusterState& state, const Proposal& proposal,
                                            Volume& volume) const {
  Volume successor = volume;
  // Until the confirmation, an absent server may complete the history of a longer log.
  if (state.is_restore_unconfirmed || reports_.at(proposal.candidate).has_later_fill ||
      !apply_proposal(state, proposal, successor) || !successor.is_complete(proposal.candidate)) {
    return false;
  }
  boost::remove_erase_if(successor.copies,
                         [&](const Copy& copy) { return copy.disk != proposal.candidate; });
  volume = std::move(successor);
  return true;
}

std::vector<DiskId> ReportedVolume::list_longer_logs(const Volume& volume) const {
  if (has_report(volume.primary) || !has_report(volume.buddy)) return {};
  std::vector<DiskId> disks;
  for (const auto& [reporter, report] : reports_) {
    if (report.last_sequence > reports_.at(volume.buddy).last_sequence &&
        volume.find_copy(reporter) == nullptr) {
      disks.push_back(reporter);
    }
  }
  return disks;
}

bool ReportedVolume::apply_proposal(const ClusterState& state, const Proposal& proposal,
                                    Volume& volume) const {
  if (volume.is_member(proposal.candidate)) return false;
  const Disk* candidate = state.disks.find(proposal.candidate);
  const auto replaced = reports_.find(volume.get_other_member(proposal.proposer));
  if (candidate == nullptr || replaced == reports_.end() || !replaced->second.is_missing ||
      replaced->second.promise <= proposal.epoch) {
    return false;
  }
  if (!candidate->is_lost) {
    if (!has_report(candidate->id)) return false;
    const Report& report = reports_.at(candidate->id);
    const bool is_proposer_behind = has_report(proposal.proposer) &&
                                    reports_.at(proposal.proposer).last_sequence < report.watermark;
    if (report.is_missing || report.promise != proposal.epoch ||
        report.watermark < volume.start_sequence || is_proposer_behind)
      return false;
    Copy copy = is_copy_intact(volume, candidate->id) && volume.find_copy(candidate->id) != nullptr
                    ? *volume.find_copy(candidate->id)
                    : Copy{.disk = candidate->id};
    copy.coverage.add({report.watermark, kMaxSequence});
    boost::remove_erase_if(volume.copies,
                           [&](const Copy& other) { return other.disk == copy.disk; });
    volume.copies.push_back(
        {.disk = copy.disk, .coverage = copy.coverage, .is_reserved = copy.is_reserved});
    volume.start_sequence = report.watermark;
    remove_missing_parent_blocks(volume);
  }
  for (Copy& copy : volume.copies) {
    if (copy.disk == candidate->id) continue;
    const Disk* disk = state.disks.find(copy.disk);
    if (disk != nullptr && disk->is_unverified(volume) && !copy.restored_watermark_limit)
      copy.restored_watermark_limit = disk->watermark_limits.at(volume.id);
  }
  volume.epoch = proposal.epoch;
  volume.primary = proposal.proposer;
  volume.buddy = proposal.candidate;
  return true;
}

// A candidate's log ends where its proposer's did. If it is longer now, it has a tail that clients
// may have read, or writes that version 0.2.0 acknowledged before the candidate had a view.
Result<> ReportedVolume::check_no_later_writes(const ClusterState& state,
                                               const Volume& volume) const {
  const Proposal proposal = find_last_proposal(volume).value_or(Proposal{});
  std::set<DiskId> outdated_disks;
  for (const Disk* disk : list_restarted_proposers(state, volume)) outdated_disks.insert(disk->id);
  for (const DiskId member : {volume.primary, volume.buddy}) {
    if (!has_report(member)) outdated_disks.insert(volume.get_other_member(member));
  }
  for (const DiskId disk : outdated_disks) {
    for (const auto& [reporter, report] : reports_) {
      const bool may_be_candidate = report.promise > std::max(volume.epoch, proposal.epoch) ||
                                    (report.promise == proposal.epoch && disk == proposal.proposer);
      if (!has_report(disk) || volume.is_member(reporter) || !may_be_candidate ||
          report.last_sequence <= reports_.at(disk).last_sequence) {
        continue;
      }
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has writes of epoch {} that {} lacks, but no view of that epoch; start "
                        "every other server, then pass --force to give up those writes, which only "
                        "version 0.2.0 or earlier can have acknowledged",
                        describe_disk(state, reporter), report.promise, describe_disk(state, disk));
    }
  }
  return {};
}

Result<> ReportedVolume::check_no_successor(const ClusterState& state, const Volume& volume) const {
  const auto proposal = find_last_proposal(volume);
  if (!proposal || volume.is_member(proposal->candidate)) return {};
  const auto make_proposal_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition, "{} proposed epoch {} to {}, {}",
                      describe_disk(state, proposal->proposer), proposal->epoch,
                      describe_disk(state, proposal->candidate), cause);
  };
  if (!has_report(proposal->candidate))
    return make_proposal_error(
        "which has not reported; start it, or if it is permanently lost, pass --force");
  const Report& candidate = reports_.at(proposal->candidate);
  if (candidate.promise < proposal->epoch) return {};
  if (!candidate.is_unreleased_since(proposal->epoch)) {
    return make_proposal_error(
        "whose copy has been replaced or released since; start every server, then pass --force");
  }
  // The proposer may have served reads of its tail before its view was durable. Only a restarted
  // member never drops the other's longer log. An old or lost one makes no proposal.
  const DiskId other = volume.get_other_member(proposal->proposer);
  const Disk& other_disk = *state.disks.find(other);
  if (reports_.at(other).last_sequence < reports_.at(proposal->proposer).last_sequence &&
      !has_restarted_since_log_loss(state, other_disk) && !other_disk.is_lost &&
      !is_member_old(volume, other)) {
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

std::vector<ReportedVolume::Proposal> ReportedVolume::infer_lost_proposals(
    const ClusterState& state, const Volume& volume) const {
  const DiskId proposer = has_report(volume.primary) ? volume.buddy : volume.primary;
  const Disk* disk = state.disks.find(proposer);
  if (disk == nullptr || !disk->is_lost) return {};
  std::vector<Proposal> proposals;
  for (const auto& [reporter, report] : reports_) {
    if (report.is_missing || report.promise <= volume.epoch) continue;
    proposals.push_back({report.promise, proposer, reporter});
  }
  std::ranges::stable_sort(proposals, std::greater(), [&](const Proposal& proposal) {
    return std::pair(reports_.at(proposal.candidate).last_sequence, proposal.epoch);
  });
  return proposals;
}

}  // namespace buddy
