#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/metrics.h"
#include "common/result.h"
#include "rpc/control.pb.h"

namespace buddy {

// What a client needs from the controllers.
class RouteSource {
 public:
  // None of these may destroy the source.
  struct Handlers {
    // Precedes the first route that names the disk.
    std::function<void(const proto::DiskAddress&)> on_address;
    // For subscribed volumes. A route may be older than one that the subscriber knows.
    std::function<void(const proto::Route&)> on_route;
    std::function<void(VolumeId)> on_deleted;
    // Optional. Runs twice a second while no leader can send routes of a subscribed volume.
    std::function<void()> on_leader_silent;
  };
  using RouteCallback = std::function<void(Result<proto::Route>)>;
  using ListCallback = std::function<void(Result<std::vector<std::string>>)>;

  virtual ~RouteSource() = default;

  // The callbacks never run inside a call, and may destroy the source.
  // `expected_cell` is asked first, so the lookup needs no other cell if it has the name.
  virtual void look_up(const std::string& name, CellId expected_cell, RouteCallback callback) = 0;
  virtual void list_names(ListCallback callback) = 0;

  // Also asks for the current route, so calling it again refreshes the route.
  virtual void subscribe(VolumeId volume) = 0;
  virtual void unsubscribe(VolumeId volume) = 0;
  // Has the leader repeat the route to all subscribers, which then check their connections.
  virtual void report_contested_volume(VolumeId volume) = 0;
  // Has the leader show the volume as unavailable for the next seconds.
  virtual void report_stalled_volume(VolumeId volume) = 0;

  virtual void collect_metrics(MetricList& metrics) const = 0;
};

}  // namespace buddy
