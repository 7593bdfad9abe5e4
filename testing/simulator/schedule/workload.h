#pragma once

#include "simulator/simulated_cluster.h"

namespace buddy {

// Random requests on every volume, within a few small regions so that they overlap often. A volume
// that no client holds is attached by a random one.
class Workload {
 public:
  explicit Workload(SimulatedCluster& cluster);

  static bool owns_volume(const Volume& volume);

  // Writes each region of `volume` once, so that fills have data to copy.
  Result<> prefill_volume(VolumeId volume);
  void start() { submit_periodically(); }
  void stop() { submit_event_.stop(); }
  // Submits a few requests to every volume now.
  void submit_requests();

 private:
  void submit_periodically();
  // Returns whether any client has or awaits an attachment.
  bool submit_burst(VolumeId volume);
  void serve_volume(const Volume& volume);
  void submit_request(SimulatedClient& client, VolumeId volume, uint64_t size_bytes);
  uint64_t get_region_start(uint64_t size_bytes, uint64_t region_index) const;

  SimulatedCluster& cluster_;
  Random& random_;
  Duration mean_interval_;
  uint64_t region_sectors_;
  uint64_t max_burst_size_;
  EventQueue::Event submit_event_;
};

}  // namespace buddy
