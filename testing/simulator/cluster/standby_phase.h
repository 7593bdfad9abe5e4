#pragma once

#include <memory>

#include "client/client.h"
#include "simulator/cluster/observations.h"

namespace buddy {

// What a client does between opening a volume and owning it, as a standby or as a guest. It reads
// for a while beside the holder, and then takes the volume by zeroing `takeover_sector`.
class StandbyPhase {
 public:
  // A phase that ends without a write, as a reader or a failed migration, fails with kCancelled.
  enum class Takeover { kAlways, kMostly, kNever };

  StandbyPhase(Runtime& runtime, Observations& observations, VolumeId volume,
               std::shared_ptr<AttachedVolume> handle, Takeover takeover, uint64_t takeover_sector,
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
  const Takeover takeover_;
  const uint64_t takeover_sector_;
  Client::Callback<std::shared_ptr<AttachedVolume>> on_finished_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace buddy
