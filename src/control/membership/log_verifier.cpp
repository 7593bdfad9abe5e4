#include "control/membership/log_verifier.h"

#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy {

LogVerifier::LogVerifier(const LeaderContext& context, const ServerSessions& sessions,
                         ProcessRegistry& processes)
    : context_(context),
      sessions_(sessions),
      processes_(processes),
      is_cell_trusted_(context.state.is_restore_unconfirmed) {
  for (const Disk* disk : context.state.disks_by_index) update_disk(*disk);
}

void LogVerifier::update_disk(const Disk& disk) {
  disks_.resize(context_.state.disks.size());
  // Registrar opens a session only if the log has the disk's position.
  const DiskState state{.is_counted = !disk.is_lost,
                        .is_verified = !disk.is_lost && sessions_.has_session(disk) &&
                                       context_.monitor.get_status(disk).is_reachable};
  const DiskState previous = std::exchange(disks_[disk.index], state);
  disk_count_ += int{state.is_counted} - int{previous.is_counted};
  verified_count_ += int{state.is_verified} - int{previous.is_verified};
}

Result<> LogVerifier::check_log() const {
  const ClusterState& state = context_.state;
  // An unconfirmed restore assumes lost records, and has its own rules for names.
  if (is_trusted_ || state.is_restore_unconfirmed || processes_.have_all_controllers_verified() ||
      is_bug_seeded("unverified_log_is_served")) {
    return {};
  }
  if (are_disks_sufficient(verified_count_, disk_count_)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the control log is unverified, because a controller and {} of {} disks are "
                    "absent: start every controller or half of the servers, or run `buddy control "
                    "confirm-names --all` if no control host has resumed from a snapshot",
                    disk_count_ - verified_count_, disk_count_);
}

Result<> LogVerifier::check_cell() const {
  const ClusterState& state = context_.state;
  if (count_cells(state, context_.log.get_options().cell_count) == 1 ||
      state.is_restore_unconfirmed || is_bug_seeded("unaccepted_cell_answers")) {
    return {};
  }
  if (state.get_cell() == kRootCell && state.disks_by_index.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "no server has registered in cell 0: start its servers, or restore its "
                      "backup if its control log was lost");
  }
  if (state.get_cell() != kRootCell && state.root_cluster_id == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "cell 0 has not accepted the control log of cell {}, because that is new, "
                      "replaces a lost one, or has been removed; see `buddy status`",
                      state.get_cell());
  }
  // A cell is removed only while none of its controllers runs, and that ends their verdict.
  if (state.get_cell() != kRootCell && processes_.find_root_verdict() == nullptr &&
      !is_cell_trusted_) {
    return make_error(ErrorCode::kUnavailable,
                      "cell {0} may have been removed while all its controllers were down, and "
                      "cell 0 has not answered since: start cell 0, or run `buddy control "
                      "confirm-names --all --cell {0}` if it was neither removed nor restored",
                      state.get_cell());
  }
  return {};
}

void LogVerifier::record_root_answer(const proto::CellAnswer& answer) {
  proto::RootVerdict verdict;
  verdict.set_cluster_id(context_.state.cluster_id);
  verdict.set_epoch(answer.epoch());
  *verdict.mutable_duplicate_names() = answer.duplicate_names();
  verdict.set_has_more_duplicate_names(answer.has_more_duplicate_names());
  processes_.set_root_verdict(std::move(verdict));
}

bool LogVerifier::may_be_duplicate(const std::string& name) const {
  const proto::RootVerdict* verdict = processes_.find_root_verdict();
  return verdict != nullptr && (verdict->has_more_duplicate_names() ||
                                std::ranges::binary_search(verdict->duplicate_names(), name));
}

void LogVerifier::trust_log() {
  is_cell_trusted_ = true;
  if (check_log()) return;
  log_event(LogLevel::kWarning, "control_log_trusted", "term={}", context_.state.term);
  is_trusted_ = true;
}

}  // namespace buddy
