#include "simulator/cluster/simulated_process.h"

#include <regex>

#include "common/check.h"
#include "common/log.h"

namespace buddy {
namespace {

constexpr uint32_t kFirstDataPort = 7100;
constexpr uint32_t kFirstFillPort = 8100;
constexpr Duration kRestartDelay = 1s;

}  // namespace

void SimulatedProcess::start() {
  if (is_running_ || is_destroyed_) return;
  log_event(LogLevel::kInfo, "process_started", "name={}", get_name());
  host_.restore_power();
  host_.resume();
  is_running_ = true;
  start_time_ = world_.get_time();
  create_program();
}

void SimulatedProcess::kill() {
  if (is_running_) log_event(LogLevel::kInfo, "process_ended", "name={}", get_name());
  is_running_ = false;
  destroy_program();
}

void SimulatedProcess::lose_power() {
  host_.lose_power();
  kill();
}

void SimulatedProcess::install_release(VersionRange versions) {
  const bool was_running = is_running_;
  if (was_running) kill();
  host_.set_versions(versions);
  if (was_running) start();
}

void SimulatedProcess::destroy_host() {
  is_destroyed_ = true;
  lose_power();
}

bool repair_unreadable_log_end(SimulatedDisk& disk, const Error& error) {
  static const std::regex kPattern(
      R"(store (\S+): the end of the log is unknown: offset_bytes=(\d+) size_bytes=(\d+))");
  std::smatch match;
  if (!std::regex_search(error.message, match, kPattern)) return false;
  FileContent* file = disk.find_file(match[1]);
  if (file == nullptr) return false;
  file->clear_bad_sectors(std::stoull(match[2]), std::stoull(match[3]));
  return true;
}

SimulatedServer::SimulatedServer(SimulatedWorld& world, const ServerOptions& options,
                                 const std::string& host_suffix)
    : SimulatedProcess(world, options.name + host_suffix),
      exit_event_(world, nullptr,
                  [this] {
                    const bool is_requested = is_shutting_down_;
                    kill();
                    if (!is_requested) restart_event_.start(kRestartDelay);
                  }),
      restart_event_(world, nullptr, [this] { start(); }) {
  for (uint32_t index = 0; index < options.loop_count; ++index) {
    ServerOptions& loop = loop_options_.emplace_back(options);
    loop.loop_index = index;
    loop.address = fmt::format("{}:{}", get_name(), kFirstDataPort + index);
    loop.listen_address = loop.address;
    loop.fill_address = fmt::format("{}:{}", get_name(), kFirstFillPort + index);
    loop.fill_listen_address = loop.fill_address;
    loop.store_path = fmt::format("store-{}", index);
  }
}

bool SimulatedServer::is_fill_port(const std::string& port) {
  static_assert(kFirstFillPort == 8100);
  return port.starts_with("81");
}

void SimulatedServer::shut_down() {
  if (!is_responsive() || is_shutting_down_) return;
  is_shutting_down_ = true;
  for (const auto& loop : loops_) loop->shut_down();
}

std::vector<Store*> SimulatedServer::list_stores() const {
  std::vector<Store*> stores;
  for (const auto& loop : loops_) {
    if (Store* store = loop->get_store()) stores.push_back(store);
  }
  return stores;
}

double SimulatedServer::get_metric(std::string_view name) const {
  MetricList metrics;
  for (const auto& loop : loops_) loop->collect_metrics(metrics);
  double sum = 0;
  for (const Metric& metric : metrics) sum += metric.name == name ? metric.value : 0;
  return sum;
}

std::map<size_t, DiskId> SimulatedServer::get_latest_disks() const {
  std::map<size_t, DiskId> disks = latest_disks_;
  for (size_t index = 0; index < loops_.size(); ++index) {
    if (const Store* store = loops_[index]->get_store()) disks[index] = store->get_disk_id();
  }
  return disks;
}

void SimulatedServer::record_registration(const proto::ServerMessage& message) {
  latest_disks_ = get_latest_disks();
  incarnations_[DiskId{message.heartbeat().disk()}] = message.heartbeat().incarnation();
}

bool SimulatedServer::has_incarnation(DiskId disk, uint64_t incarnation) const {
  const auto entry = incarnations_.find(disk);
  return entry != incarnations_.end() && entry->second == incarnation &&
         std::ranges::count(list_stores(), disk, &Store::get_disk_id) > 0;
}

void SimulatedServer::create_program() {
  for (const ServerOptions& options : loop_options_) {
    loops_.push_back(start_server(host_, options,
                                  [this](const Result<>& result) { handle_loop_stopped(result); }));
  }
}

void SimulatedServer::destroy_program() {
  latest_disks_ = get_latest_disks();
  incarnations_.clear();
  loops_.clear();
  stopped_loop_count_ = 0;
  is_shutting_down_ = false;
  exit_event_.stop();
  restart_event_.stop();
}

void SimulatedServer::handle_loop_stopped(const Result<>& result) {
  if (!result) {
    log_event(LogLevel::kInfo, "server_failed", "error={}", result.error().message);
    repair_unreadable_log_end(host_.get_disk(), result.error());
  }
  if (++stopped_loop_count_ == loop_options_.size() || !result) exit_event_.start(0s);
}

void SimulatedController::create_program() {
  auto controller = start_controller(host_, options_, log_.create_client(host_));
  if (!controller) fail_check(__FILE__, __LINE__, controller.error().message);
  controller_ = std::move(*controller);
}

void SimulatedGateway::shut_down() {
  if (!is_responsive()) return;
  is_shutting_down_ = true;
  gateway_->shut_down([this] { kill(); });
}

void SimulatedGateway::create_program() {
  is_shutting_down_ = false;
  auto gateway = start_gateway(host_, options_);
  if (!gateway) fail_check(__FILE__, __LINE__, gateway.error().message);
  gateway_ = std::move(*gateway);
}

}  // namespace buddy
