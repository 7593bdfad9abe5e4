#include "control/membership/log_verifier.h"

#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy {

Result<> LogVerifier::check_log() const {
  const ClusterState& state = context_.state;
  // An unconfirmed restore assumes lost records, and has its own rules for names.
  if (is_trusted_ || state.is_restore_unconfirmed || processes_.have_all_controllers_verified() ||
      is_bug_seeded("unverified_log_is_served")) {
    return {};
  }
  size_t disk_count = 0;
  size_t verified_count = 0;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->is_lost) continue;
    ++disk_count;
    // Registrar opens a session only if the log has the disk's position.
    if (sessions_.has_session(*disk) && context_.monitor.get_status(*disk).is_reachable)
      ++verified_count;
  }
  if (2 * verified_count >= disk_count) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the control log is unverified, because a controller and {} of {} disks are "
                    "absent: start every controller or half of the servers, or run `buddy control "
                    "confirm-names --all` if no control host has resumed from a snapshot",
                    disk_count - verified_count, disk_count);
}

void LogVerifier::trust_log() {
  if (check_log()) return;
  log_event(LogLevel::kWarning, "control_log_trusted", "term={}", context_.state.term);
  is_trusted_ = true;
}

}  // namespace buddy
