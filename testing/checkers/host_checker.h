#pragma once

#include <map>
#include <utility>

#include "simulator/cluster/deployment.h"

namespace buddy {

// By the servers' own options, not by the control log.
bool has_members_on_one_host(Deployment& deployment, const Volume& volume);

// Requires that no volume gets a new pair of members on one host.
class HostChecker {
 public:
  explicit HostChecker(Deployment& deployment);

 private:
  void check_new_pairs();

  Deployment& deployment_;
  // Of each volume, in ascending order.
  std::map<VolumeId, std::pair<DiskId, DiskId>> pairs_;
};

}  // namespace buddy
