#include "simulator/cluster/deployment.h"

#include <algorithm>
#include <cstdio>

#include "common/check.h"
#include "control/state/state_machine.h"

namespace buddy {
namespace {

const Credential kClusterCredential(make_shared_cluster_key({std::byte{1}}));

std::string make_cell_prefix(CellId cell) {
  return cell == kRootCell ? "" : fmt::format("cell-{}-", cell);
}

std::vector<std::string> list_controller_addresses(CellId cell) {
  std::vector<std::string> addresses;
  addresses.reserve(Deployment::kControllerCount);
  for (uint32_t index = 0; index < Deployment::kControllerCount; ++index)
    addresses.push_back(fmt::format("{}controller-{}:7000", make_cell_prefix(cell), index));
  return addresses;
}

// Empty for one cell.
CellAddresses list_cells(uint32_t cell_count) {
  CellAddresses cells;
  for (uint32_t number = 0; cell_count > 1 && number < cell_count; ++number)
    cells[CellId{number}] = list_controller_addresses(CellId{number});
  return cells;
}

std::vector<std::string> list_root_addresses(CellId cell) {
  return cell == kRootCell ? std::vector<std::string>() : list_controller_addresses(kRootCell);
}

}  // namespace

std::string describe_volume(const ClusterState& state, const Volume& volume) {
  const auto get_address = [&](DiskId disk) { return state.disks.find(disk)->address; };
  std::string text =
      fmt::format("volume={} epoch={}.{} start={} primary={} buddy={}", volume.id,
                  get_term(volume.epoch), static_cast<uint32_t>(volume.epoch),
                  volume.start_sequence, get_address(volume.primary), get_address(volume.buddy));
  for (const Copy& copy : volume.copies) {
    text += " | " + get_address(copy.disk);
    for (const auto [after, through] : copy.coverage.get_ranges()) {
      text +=
          fmt::format(" ({},{}]", after, through == kMaxSequence ? "now" : std::to_string(through));
    }
    if (copy.keep_through != 0) text += fmt::format(" keep_through={}", copy.keep_through);
  }
  return text;
}

Deployment::Deployment(ClusterOptions options)
    : options_(std::move(options)),
      own_world_(options_.world ? nullptr : std::make_unique<SimulatedWorld>(options_.seed)),
      world_(options_.world ? *options_.world : *own_world_),
      log_(world_),
      frame_monitor_(world_.get_network(), options_.cell),
      state_machine_(std::make_unique<StateMachine>()) {
  world_.set_new_host_versions(options_.versions);
  if (options_.is_verbose) {
    set_log_sink(LogLevel::kDebug,
                 [this](LogLevel, std::string_view event, std::string_view fields) {
                   print_log_record(event, fields);
                 });
  }
  frame_monitor_.add_observer([this](const ObservedFrame& frame) {
    if (frame.type != FrameType::kServerMessage) return;
    const auto message = frame.decode_message<proto::ServerMessage>();
    if (!message.has_registration()) return;
    if (SimulatedServer* server = find_server(frame.stream.source)) {
      server->record_registration(message);
    }
  });
  log_.set_append_observer([this](const std::string& record) { apply_record(record); });
  std::vector<const SimulatedHost*> member_hosts;
  controller_addresses_ = list_controller_addresses(options_.cell);
  for (uint32_t index = 0; index < kControllerCount; ++index) {
    controllers_.emplace_back(
        world_, log_,
        ControllerOptions{.name = add_cell_prefix(fmt::format("controller-{}", index)),
                          .index = index,
                          .controller_addresses = controller_addresses_,
                          .cell = options_.cell,
                          .cell_count = options_.cell_count,
                          .cells = list_cells(options_.cell_count),
                          .listen_address = controller_addresses_[index],
                          .credential = kClusterCredential,
                          .position_path = "position",
                          .initial_settings = options_.settings,
                          .snapshot_interval_records = options_.snapshot_interval_records});
    member_hosts.push_back(&controllers_.back().get_host());
  }
  log_.set_member_hosts(std::move(member_hosts));
  for (SimulatedController& controller : controllers_) controller.start();
  for (uint32_t index = 0; index < options_.server_count; ++index) add_server();

  client_options_ = {.controller_addresses = list_controller_addresses(kRootCell),
                     .credential = derive_client_credential(kClusterCredential),
                     .io_timeout = options_.io_timeout};
  client_options_.cells = list_cells(options_.cell_count);
  for (uint32_t index = 0; index < options_.client_count; ++index) {
    clients_
        .emplace_back(world_, add_cell_prefix(fmt::format("client-{}", index)), client_options_,
                      observations_)
        .start();
  }
  add_gateways();
  administrator_host_ = &world_.add_host(add_cell_prefix("administrator"));
  replace_administrator(*administrator_host_);
}

std::string Deployment::add_cell_prefix(std::string_view name) const {
  return make_cell_prefix(options_.cell).append(name);
}

void Deployment::replace_administrator(SimulatedHost& host) {
  host.set_versions({.max = kTestVersion, .min = kReleaseVersions.min});
  administrator_ = std::make_unique<SimulatedAdministrator>(
      host, controller_addresses_, kClusterCredential, list_root_addresses(options_.cell));
}

void Deployment::add_gateways() {
  for (uint32_t index = 0; index < options_.gateway_count; ++index) {
    const std::string name = add_cell_prefix(fmt::format("gateway-{}", index));
    GatewayOptions options{.client = client_options_,
                           .listen_addresses = {fmt::format("{}:{}", name, kNbdPort)}};
    options.client.gateway_name = name;
    gateways_.emplace_back(world_, name, options).start();
  }
  for (uint32_t index = 0; index < options_.gateway_count; ++index) {
    GuestOptions options = make_guest_options();
    options.is_local = index % 2 == 0;
    options.has_proxy = options_.has_guest_proxy;
    options.may_force = options_.may_guests_force;
    clients_
        .emplace_back(world_, add_cell_prefix(fmt::format("guest-{}", index)), options,
                      observations_)
        .start();
  }
}

GuestOptions Deployment::make_guest_options() {
  GuestOptions options{.get_operator = [this]() -> Client& { return get_control_client(); }};
  for (const SimulatedGateway& gateway : gateways_) {
    options.gateway_hosts.push_back(&gateway.get_host());
  }
  return options;
}

Client& Deployment::get_control_client() {
  if (!control_client_) control_client_ = create_client(*administrator_host_, client_options_);
  return *control_client_;
}

Deployment::~Deployment() {
  // A destructor may send, and the observers are already gone.
  world_.get_network().set_send_observer({}, options_.cell);
  if (options_.is_verbose) set_log_sink(LogLevel::kError, {});
}

std::vector<SimulatedProcess*> Deployment::list_processes() {
  std::vector<SimulatedProcess*> processes;
  processes.reserve(controllers_.size() + servers_.size() + gateways_.size() + clients_.size());
  for (SimulatedProcess& process : controllers_) processes.push_back(&process);
  for (SimulatedProcess& process : servers_) processes.push_back(&process);
  for (SimulatedProcess& process : gateways_) processes.push_back(&process);
  for (SimulatedProcess& process : clients_) processes.push_back(&process);
  return processes;
}

SimulatedServer& Deployment::add_server() {
  const size_t index = servers_.size();
  SimulatedServer& server = servers_.emplace_back(
      world_, ServerOptions{
                  .name = add_cell_prefix(fmt::format("server-{}", index)),
                  .loop_count = options_.loop_count,
                  .zone = fmt::format("zone-{}", index % options_.zone_count),
                  .rack = add_cell_prefix(fmt::format("rack-{}", index / options_.zone_count % 2)),
                  .physical_host = fmt::format(
                      "host-{}", options_.host_count == 0 ? index : index % options_.host_count),
                  .controller_addresses = controller_addresses_,
                  .credential = derive_credential(
                      kClusterCredential,
                      {add_cell_prefix(fmt::format("server-{}", index)), KeyRole::kServer}),
                  .capacity_bytes = options_.capacity_bytes,
                  .cache_bytes = options_.cache_bytes});
  server.start();
  return server;
}

void Deployment::record_forgotten_copies(const Volume& volume) {
  const auto is_damaged = [&](DiskId disk) { return observations_.damaged_disks.contains(disk); };
  if (std::ranges::any_of(volume.copies, is_damaged, &Copy::disk) ||
      std::ranges::any_of(volume.lost_copies, is_damaged, &Copy::disk) ||
      is_damaged(volume.primary) || is_damaged(volume.buddy)) {
    observations_.volumes_with_forgotten_copies.insert(volume.id);
  }
}

void Deployment::wipe_control_plane(const std::function<void()>& on_log_final,
                                    uint64_t surviving_record_count) {
  get_observations().was_control_plane_wiped = true;
  for (SimulatedController& controller : controllers_) {
    controller.lose_power();
    controller.get_host().get_disk().restore_snapshot({});
    controller.set_restore_mode();
  }
  // Lets the appends in flight reach the old log.
  world_.run_for(log_.get_conditions().max_late_delay);
  if (on_log_final) on_log_final();
  for (const auto& [id, volume] : get_state().volumes) record_forgotten_copies(volume);
  SimulatedLog::State survivor{.records = log_.get_state().records};
  CHECK_LE(surviving_record_count, survivor.records.size());
  survivor.records.resize(surviving_record_count);
  *state_machine_ = {};
  for (const std::string& record : survivor.records) {
    proto::LogRecord decoded;
    CHECK(decoded.ParseFromString(record) && state_machine_->apply_record(decoded));
  }
  survivor.head = {get_state().term, surviving_record_count, surviving_record_count > 0};
  log_.restore_state(std::move(survivor));
  // The old one would ignore leaders with lower terms.
  SimulatedHost& host =
      world_.add_host(add_cell_prefix(fmt::format("administrator-{}", world_.get_hosts().size())));
  replace_administrator(host);
  for (SimulatedController& controller : controllers_) controller.start();
}

const Credential& Deployment::get_credential() {
  return kClusterCredential;
}

const ClusterState& Deployment::get_state() const {
  return state_machine_->get_state();
}

void Deployment::add_state_observer(std::function<void()> observer) {
  state_observers_.push_back(std::move(observer));
}

void Deployment::add_record_observer(std::function<void()> observer) {
  record_observers_.push_back(std::move(observer));
}

SimulatedServer& Deployment::get_server(DiskId disk) {
  const Disk* record = get_state().disks.find(disk);
  CHECK(record != nullptr);
  const std::string_view address = record->address;
  const auto server =
      std::ranges::find(servers_, address.substr(0, address.find(':')), &SimulatedServer::get_name);
  CHECK(server != servers_.end());
  return *server;
}

SimulatedServer* Deployment::find_server(const SimulatedHost& host) {
  const auto server = std::ranges::find_if(
      servers_, [&](const SimulatedServer& other) { return &other.get_host() == &host; });
  return server == servers_.end() ? nullptr : &*server;
}

SimulatedController* Deployment::find_leader() {
  const auto leader =
      std::ranges::find(controllers_, get_state().leader_name, &SimulatedController::get_name);
  return leader != controllers_.end() && leader->is_leader() ? &*leader : nullptr;
}

bool Deployment::is_registered(const SimulatedServer& server) const {
  const auto record = get_state().servers.find(server.get_name());
  if (record == get_state().servers.end()) return false;
  const std::vector<DiskId>& disks = record->second.disks;
  const auto is_recorded = [&](const auto& entry) {
    return std::ranges::count(disks, entry.second) == 1;
  };
  return disks.size() == server.get_loop_options().size() &&
         std::ranges::all_of(server.get_latest_disks(), is_recorded);
}

void Deployment::mark_disks_damaged(const SimulatedServer& server) {
  for (const auto& [id, disk] : get_state().disks) {
    if (disk.server->name != server.get_server_name()) continue;
    observations_.damaged_disks.insert(id);
    observations_.removed_disks.erase(id);
    observations_.rolled_back_disks.erase(id);
  }
  // A registration may still be on its way to the log. A recorded one is another server's disk, of
  // which this server has opened a duplicate.
  for (const auto& [loop, disk] : server.get_latest_disks()) {
    if (get_state().disks.find(disk) == nullptr) observations_.damaged_disks.insert(disk);
  }
}

bool Deployment::has_full_redundancy() const {
  if (administrator_->has_pending_removal() || !observations_.displaced_server.empty() ||
      !observations_.duplicated_server.empty() || !observations_.bad_sector_server.empty()) {
    return false;
  }
  const ClusterState& state = get_state();
  for (const DiskId id : observations_.damaged_disks) {
    const Disk* disk = state.disks.find(id);
    if (disk == nullptr || !disk->is_lost) return false;
    if (observations_.removed_disks.contains(id)) continue;
    // The damage can return with the disk, until its event loop has opened another.
    const SimulatedServer& server =
        *std::ranges::find(servers_, disk->server->name, &SimulatedServer::get_name);
    const auto latest_disks = server.get_latest_disks();
    const auto latest = latest_disks.find(disk->loop_index);
    if (!server.is_destroyed() && (latest == latest_disks.end() || latest->second == id)) {
      return false;
    }
  }
  return std::ranges::all_of(state.volumes, [&](const auto& entry) {
    return !entry.second.has_started() || state.get_redundant_coverage(entry.second).is_complete();
  });
}

void Deployment::print_log_record(std::string_view event, std::string_view fields) {
  std::string_view host_name = "-";
  for (SimulatedHost& host : world_.get_hosts()) {
    if (&host.get_event_group() == world_.get_running_group()) host_name = host.get_name();
  }
  fmt::print("{:10.6f} {:<13} {} {}\n", to_seconds(world_.get_time()), host_name, event, fields);
  // The next event may abort the process.
  std::fflush(stdout);
}

void Deployment::apply_record(const std::string& record) {
  ++observations_.counters["control.log_record"];
  proto::LogRecord decoded;
  CHECK(decoded.ParseFromString(record));
  const Result<StateChanges> changes = state_machine_->apply_record(decoded);
  if (!changes) fail_check(__FILE__, __LINE__, changes.error().message);
  for (const auto& observer : record_observers_) observer();
  if (changes->volumes.empty() && changes->disks.empty() && !changes->are_settings_changed) return;
  for (const auto& observer : state_observers_) observer();
}

}  // namespace buddy
