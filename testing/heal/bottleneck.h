#pragma once

#include <functional>
#include <vector>

#include "simulator/cluster/deployment.h"

namespace buddy::heal {

enum class BottleneckKind { kZoneLink, kRackLink, kServerLink, kDisk, kProcessor };

// All resources of one kind in a deployment, such as its disks. They share one speed, which is
// ample until it is calibrated.
class Bottleneck {
 public:
  // Covers the traffic to the hosts that exist now.
  Bottleneck(Deployment& deployment, BottleneckKind kind);

  // Runs the world for `duration`, and then sets the speed at which the busiest resource would have
  // been busy for `utilization` of that time.
  void calibrate(Duration duration, double utilization);

 private:
  struct Resource {
    // Only differences at the initial speed are meaningful.
    std::function<Duration()> get_busy_time;
    std::function<void(double slowdown)> set_slowdown;
  };

  void add_links(const std::function<std::string(const ServerOptions&)>& get_group);
  void set_slowdown(double slowdown);
  void add_disk(SimulatedDisk& disk);
  void add_processor(EventQueue::Group& group);

  Deployment& deployment_;
  std::vector<Resource> resources_;
};

}  // namespace buddy::heal
