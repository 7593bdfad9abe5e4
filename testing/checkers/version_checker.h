#pragma once

#include "simulator/cluster/deployment.h"

namespace buddy {

// Requires that nothing of kTestVersion is sent or stored before the control log has enabled it.
// The state machine itself refuses such a log entry.
class VersionChecker {
 public:
  explicit VersionChecker(Deployment& deployment);

 private:
  void check_frame(const ObservedFrame& frame);

  Deployment& deployment_;
  // A restore may undo it in the log.
  bool was_finalized_ = false;
};

}  // namespace buddy
