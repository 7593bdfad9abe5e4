#pragma once

#include <deque>
#include <string>

#include "simulator/world/event_queue.h"
#include "simulator/world/simulated_host.h"
#include "simulator/world/simulated_network.h"

namespace buddy {

// Hosts, their disks and the network between them, all driven by one seed. It must outlive every
// object that uses one of its hosts.
//
//   SimulatedWorld world(/*seed=*/1);
//   SimulatedHost& host = world.add_host("server-1");  // A Runtime.
//   ASSERT_TRUE(world.run_until([&] { return is_done; }, 5s));
class SimulatedWorld : public EventQueue {
 public:
  explicit SimulatedWorld(uint64_t seed = 1) : EventQueue(seed), network_(*this) {}
  ~SimulatedWorld() { discard_events(); }

  SimulatedHost& add_host(std::string name) {
    SimulatedHost& host = hosts_.emplace_back(*this, network_, std::move(name));
    host.set_versions(new_host_versions_);
    return host;
  }
  void set_new_host_versions(VersionRange versions) { new_host_versions_ = versions; }
  std::deque<SimulatedHost>& get_hosts() { return hosts_; }
  SimulatedNetwork& get_network() { return network_; }

 private:
  SimulatedNetwork network_;
  std::deque<SimulatedHost> hosts_;
  VersionRange new_host_versions_ = kReleaseVersions;
};

}  // namespace buddy
