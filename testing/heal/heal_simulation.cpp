#include "heal/heal_simulation.h"

#include "bench/bench_worker.h"
#include "checkers/convergence_checker.h"
#include "heal/bench_block.h"

namespace buddy::heal {
namespace {

// The busiest volume overwrites less than half of its writes in an outage of ten minutes.
constexpr uint64_t kVolumeBytes = kGiB;
constexpr uint32_t kBootVolumeCount = 50;
constexpr uint64_t kBootVolumeBytes = kMiB;
constexpr Duration kBootStormDuration = 15s;
constexpr Duration kSetUpTimeout = 1min;
constexpr Duration kIoTimeout = 2min;
constexpr Duration kWarmUpDuration = 1s;
constexpr Duration kCalibrationDuration = 4s;
constexpr Duration kDurationBeforeCut = 15s;
constexpr Duration kPollInterval = 100ms;
constexpr std::string_view kFailedZone = "zone-1";

// One client process that runs the load generator on its own volumes.
class Load {
 public:
  Load(Deployment& deployment, const std::string& name)
      : deployment_(deployment), host_(deployment.get_world().add_host(name)) {}

  Result<> prepare_volumes(uint32_t count, uint64_t size_bytes) {
    proto::AdminRequest request;
    for (uint32_t index = 0; index < count; ++index) {
      options.volume_names.push_back(fmt::format("{}-{}", host_.get_name(), index));
      request.MergeFrom(make_create_request(options.volume_names.back(), size_bytes));
    }
    deployment_.get_administrator().submit_request(
        request, [this](const auto& reply) { outcome_ = reply.map([](const auto&) {}); });
    RETURN_IF_ERROR(wait_for_outcome());

    const ServerOptions& server = deployment_.get_servers().front().get_loop_options().front();
    client_ =
        create_client(host_, {.controller_addresses = server.controller_addresses,
                              .credential = derive_client_credential(Deployment::get_credential()),
                              .io_timeout = kIoTimeout});
    std::vector<VolumeRate> rates = assign_volume_rates(options.traffic, count);
    // In a cluster this small, one burst exceeds the whole load, and would hide the heal.
    for (VolumeRate& rate : rates) rate.is_bursty = false;
    const auto attach_volume = [this](const std::string& name,
                                      BenchWorker::AttachCallback callback) {
      client_->attach_volume(name, options.is_forced, std::move(callback));
    };
    worker_.emplace(context_, attach_volume, options, options.volume_names, std::move(rates));
    worker_->prepare_volumes([this](Result<> outcome) { outcome_ = std::move(outcome); });
    return wait_for_outcome();
  }

  // The requests depend only on `seed`, so that runs with other settings have the same load.
  void start(uint64_t seed) {
    deployment_.get_world().get_random() = Random(seed);
    if (worker_) worker_->run_load(host_.get_time(), [] {});
  }

  BenchOptions options{.verify_scope = VerifyScope::kNone};
  BenchResult result;

 private:
  Result<> wait_for_outcome() {
    if (deployment_.get_world().run_until([this] { return outcome_.has_value(); }, kSetUpTimeout)) {
      return *std::exchange(outcome_, std::nullopt);
    }
    return make_error(ErrorCode::kTimeout, "the volumes of {} are not ready", host_.get_name());
  }

  Deployment& deployment_;
  SimulatedHost& host_;
  BenchContext context_{host_, result};
  std::optional<Result<>> outcome_;
  std::unique_ptr<Client> client_;
  std::optional<BenchWorker> worker_;
};

class HealSimulation {
 public:
  explicit HealSimulation(const HealScenario& scenario)
      : scenario_(scenario),
        deployment_({.server_count = scenario.server_count,
                     .client_count = 0,
                     .seed = scenario.seed,
                     .settings = scenario.settings}) {
    FileContent::set_block_compressor(compress_bench_block);
  }
  ~HealSimulation() {
    FileContent::set_block_compressor(nullptr);
    set_log_sink(LogLevel::kError, {});
  }

  Result<HealReport> run() {
    RETURN_IF_ERROR(prepare_loads());
    if (scenario_.has_jitter) deployment_.get_network().set_conditions(kLoadedMachineConditions);
    const uint64_t primary_count = count_lost_server_primaries();
    Bottleneck bottleneck(deployment_, scenario_.bottleneck);
    load_.start(scenario_.seed);
    world_.run_for(kWarmUpDuration);
    bottleneck.calibrate(kCalibrationDuration, scenario_.utilization);
    world_.run_for(kDurationBeforeCut);
    if (scenario_.fault != Fault::kNone) isolate_lost_servers();
    world_.run_for(scenario_.outage);
    if (scenario_.fault == Fault::kHealedOutage) deployment_.get_network().heal_partitions();
    if (scenario_.starved_server_delay > 0s) starve_server();
    measure_latencies(observe_heal(primary_count));
    for (const Load* load : {&load_, &boot_storm_}) {
      if (load->result.is_correct()) continue;
      return make_error(ErrorCode::kDamaged, "{}", format_bench_summary(load->result));
    }
    return report_;
  }

 private:
  Duration get_hold_down() const {
    return deployment_.get_state().settings.hold_down_seconds() * 1s;
  }

  Duration get_heal_offset() const {
    return kWarmUpDuration + kCalibrationDuration + kDurationBeforeCut + scenario_.outage;
  }

  Result<> prepare_loads() {
    const ClusterState& state = deployment_.get_state();
    if (!world_.run_until([&] { return state.disks.size() == scenario_.server_count; },
                          kSetUpTimeout)) {
      return make_error(ErrorCode::kTimeout, "only {} servers registered", state.disks.size());
    }
    world_.run_for(1s);
    choose_lost_servers();
    load_.options.duration = get_heal_offset() + scenario_.timeout + 2s;
    load_.options.traffic = {.requests_per_second = scenario_.requests_per_second,
                             .has_mixed_sizes = scenario_.has_mixed_sizes,
                             .seed = scenario_.seed};
    RETURN_IF_ERROR(load_.prepare_volumes(scenario_.volume_count, kVolumeBytes));
    auto& affected_volumes = load_.options.affected_volumes.emplace();
    for (const auto& [id, volume] : state.volumes) {
      for (const DiskId disk : {volume.primary, volume.buddy}) {
        if (is_lost(*state.disks.find(disk))) affected_volumes.insert(volume.name);
      }
    }
    if (!scenario_.has_boot_storm) return {};
    boot_storm_.options.should_prefill = true;
    boot_storm_.options.duration = kBootStormDuration;
    boot_storm_.options.traffic = load_.options.traffic;
    boot_storm_.options.traffic.write_fraction = 0.1;
    return boot_storm_.prepare_volumes(kBootVolumeCount, kBootVolumeBytes);
  }

  void choose_lost_servers() {
    std::set<std::pair<std::string, std::string>> racks_and_names;
    for (const auto& [name, server] : deployment_.get_state().servers) {
      if (server.zone == kFailedZone) racks_and_names.emplace(server.rack, name);
    }
    for (const auto& [rack, name] : racks_and_names) {
      if (lost_servers_.size() < scenario_.max_lost_server_count) lost_servers_.insert(name);
    }
  }

  bool is_lost(const Disk& disk) const { return lost_servers_.contains(disk.server->name); }

  void isolate_lost_servers() {
    for (SimulatedServer& server : deployment_.get_servers()) {
      if (!lost_servers_.contains(server.get_loop_options().front().name)) continue;
      deployment_.get_network().isolate_host(server.get_host());
    }
  }

  void starve_server() {
    auto& servers = deployment_.get_servers();
    const SimulatedServer& starved =
        *std::ranges::find_if(servers, [this](SimulatedServer& server) {
          return !lost_servers_.contains(server.get_loop_options().front().name);
        });
    SimulatedNetwork& network = deployment_.get_network();
    for (const SimulatedServer& server : servers) {
      network.get_link(starved.get_host(), server.get_host()).conditions =
          network.get_link(server.get_host(), starved.get_host()).conditions =
              LinkConditions{.mean_batch_interval = scenario_.starved_server_delay};
    }
  }

  uint64_t count_lost_server_primaries() const {
    uint64_t count = 0;
    for (const Disk* disk : deployment_.get_state().disks_by_index) {
      if (is_lost(*disk)) count += disk->primary_count;
    }
    return count;
  }

  // `primary_count` is that of the lost servers before the cut. Returns the observed time.
  Duration observe_heal(uint64_t primary_count) {
    set_log_sink(LogLevel::kWarning, [this](LogLevel, std::string_view event, std::string_view) {
      if (event == "peer_unreachable") ++report_.false_suspicion_count;
    });
    Duration end = scenario_.timeout;
    for (Duration elapsed{}; elapsed < end; elapsed += kPollInterval) {
      if (elapsed == get_hold_down()) boot_storm_.start(scenario_.seed + 1);
      const size_t degraded_count =
          std::ranges::count_if(deployment_.get_state().volumes,
                                [](const auto& entry) { return !is_synchronized(entry.second); });
      if (elapsed % 1s == 0s) {
        report_.degraded_counts.push_back(degraded_count);
        report_.replay_bytes.push_back(deployment_.get_state().replay_bytes);
      }
      if (scenario_.fault == Fault::kHealedOutage) record_heal_times(degraded_count, elapsed);
      if (report_.heal_time && !report_.primary_return_time &&
          10 * count_lost_server_primaries() >= 9 * primary_count) {
        report_.primary_return_time = elapsed;
        // The last window starts at a whole second after the return.
        end = std::min<Duration>(end, elapsed + (HealReport::kWindowSeconds + 1) * 1s);
      }
      world_.run_for(kPollInterval);
    }
    // Lets the requests of the last window finish.
    world_.run_for(1s);
    return end;
  }

  void record_heal_times(size_t degraded_count, Duration elapsed) {
    if (!report_.p99_heal_time && 100 * degraded_count <= load_.options.affected_volumes->size())
      report_.p99_heal_time = elapsed;
    if (!report_.heal_time && degraded_count == 0) report_.heal_time = elapsed;
  }

  // Of the requests in the window that begins `start_time` after the heal.
  LatencyHistogram merge_latencies(size_t group, Duration start_time) const {
    const size_t first_index = (get_heal_offset() + start_time) / 1s;
    LatencyHistogram latencies;
    for (size_t index = first_index; index < first_index + HealReport::kWindowSeconds; ++index) {
      latencies.merge(load_.result.timeline[index].write_latencies[group]);
    }
    return latencies;
  }

  void measure_latencies(Duration observed_time) {
    constexpr Duration kWindow = HealReport::kWindowSeconds * 1s;
    LatencyHistogram outage_latencies;
    for (size_t group = 0; group < report_.window_p99s.size(); ++group) {
      outage_latencies.merge(merge_latencies(group, -kWindow));
      for (Duration start_time{}; start_time + kWindow <= observed_time; start_time += 1s) {
        const LatencyHistogram window = merge_latencies(group, start_time);
        report_.window_p99s[group].push_back(window.get_quantile(0.99));
        report_.max_latency = std::max(report_.max_latency, window.get_quantile(1));
      }
    }
    report_.outage_p99 = outage_latencies.get_quantile(0.99);
  }

  const HealScenario& scenario_;
  Deployment deployment_;
  SimulatedWorld& world_ = deployment_.get_world();
  Load load_{deployment_, "load"};
  Load boot_storm_{deployment_, "boot"};
  std::set<std::string> lost_servers_;
  HealReport report_;
};

}  // namespace

Result<HealReport> run_heal_simulation(const HealScenario& scenario) {
  return HealSimulation(scenario).run();
}

}  // namespace buddy::heal
