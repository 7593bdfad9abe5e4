#pragma once

#include <memory>

#include "client/client.h"
#include "simulator/cluster/observations.h"

namespace buddy {

// Completes an attach that a handover may have admitted as a standby. It reads for a while beside
// the holder, and then takes the volume over by zeroing a sector that no workload writes.
class StandbyPhase {
 public:
  // With `may_abandon`, it sometimes fails with kCancelled before it writes, as a failed migration.
  StandbyPhase(Runtime& runtime, Observations& observations, VolumeId volume,
               std::shared_ptr<AttachedVolume> handle, bool may_abandon,
               Client::Callback<std::shared_ptr<AttachedVolume>> on_finished);

 private:
  void take_next_step();
  void read_block();
  // The callback may destroy this object.
  void finish_phase(const Result<>& result);

  Runtime& runtime_;
  Observations& observations_;
  const VolumeId volume_;
  const std::shared_ptr<AttachedVolume> handle_;
  const bool may_abandon_;
  Client::Callback<std::shared_ptr<AttachedVolume>> on_finished_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
