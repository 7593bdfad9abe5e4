#include "fleet/fleet_simulation.h"

#include "client/route_directory.h"
#include "control/state/settings.h"
#include "fleet/fleet_cell.h"
#include "fleet/fleet_layout.h"
#include "fleet/fleet_recorder.h"
#include "fleet/model_server.h"

namespace buddy::fleet {
namespace {

constexpr size_t kVolumesPerRequest = 5000;
constexpr Duration kSetupTimeout = 60s;
// Long enough for every copy to be reported.
constexpr Duration kSettleTime = 6s;

bool is_selected(const FleetEvent& event, CellId cell) {
  return event.cell_index.value_or(to_integer(cell)) == to_integer(cell);
}

class FleetSimulation {
 public:
  explicit FleetSimulation(const FleetScenario& scenario)
      : scenario_(scenario), world_(scenario.seed), model_(world_, scenario) {
    world_.get_network().set_conditions(
        {.minimum_delay = 200us, .maximum_delay = 600us, .split_probability = 0});
  }

  Result<FleetReport> run() {
    RETURN_IF_ERROR(start_cluster());
    RETURN_IF_ERROR(create_volumes());
    add_gateways();
    world_.run_for(kSettleTime);
    model_.advance_second();

    recorder_.emplace(model_);
    for (FleetCell& cell : cells_) cell.start_measurement();
    for (const FleetEvent& event : scenario_.events) {
      const std::vector<DiskId> disks = select_servers(event);
      for (uint32_t index = 0; index < event.repeat_count; ++index) {
        // Just after a sample, so that no window includes time from before the event.
        world_.schedule(event.start_time + index * event.repeat_interval + 1us,
                        [this, &event, disks] { start_event(event, disks); });
      }
    }
    for (Duration time{}; time < scenario_.run_time; time += 1s) run_second();
    recorder_->complete_report(report_);
    for (FleetCell& cell : cells_) cell.complete_report();
    return std::move(report_);
  }

 private:
  FleetCell& find_cell(CellId cell) { return cells_[to_integer(cell)]; }
  FleetCell& find_cell(DiskId disk) {
    return find_cell(locate_server(scenario_, get_server_index(disk)).cell);
  }

  Result<> start_cluster() {
    for (uint32_t index = 0; index < scenario_.controller_count; ++index)
      cores_.emplace_back(scenario_.control_host_core_count);
    for (uint32_t index = 0; index < scenario_.cell_count; ++index)
      cells_.emplace_back(world_, scenario_, CellId{index}, cores_, report_);

    uint64_t volume_bytes = 0;
    for (const ModelVolume& volume : model_.get_volumes()) volume_bytes += volume.size_bytes;
    capacity_bytes_ =
        2 * volume_bytes / scenario_.server_count * 100 / scenario_.utilization_percent;
    add_servers(scenario_.server_count);
    return wait_until("servers to register", [this] {
      return std::ranges::all_of(model_.get_servers(), &ModelServer::is_accepted);
    });
  }

  void add_servers(uint32_t count) {
    auto& servers = model_.get_servers();
    for (const size_t end = servers.size() + count; servers.size() < end;) {
      const size_t index = servers.size();
      const ServerLocation location = locate_server(scenario_, index);
      proto::ServerDescription description;
      description.set_name(fmt::format("server-{}", index));
      description.set_loop_count(1);
      description.set_zone(fmt::format("zone-{}", location.zone_index));
      description.set_rack(fmt::format("rack-{}", location.rack_index));
      description.set_address(description.name() + ":7100");
      description.set_fill_address(description.name() + ":7101");
      description.set_capacity_bytes(capacity_bytes_);
      model_.get_load().add_server(description.name(), description.rack(), description.zone());
      servers.push_back(std::make_unique<ModelServer>(model_, DiskId{index + 1}, description,
                                                      find_cell(location.cell).get_addresses()));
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
    std::vector<std::deque<proto::AdminRequest>> requests(cells_.size());
    for (size_t index = 0; index < volumes.size(); ++index) {
      const VolumeId id = volumes[index].id;
      auto& cell_requests = requests[to_integer(get_cell(id))];
      if ((get_volume_number(id) - 1) % kVolumesPerRequest == 0) cell_requests.emplace_back();
      auto& volume = *cell_requests.back().mutable_create_volumes()->add_volumes();
      volume.set_name(fmt::format("volume-{}", index));
      volume.set_size_bytes(volumes[index].size_bytes);
    }
    // Each cell gets one request at a time, so it numbers its volumes in the model's order.
    Result<> result;
    const auto record_reply = [&result](const Result<proto::AdminReply>& reply) {
      if (!reply) result = tl::unexpected(reply.error());
    };
    const auto is_idle = [](FleetCell& cell) { return cell.get_administrator().is_idle(); };
    while (result && !std::ranges::all_of(requests, &std::deque<proto::AdminRequest>::empty)) {
      for (size_t index = 0; index < cells_.size(); ++index) {
        if (requests[index].empty()) continue;
        cells_[index].get_administrator().submit_request(requests[index].front(), record_reply);
        requests[index].pop_front();
      }
      RETURN_IF_ERROR(
          wait_until("volumes to start", [&] { return std::ranges::all_of(cells_, is_idle); }));
    }
    return result;
  }

  void add_gateways() {
    const auto on_route = [this](const proto::Route& route) {
      ModelVolume& volume = model_.get_volume(route.volume());
      volume.route_epoch = route.epoch();
      model_.update_volume(volume);
    };
    for (uint32_t index = 0; index < scenario_.gateway_count; ++index) {
      SimulatedHost& host = world_.add_host(fmt::format("gateway-{}", index));
      gateway_hosts_.push_back(&host);
      // The volumes are in the order of their cells.
      const std::deque<ModelVolume>& volumes = model_.get_volumes();
      std::optional<CellId> cell;
      for (size_t number = index; number < volumes.size(); number += scenario_.gateway_count) {
        const VolumeId id = volumes[number].id;
        if (std::exchange(cell, get_cell(id)) != get_cell(id)) {
          route_directories_.emplace_back(
              host,
              ClientOptions{.controller_addresses = find_cell(get_cell(id)).get_addresses(),
                            .gateway_name = host.get_name()},
              RouteDirectory::Handlers{.on_address = [](const auto&) {}, .on_route = on_route});
        }
        route_directories_.back().subscribe(id);
      }
      // Their periodic reports then do not coincide.
      world_.run_for(Duration(1s) / scenario_.gateway_count);
    }
  }

  std::vector<DiskId> select_servers(const FleetEvent& event) {
    Random random(scenario_.seed + event.start_time.count());
    const auto draw_distinct = [&](size_t count, size_t bound) {
      std::set<size_t> values;
      while (values.size() < std::min(count, bound)) values.insert(random.generate_below(bound));
      return values;
    };
    std::vector<uint32_t> candidates;
    std::set<uint32_t> rack_indexes;
    for (uint32_t index = 0; index < scenario_.server_count; ++index) {
      const ServerLocation location = locate_server(scenario_, index);
      if (!is_selected(event, location.cell)) continue;
      candidates.push_back(index);
      rack_indexes.insert(location.rack_index);
    }
    const std::set<size_t> racks = draw_distinct(event.rack_count, rack_indexes.size());
    const std::set<size_t> servers = draw_distinct(event.server_count, candidates.size());
    std::vector<DiskId> disks;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const ServerLocation location = locate_server(scenario_, candidates[index]);
      if (event.zone_index == location.zone_index || servers.contains(index) ||
          racks.contains(
              std::distance(rack_indexes.begin(), rack_indexes.find(location.rack_index)))) {
        disks.push_back(DiskId{candidates[index] + 1});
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
        for (uint32_t index = 0; index < cells_.size(); ++index) {
          if (is_selected(event, CellId{index})) cells_[index].kill_leader();
        }
        return;
      case EventAction::kChangeSettings: {
        proto::AdminRequest request;
        *request.mutable_update_settings() = event.settings;
        return find_cell(kRootCell).get_administrator().submit_request(request);
      }
    }
  }

  void set_mode(const std::vector<DiskId>& disks, proto::ServerMode mode) {
    for (const DiskId disk : disks) {
      find_cell(disk).get_administrator().submit_request(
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
      for (const auto& controller : find_cell(disk).get_controllers()) {
        set_link_blocked(server.get_host(), controller.runtime->get_host(), is_active);
      }
      if (event.action != EventAction::kCut)
        is_active ? server.stop_process() : server.start_process();
    }
    if (event.zone_index && scenario_.controller_count > std::max(*event.zone_index, 1U)) {
      for (uint32_t index = 0; index < cells_.size(); ++index) {
        if (is_selected(event, CellId{index}))
          set_controller_isolated(cells_[index], *event.zone_index, is_active);
      }
    }
    model_.set_servers_up(disks, !is_active);
  }

  void set_controller_isolated(FleetCell& cell, uint32_t controller_index, bool is_isolated) {
    const SimulatedHost& isolated = cell.get_controllers()[controller_index].runtime->get_host();
    std::vector<const SimulatedHost*> peers = gateway_hosts_;
    peers.push_back(&cell.get_administrator_host());
    for (const FleetCell& other : cells_) {
      for (const auto& controller : other.get_controllers())
        peers.push_back(&controller.runtime->get_host());
    }
    for (size_t index = 0; index < model_.get_servers().size(); ++index) {
      if (&find_cell(DiskId{index + 1}) == &cell)
        peers.push_back(&model_.get_servers()[index]->get_host());
    }
    for (const SimulatedHost* peer : peers) {
      if (peer != &isolated) set_link_blocked(*peer, isolated, is_isolated);
    }
    cell.handle_partition();
  }

  void run_second() {
    const uint64_t log_bytes = report_.log_bytes;
    world_.run_for(1s);
    model_.advance_second();
    if (const ClusterState* state = find_cell(kRootCell).get_leader_state())
      settings_ = state->settings;
    recorder_->record_second(settings_);
    report_.peak_log_bytes_per_second =
        std::max(report_.peak_log_bytes_per_second, report_.log_bytes - log_bytes);
    for (FleetCell& cell : cells_) cell.record_second();
  }

  const FleetScenario& scenario_;
  FleetReport report_;
  SimulatedWorld world_;
  FleetModel model_;
  std::deque<SharedCores> cores_;  // By zone.
  std::deque<FleetCell> cells_;
  std::vector<const SimulatedHost*> gateway_hosts_;
  // One for each gateway and cell in which it has a volume.
  std::deque<RouteDirectory> route_directories_;
  std::optional<FleetRecorder> recorder_;
  uint64_t capacity_bytes_ = 0;
  proto::ClusterSettings settings_;
};

}  // namespace

void scale_scenario(FleetScenario& scenario, uint32_t percent) {
  const auto scale = [percent](uint64_t value) { return divide_rounding_up(value * percent, 100); };
  const auto scale_budget = [&](proto::ClusterSettings& settings) {
    if (!settings.has_zone_bytes_per_second()) return;
    settings.set_zone_bytes_per_second(scale(settings.zone_bytes_per_second()));
  };
  scenario.server_count = std::max<uint64_t>(scale(scenario.server_count), 3);
  scenario.cell_count = scale(scenario.cell_count);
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
  const uint64_t row_count =
      scenario.server_count / (uint64_t{scenario.zone_count} * scenario.servers_per_rack);
  if (scenario.cell_count > std::max<uint64_t>(row_count, 1)) {
    return make_error(ErrorCode::kOutOfRange,
                      "cell_count is {}, expected at most the {} full racks of a zone",
                      scenario.cell_count, row_count);
  }
  if (scenario.min_log_election_time > scenario.max_log_election_time) {
    return make_error(ErrorCode::kOutOfRange,
                      "min_log_election_time exceeds max_log_election_time");
  }
  for (const FleetEvent& event : scenario.events) {
    if (event.cell_index.value_or(0) < scenario.cell_count) continue;
    return make_error(ErrorCode::kOutOfRange, "an event's cell is {}, expected 0 to {}",
                      event.cell_index.value_or(0), scenario.cell_count - 1);
  }
  return FleetSimulation(scenario).run();
}

}  // namespace buddy::fleet
