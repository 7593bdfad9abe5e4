#pragma once

#include "simulator/cluster/deployment.h"

namespace buddy {

// Requires that no store has a format, and no server sends the frame of kTestVersion, before the
// control log has enabled that version. The state machine itself refuses such a log entry.
class VersionChecker {
 public:
  explicit VersionChecker(Deployment& deployment);

 private:
  void check_frame(const ObservedFrame& frame);

  Deployment& deployment_;
  // The highest so far, because a restore may lower it in the log.
  ClusterVersion enabled_version_ = 0;
};

}  // namespace buddy
