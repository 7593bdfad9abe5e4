#include "checkers/version_checker.h"

#include <algorithm>

#include "checkers/violation.h"
#include "storage/format.h"

namespace buddy {

VersionChecker::VersionChecker(Deployment& deployment) : deployment_(deployment) {
  deployment.add_state_observer([this] {
    enabled_version_ = std::max(enabled_version_, deployment_.get_state().cluster_version);
  });
  deployment.get_frame_monitor().add_observer(
      [this](const ObservedFrame& frame) { check_frame(frame); });
}

void VersionChecker::check_frame(const ObservedFrame& frame) {
  const SimulatedHost& sender = frame.stream.source;
  if (sender.get_versions().max <= enabled_version_) return;
  const SimulatedServer* server = deployment_.find_server(sender);
  if (server == nullptr) return;
  const auto is_converted_early = [this](const Store* store) {
    return store->get_format_version() > storage::get_format_version(enabled_version_);
  };
  if (frame.type == FrameType::kTestReport ||
      std::ranges::any_of(server->list_stores(), is_converted_early)) {
    deployment_.get_observations().record_result(
        make_violation("upgrade: {} uses version {} before its finalization", sender.get_name(),
                       sender.get_versions().max));
  }
}

}  // namespace buddy
