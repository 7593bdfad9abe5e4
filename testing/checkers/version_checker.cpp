#include "checkers/version_checker.h"

#include <algorithm>

#include "checkers/violation.h"
#include "storage/format.h"

namespace buddy {

VersionChecker::VersionChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.add_state_observer(
      [this] { was_finalized_ |= deployment_.get_state().cluster_version >= kTestVersion; });
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { check_frame(frame); });
}

void VersionChecker::check_frame(const ObservedFrame& frame) {
  const SimulatedHost& sender = frame.stream.source;
  if (was_finalized_ || sender.get_versions().max < kTestVersion) return;
  const SimulatedServer* server = deployment_.find_server(sender);
  if (server == nullptr) return;
  if (frame.type == FrameType::kTestReport ||
      std::ranges::count(server->list_stores(), storage::kTestFormatVersion,
                         &Store::get_format_version) > 0) {
    deployment_.get_observations().record_result(make_violation(
        "upgrade: {} uses version {} before its finalization", sender.get_name(), kTestVersion));
  }
}

}  // namespace buddy
