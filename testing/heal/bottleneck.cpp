#include "heal/bottleneck.h"

#include <map>

namespace buddy::heal {
namespace {

constexpr uint64_t kInitialBytesPerSecond = 4 * kGiB;
// A disk operation takes at least as long as this many bytes.
constexpr uint64_t kBytesPerDiskOperation = 16 * kKiB;
// An event takes as long as copying and checksumming this many bytes.
constexpr int64_t kBytesPerEvent = 8 * kKiB;
constexpr Duration kInitialEventTime = 2us;

uint64_t get_rate(double slowdown) {
  return static_cast<uint64_t>(kInitialBytesPerSecond / slowdown);
}

}  // namespace

Bottleneck::Bottleneck(Deployment& deployment, BottleneckKind kind) : deployment_(deployment) {
  switch (kind) {
    case BottleneckKind::kZoneLink:
      add_links([](const ServerOptions& server) { return server.zone; });
      break;
    case BottleneckKind::kRackLink:
      add_links([](const ServerOptions& server) { return server.zone + server.rack; });
      break;
    case BottleneckKind::kServerLink:
      add_links([](const ServerOptions& server) { return server.name; });
      break;
    case BottleneckKind::kDisk:
      for (auto& server : deployment.get_servers()) add_disk(server.get_host().get_disk());
      break;
    case BottleneckKind::kProcessor:
      for (auto& server : deployment.get_servers()) {
        add_processor(server.get_host().get_event_group());
      }
      deployment.get_network().set_link_observer(
          [&deployment](const StreamIdentity& stream, ByteSpan bytes) {
            for (SimulatedHost* host : {&stream.source, &stream.destination}) {
              EventQueue::Group& group = host->get_event_group();
              if (group.get_event_time() == 0s) continue;
              deployment.get_world().occupy_group(
                  group, group.get_event_time() * std::ssize(bytes) / kBytesPerEvent);
            }
          });
  }
  set_slowdown(1);
}

void Bottleneck::add_links(const std::function<std::string(const ServerOptions&)>& get_group) {
  std::map<std::string, std::vector<const SimulatedHost*>> groups;
  for (SimulatedServer& server : deployment_.get_servers()) {
    groups[get_group(server.get_loop_options().front())].push_back(&server.get_host());
  }
  for (const auto& [name, hosts] : groups) {
    auto& uplink = deployment_.get_network().add_uplink(hosts, kInitialBytesPerSecond);
    for (NetworkQueue* queue : {&uplink.inbound, &uplink.outbound}) {
      resources_.push_back(
          {[queue] {
             return from_seconds(static_cast<double>(queue->total_bytes) / kInitialBytesPerSecond);
           },
           [queue](double slowdown) { queue->bytes_per_second = get_rate(slowdown); }});
    }
  }
}

void Bottleneck::add_disk(SimulatedDisk& disk) {
  const auto set_slowdown = [&disk](double slowdown) {
    disk.set_conditions({.operations_per_second = get_rate(slowdown) / kBytesPerDiskOperation,
                         .bytes_per_second = get_rate(slowdown)});
  };
  resources_.push_back({[&disk] { return disk.get_counters().busy_time; }, set_slowdown});
}

void Bottleneck::add_processor(EventQueue::Group& group) {
  const auto set_slowdown = [&group](double slowdown) {
    group.set_event_time(from_seconds(to_seconds(kInitialEventTime) * slowdown));
  };
  resources_.push_back({[&group] { return group.get_busy_time(); }, set_slowdown});
}

void Bottleneck::calibrate(Duration duration, double utilization) {
  std::vector<Duration> initial_times;
  initial_times.reserve(resources_.size());
  for (const Resource& resource : resources_) initial_times.push_back(resource.get_busy_time());
  deployment_.get_world().run_for(duration);
  Duration busiest_time = 1ns;
  for (size_t index = 0; index < resources_.size(); ++index) {
    busiest_time = std::max(busiest_time, resources_[index].get_busy_time() - initial_times[index]);
  }
  set_slowdown(utilization * to_seconds(duration) / to_seconds(busiest_time));
}

void Bottleneck::set_slowdown(double slowdown) {
  for (const Resource& resource : resources_) resource.set_slowdown(slowdown);
}

}  // namespace buddy::heal
