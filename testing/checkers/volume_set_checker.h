#pragma once

#include <map>
#include <string>

#include "simulator/cluster/deployment.h"

namespace buddy {

// Checks that each creation or deletion of a volume is the first effect of a request that is still
// unanswered.
class VolumeSetChecker {
 public:
  explicit VolumeSetChecker(Deployment& deployment);

 private:
  Result<> check_changes();
  void record_size(const Volume& volume);

  Deployment& deployment_;
  std::map<VolumeId, std::string> volume_names_;
  std::map<VolumeId, uint64_t> max_sizes_;
  // Before the control plane was wiped.
  std::set<VolumeId> deleted_volumes_;
};

}  // namespace buddy
