#include "fleet/fleet_simulation.h"

#include <malloc.h>

#include "client/route_directory.h"
#include "common/check.h"
#include "control/controller.h"
#include "control/state/settings.h"
#include "fleet/fleet_recorder.h"
#include "fleet/metered_runtime.h"
#include "fleet/model_server.h"
#include "simulator/cluster/simulated_administrator.h"
#include "simulator/simulated_log.h"

namespace buddy::fleet {
namespace {

constexpr size_t kVolumesPerRequest = 5000;
constexpr Duration kSetupTimeout = 60s;
// Long enough for every copy to be reported.
constexpr Duration kSettleTime = 6s;
constexpr Duration kControllerRestartDelay = 10s;

uint64_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

class FleetSimulation {
 public:
  explicit FleetSimulation(const FleetScenario& scenario)
      : scenario_(scenario), world_(scenario.seed), log_(world_), model_(world_, scenario) {
    world_.get_network().set_conditions(
        {.minimum_delay = 200us, .maximum_delay = 600us, .split_probability = 0});
    log_.set_conditions({.minimum_latency = 3ms, .maximum_latency = 10ms});
  }

  Result<FleetReport> run() {
    RETURN_IF_ERROR(start_cluster());
    RETURN_IF_ERROR(create_volumes());
    add_gateways();
    world_.run_for(kSettleTime);
    model_.advance_second();

    recorder_.emplace(model_);
    for (ControllerHost& controller : controllers_) {
      controller.runtime->get_use() = {};
      controller.runtime->set_costs(scenario_.is_controller_time_charged,
                                    scenario_.controller_packet_time);
    }
    log_.set_append_observer([this](const std::string& bytes) { record_append(bytes); });
    for (const FleetEvent& event : scenario_.events) {
      const std::vector<DiskId> disks = select_servers(event);
      for (uint32_t index = 0; index < event.repeat_count; ++index) {
        // Just after a sample, so that no window includes time from before the event.
        world_.schedule(event.start_time + index * event.repeat_interval + 1us,
                        [this, &event, disks] { start_event(event, disks); });
      }
    }
    for (Duration time{}; time < scenario_.run_time; time += 1s) run_second();
    complete_report();
    return std::move(report_);
  }

 private:
  struct ControllerHost {
    std::unique_ptr<MeteredRuntime> runtime;
    std::unique_ptr<Controller> process;
    Duration sampled_time{};
  };

  Result<> start_cluster() {
    std::vector<const SimulatedHost*> hosts;
    for (uint32_t index = 0; index < scenario_.controller_count; ++index) {
      SimulatedHost& host = world_.add_host(fmt::format("controller-{}", index));
      hosts.push_back(&host);
      addresses_.push_back(host.get_name() + ":7000");
      controllers_.push_back({std::make_unique<MeteredRuntime>(world_, host)});
    }
    log_.set_member_hosts(hosts);
    for (uint32_t index = 0; index < controllers_.size(); ++index) start_controller_process(index);
    administrator_.emplace(world_.add_host("administrator"), addresses_, Credential{});

    uint64_t volume_bytes = 0;
    for (const ModelVolume& volume : model_.get_volumes()) volume_bytes += volume.size_bytes;
    capacity_bytes_ =
        2 * volume_bytes / scenario_.server_count * 100 / scenario_.utilization_percent;
    add_servers(scenario_.server_count);
    return wait_until("servers to register", [this] {
      return std::ranges::all_of(model_.get_servers(), &ModelServer::is_accepted);
    });
  }

  void start_controller_process(uint32_t index) {
    MeteredRuntime& runtime = *controllers_[index].runtime;
    auto process = start_controller(runtime,
                                    {.name = runtime.get_host().get_name(),
                                     .index = index,
                                     .controller_addresses = addresses_,
                                     .listen_address = addresses_[index],
                                     .position_path = "position",
                                     .initial_settings = scenario_.settings},
                                    runtime.wrap_log(log_.create_client(runtime.get_host())));
    CHECK(process.has_value());
    controllers_[index].process = std::move(*process);
  }

  uint32_t get_zone_index(size_t server_index) const { return server_index % scenario_.zone_count; }
  uint32_t get_rack_index(size_t server_index) const {
    const size_t row = server_index / scenario_.zone_count / scenario_.servers_per_rack;
    return row * scenario_.zone_count + get_zone_index(server_index);
  }

  void add_servers(uint32_t count) {
    auto& servers = model_.get_servers();
    for (const size_t end = servers.size() + count; servers.size() < end;) {
      const size_t index = servers.size();
      proto::ServerDescription description;
      description.set_name(fmt::format("server-{}", index));
      description.set_loop_count(1);
      description.set_zone(fmt::format("zone-{}", get_zone_index(index)));
      description.set_rack(fmt::format("rack-{}", get_rack_index(index)));
      description.set_address(description.name() + ":7100");
      description.set_fill_address(description.name() + ":7101");
      description.set_capacity_bytes(capacity_bytes_);
      model_.get_load().add_server(description.name(), description.rack(), description.zone());
      servers.push_back(
          std::make_unique<ModelServer>(model_, DiskId{index + 1}, description, addresses_));
      servers.back()->start_process();
    }
    model_.get_counters().link_bytes.resize(model_.get_load().get_links().get_link_count());
  }

  Result<> wait_until(std::string_view subject, const std::function<bool()>& condition) {
    for (const Duration deadline = world_.get_time() + kSetupTimeout; !condition();) {
      if (world_.get_time() >= deadline) {
        return make_error(ErrorCode::kTimeout, "timed out waiting for {}", subject);
      }
      world_.run_for(50ms);
    }
    return {};
  }

  Result<> create_volumes() {
    // The partners settle first.
    world_.run_for(kSettleTime);
    const std::deque<ModelVolume>& volumes = model_.get_volumes();
    for (size_t first = 0; first < volumes.size(); first += kVolumesPerRequest) {
      proto::AdminRequest request;
      for (size_t index = first; index < std::min(first + kVolumesPerRequest, volumes.size());
           ++index) {
        proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
        volume.set_name(fmt::format("volume-{}", index));
        volume.set_size_bytes(volumes[index].size_bytes);
      }
      Result<proto::AdminReply> reply;
      administrator_->submit_request(request, [&reply](auto result) { reply = std::move(result); });
      RETURN_IF_ERROR(wait_until("volumes to start", [this] { return administrator_->is_idle(); }));
      RETURN_IF_ERROR(reply);
    }
    return {};
  }

  void add_gateways() {
    const auto on_route = [this](const proto::Route& route) {
      ModelVolume& volume = model_.get_volume(route.volume());
      volume.route_epoch = route.epoch();
      model_.update_volume(volume);
    };
    for (uint32_t index = 0; index < scenario_.gateway_count; ++index) {
      SimulatedHost& host = world_.add_host(fmt::format("gateway-{}", index));
      RouteDirectory& gateway = gateways_.emplace_back(
          host, ClientOptions{.controller_addresses = addresses_, .gateway_name = host.get_name()},
          RouteDirectory::Handlers{.on_address = [](const auto&) {}, .on_route = on_route});
      for (uint64_t id = index + 1; id <= scenario_.volume_count; id += scenario_.gateway_count)
        gateway.subscribe(VolumeId{id});
      // Their periodic reports then do not coincide.
      world_.run_for(Duration(1s) / scenario_.gateway_count);
    }
  }

  void record_append(const std::string& bytes) {
    ++report_.log_record_count;
    report_.log_bytes += bytes.size();
    proto::LogRecord record;
    CHECK(record.ParseFromString(bytes));
    const Duration gap = world_.get_time() - std::exchange(append_time_, world_.get_time());
    if (std::exchange(append_term_, record.term()) == record.term())
      report_.max_append_gap_seconds = std::max(report_.max_append_gap_seconds, to_seconds(gap));
  }

  std::vector<DiskId> select_servers(const FleetEvent& event) {
    Random random(scenario_.seed + event.start_time.count());
    const auto draw_distinct = [&](size_t count, size_t bound) {
      std::set<size_t> values;
      while (values.size() < std::min(count, bound)) values.insert(random.generate_below(bound));
      return values;
    };
    uint32_t rack_count = 0;
    for (size_t index = 0; index < scenario_.server_count; ++index) {
      rack_count = std::max(rack_count, get_rack_index(index) + 1);
    }
    const std::set<size_t> racks = draw_distinct(event.rack_count, rack_count);
    const std::set<size_t> servers = draw_distinct(event.server_count, scenario_.server_count);
    std::vector<DiskId> disks;
    for (size_t index = 0; index < scenario_.server_count; ++index) {
      if (event.zone_index == get_zone_index(index) || racks.contains(get_rack_index(index)) ||
          servers.contains(index)) {
        disks.push_back(DiskId{index + 1});
      }
    }
    return disks;
  }

  void start_event(const FleetEvent& event, const std::vector<DiskId>& disks) {
    switch (event.action) {
      case EventAction::kCut:
      case EventAction::kPowerOff:
        set_fault(event, disks, true);
        if (!event.duration) return;
        return world_.schedule(*event.duration,
                               [this, &event, disks] { set_fault(event, disks, false); });
      case EventAction::kRemove:
        set_fault(event, disks, true);
        // A server that the controller still hears cannot be declared lost.
        return world_.schedule(2s, [this, disks] { set_mode(disks, proto::MODE_REMOVED); });
      case EventAction::kDrain:
        return set_mode(disks, proto::MODE_DRAINING);
      case EventAction::kAddServers:
        return add_servers(event.server_count);
      case EventAction::kKillLeader:
        return kill_leader();
      case EventAction::kChangeSettings: {
        proto::AdminRequest request;
        *request.mutable_update_settings() = event.settings;
        return administrator_->submit_request(request);
      }
    }
  }

  void set_mode(const std::vector<DiskId>& disks, proto::ServerMode mode) {
    for (const DiskId disk : disks) {
      administrator_->submit_request(
          make_mode_request(model_.get_server(disk).get_description().name(), mode));
    }
  }

  void set_link_blocked(const SimulatedHost& first, const SimulatedHost& second, bool is_blocked) {
    const auto change =
        is_blocked ? &SimulatedNetwork::block_link : &SimulatedNetwork::unblock_link;
    (world_.get_network().*change)(first, second);
    (world_.get_network().*change)(second, first);
  }

  void set_fault(const FleetEvent& event, const std::vector<DiskId>& disks, bool is_active) {
    is_active ? recorder_->record_fault() : recorder_->record_heal();
    for (const DiskId disk : disks) {
      ModelServer& server = model_.get_server(disk);
      for (const ControllerHost& controller : controllers_) {
        set_link_blocked(server.get_host(), controller.runtime->get_host(), is_active);
      }
      if (event.action != EventAction::kCut)
        is_active ? server.stop_process() : server.start_process();
    }
    if (event.zone_index && controllers_.size() > std::max(*event.zone_index, 1U)) {
      const SimulatedHost& isolated = controllers_[*event.zone_index].runtime->get_host();
      for (const SimulatedHost& host : world_.get_hosts()) {
        if (&host != &isolated) set_link_blocked(host, isolated, is_active);
      }
    }
    model_.set_servers_up(disks, !is_active);
  }

  // The one with the highest term, or else the first that is running.
  ControllerHost* find_leader() {
    const auto get_rank = [](const ControllerHost& controller) {
      if (!controller.process) return std::tuple(false, false, uint64_t{0});
      return std::tuple(true, controller.process->is_leader(),
                        controller.process->get_state().term);
    };
    ControllerHost& best = *std::ranges::max_element(controllers_, {}, get_rank);
    return best.process ? &best : nullptr;
  }

  void kill_leader() {
    ControllerHost* leader = find_leader();
    if (leader == nullptr) return;
    leader->process.reset();
    world_.schedule(kControllerRestartDelay, [this, index = leader - controllers_.data()] {
      start_controller_process(index);
    });
  }

  void run_second() {
    const uint64_t log_bytes = report_.log_bytes;
    world_.run_for(1s);
    model_.advance_second();
    if (const ControllerHost* leader = find_leader();
        leader != nullptr && leader->process->is_leader()) {
      settings_ = leader->process->get_state().settings;
    }
    recorder_->record_second(settings_);
    report_.peak_log_bytes_per_second =
        std::max(report_.peak_log_bytes_per_second, report_.log_bytes - log_bytes);
    for (ControllerHost& controller : controllers_) {
      const Duration total = controller.runtime->get_use().total;
      report_.controller_peak_cpu_share =
          std::max(report_.controller_peak_cpu_share,
                   to_seconds(total - std::exchange(controller.sampled_time, total)));
    }
  }

  void complete_report() {
    recorder_->complete_report(report_);
    for (const ControllerHost& controller : controllers_) {
      const ProcessorUse& use = controller.runtime->get_use();
      report_.controller_packet_count = std::max(report_.controller_packet_count, use.packet_count);
      report_.controller_cpu_seconds =
          std::max(report_.controller_cpu_seconds, to_seconds(use.total));
      report_.controller_longest_callback_seconds =
          std::max(report_.controller_longest_callback_seconds, to_seconds(use.longest_callback));
    }
    ControllerHost* leader = find_leader();
    if (leader == nullptr) return;
    proto::AdminRequest request;
    request.mutable_get_status();
    report_.final_status = leader->process->query(request).status();
    request.mutable_list_servers();
    report_.final_servers = leader->process->query(request).server_list();
    const uint64_t heap_bytes = get_heap_bytes();
    leader->process.reset();
    report_.controller_memory_bytes = heap_bytes - std::min(heap_bytes, get_heap_bytes());
  }

  const FleetScenario& scenario_;
  SimulatedWorld world_;
  SimulatedLog log_;
  FleetModel model_;
  std::vector<std::string> addresses_;
  std::vector<ControllerHost> controllers_;
  std::optional<SimulatedAdministrator> administrator_;
  std::deque<RouteDirectory> gateways_;
  std::optional<FleetRecorder> recorder_;
  Duration append_time_{};
  uint64_t append_term_ = 0;
  uint64_t capacity_bytes_ = 0;
  proto::ClusterSettings settings_;
  FleetReport report_;
};

}  // namespace

void scale_scenario(FleetScenario& scenario, uint32_t percent) {
  const auto scale = [percent](uint64_t value) { return divide_rounding_up(value * percent, 100); };
  const auto scale_budget = [&](proto::ClusterSettings& settings) {
    if (!settings.has_zone_bytes_per_second()) return;
    settings.set_zone_bytes_per_second(scale(settings.zone_bytes_per_second()));
  };
  scenario.server_count = std::max<uint64_t>(scale(scenario.server_count), 3);
  scenario.gateway_count = scale(scenario.gateway_count);
  scenario.volume_count = scale(scenario.volume_count);
  scenario.writes_per_second = scale(scenario.writes_per_second);
  scenario.zone_bytes_per_second = scale(scenario.zone_bytes_per_second);
  if (!scenario.settings.has_zone_bytes_per_second()) {
    scenario.settings.set_zone_bytes_per_second(make_default_settings().zone_bytes_per_second());
  }
  scale_budget(scenario.settings);
  for (FleetEvent& event : scenario.events) {
    event.rack_count = scale(event.rack_count);
    scale_budget(event.settings);
  }
}

Result<FleetReport> run_fleet_simulation(const FleetScenario& scenario) {
  RETURN_IF_ERROR(merge_settings(make_default_settings(), scenario.settings));
  if (scenario.min_volume_bytes < 64 * kKiB ||
      scenario.min_volume_bytes > scenario.max_volume_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "min_volume_size is {} bytes, expected 64 KiB to max_volume_size ({} bytes)",
                      scenario.min_volume_bytes, scenario.max_volume_bytes);
  }
  if (std::min({scenario.disk_bytes_per_second, scenario.rack_bytes_per_second,
                scenario.zone_bytes_per_second}) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a disk or link capacity is 0");
  }
  if (scenario.heartbeat_interval < 10ms || scenario.heartbeat_interval >= kFailureTimeout) {
    return make_error(ErrorCode::kOutOfRange, "heartbeat_interval is {} ms, expected 10 to {}",
                      scenario.heartbeat_interval / 1ms, kFailureTimeout / 1ms - 1);
  }
  return FleetSimulation(scenario).run();
}

}  // namespace buddy::fleet
