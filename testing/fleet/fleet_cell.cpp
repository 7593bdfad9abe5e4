#include "fleet/fleet_cell.h"

#include <malloc.h>

#include "common/check.h"

namespace buddy::fleet {
namespace {

constexpr Duration kControllerRestartDelay = 10s;

uint64_t get_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

std::string get_controller_name(CellId cell, uint32_t index) {
  return fmt::format("controller-{}-{}", cell, index);
}

std::vector<std::string> list_addresses(const FleetScenario& scenario, CellId cell) {
  std::vector<std::string> addresses;
  addresses.reserve(scenario.controller_count);
  for (uint32_t index = 0; index < scenario.controller_count; ++index)
    addresses.push_back(get_controller_name(cell, index) + ":7000");
  return addresses;
}

void add_status(const proto::ClusterStatus& part, FleetReport& report) {
  proto::VolumeCounts& volumes = report.final_volumes;
  volumes.set_healthy(volumes.healthy() + part.volumes().healthy());
  volumes.set_degraded(volumes.degraded() + part.volumes().degraded());
  volumes.set_unavailable(volumes.unavailable() + part.volumes().unavailable());
  report.final_remaining_bytes += part.recopy().remaining_bytes();
  if (part.recopy().has_seconds_to_heal()) {
    report.final_estimated_heal_seconds = std::max<double>(
        report.final_estimated_heal_seconds.value_or(0), part.recopy().seconds_to_heal());
  }
  report.final_leader_term = std::max(report.final_leader_term, part.control().term());
  report.route_lookup_count += part.control().route_lookup_count();
}

}  // namespace

FleetCell::FleetCell(SimulatedWorld& world, const FleetScenario& scenario, CellId id,
                     std::deque<SharedCores>& cores, FleetReport& report)
    : world_(world),
      scenario_(scenario),
      id_(id),
      report_(report),
      log_(world),
      addresses_(list_addresses(scenario, id)),
      administrator_host_(world.add_host(fmt::format("administrator-{}", id))) {
  log_.set_conditions({.minimum_latency = 3ms,
                       .maximum_latency = 10ms,
                       .min_election_duration = scenario.min_log_election_time,
                       .max_election_duration = scenario.max_log_election_time,
                       .does_call_await_election = true});
  std::vector<const SimulatedHost*> hosts;
  for (uint32_t index = 0; index < scenario.controller_count; ++index) {
    SimulatedHost& host = world.add_host(get_controller_name(id, index));
    hosts.push_back(&host);
    controllers_.push_back({std::make_unique<MeteredRuntime>(world, host, cores[index])});
  }
  log_.set_member_hosts(hosts);
  for (uint32_t index = 0; index < controllers_.size(); ++index) start_controller_process(index);
  administrator_.emplace(administrator_host_, addresses_, Credential{});
}

void FleetCell::start_controller_process(uint32_t index) {
  MeteredRuntime& runtime = *controllers_[index].runtime;
  ControllerOptions options{.name = runtime.get_host().get_name(),
                            .index = index,
                            .controller_addresses = addresses_,
                            .cell = id_,
                            .cell_count = scenario_.cell_count,
                            .listen_address = addresses_[index],
                            .position_path = "position",
                            .initial_settings = scenario_.settings};
  if (id_ != kRootCell) options.cells[kRootCell] = list_addresses(scenario_, kRootCell);
  auto process = start_controller(runtime, std::move(options),
                                  runtime.wrap_log(log_.create_client(runtime.get_host())));
  CHECK(process.has_value());
  controllers_[index].process = std::move(*process);
}

FleetCell::ControllerHost* FleetCell::find_leader() {
  const auto get_rank = [](const ControllerHost& controller) {
    if (!controller.process) return std::tuple(false, false, uint64_t{0});
    return std::tuple(true, controller.process->is_leader(), controller.process->get_state().term);
  };
  ControllerHost& best = *std::ranges::max_element(controllers_, {}, get_rank);
  return best.process ? &best : nullptr;
}

const ClusterState* FleetCell::get_leader_state() {
  const ControllerHost* leader = find_leader();
  return leader != nullptr && leader->process->is_leader() ? &leader->process->get_state()
                                                           : nullptr;
}

void FleetCell::start_measurement() {
  for (ControllerHost& controller : controllers_) {
    controller.runtime->get_use() = {};
    controller.runtime->set_costs(scenario_.is_controller_time_charged,
                                  scenario_.controller_packet_time);
  }
  log_.set_append_observer([this](const std::string& bytes) { record_append(bytes); });
}

void FleetCell::record_append(const std::string& bytes) {
  ++report_.log_record_count;
  report_.log_bytes += bytes.size();
  proto::LogRecord record;
  CHECK(record.ParseFromString(bytes));
  const Duration gap = world_.get_time() - std::exchange(append_time_, world_.get_time());
  if (std::exchange(append_term_, record.term()) == record.term())
    report_.max_append_gap_seconds = std::max(report_.max_append_gap_seconds, to_seconds(gap));
}

void FleetCell::kill_leader() {
  ControllerHost* leader = find_leader();
  if (leader == nullptr) return;
  leader->process.reset();
  world_.schedule(kControllerRestartDelay, [this, index = leader - controllers_.data()] {
    start_controller_process(index);
  });
}

void FleetCell::record_second() {
  for (ControllerHost& controller : controllers_) {
    const Duration total = controller.runtime->get_use().total;
    report_.controller_peak_cpu_share =
        std::max(report_.controller_peak_cpu_share,
                 to_seconds(total - std::exchange(controller.sampled_time, total)));
  }
}

void FleetCell::complete_report() {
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
  add_status(leader->process->query(request).status(), report_);
  request.mutable_list_servers();
  report_.final_servers.MergeFrom(leader->process->query(request).server_list());
  const uint64_t heap_bytes = get_heap_bytes();
  leader->process.reset();
  report_.controller_memory_bytes = std::max(report_.controller_memory_bytes,
                                             heap_bytes - std::min(heap_bytes, get_heap_bytes()));
}

}  // namespace buddy::fleet
