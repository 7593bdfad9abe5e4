// A tenant offers more than the disks or the links can carry, beside quiet volumes. Each test
// prints its figures. See journal/decisions/client-window.md.

#include <iostream>

#include "client/base_delay.h"
#include "client/flow_control.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {
namespace {

using Kind = VolumeHistory::Kind;

// The share of the bottleneck's capacity that the tenant should get.
constexpr double kUseGoal = 0.9;

Duration get_p99(const std::vector<Duration>& sorted_latencies) {
  return sorted_latencies[sorted_latencies.size() * 99 / 100];
}

template <typename Value>
void check_goal(const Value& value, const Value& limit, std::string_view known_miss_cause) {
  if (!known_miss_cause.empty()) return check_known_miss(value, limit, 3, known_miss_cause);
  EXPECT_LE(value, limit);
}

struct Tenant {
  size_t volume_count = 0;
  Kind kind{};
  uint64_t request_bytes = 256 * kKiB;
  size_t queue_depth = 16;

  // Reads may overlap, so they need only one request's data.
  uint64_t get_span_bytes() const {
    return request_bytes * (kind == Kind::kRead ? 1 : queue_depth);
  }
};

struct Figures {
  // Of the quiet volumes. The longest latency includes the tenant's start.
  Duration idle_p99{};
  Duration p99{};
  Duration max_latency{};
  double tenant_mib_per_second = 0;

  Duration get_p99_goal() const { return std::max(2 * idle_p99, idle_p99 + 5ms); }
};

// The parameter is the seed.
class FairnessTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct TenantVolume {
    VolumeId id{};
    size_t client_index = 0;
    uint64_t submitted_count = 0;
    uint64_t finished_count = 0;
  };

  // With default settings. The quiet volumes belong to client 0, and the tenant's to all clients.
  void start_volumes(const Tenant& new_tenant, uint32_t server_count = 3) {
    tenant = new_tenant;
    is_closed_loop = false;
    ClusterOptions options{.server_count = server_count, .client_count = 4, .io_timeout = 30min};
    options.seed = GetParam();
    start_cluster(options);
    get_network().set_conditions(link_conditions);
    cluster->set_sample_probabilities(0, 0);
    quiet_volumes.clear();
    tenant_volumes.clear();
    while (quiet_volumes.size() < 24) {
      ASSERT_TRUE(cluster->write_blocks(quiet_volumes.emplace_back(cluster->create_volume()), 0));
    }
    const uint64_t prefilled_bytes =
        tenant.kind == Kind::kRead ? tenant.request_bytes : kBlockBytes;
    for (size_t index = 0; index < tenant.volume_count; ++index) {
      const TenantVolume& entry = tenant_volumes.emplace_back(
          TenantVolume{cluster->create_volume(), index % options.client_count});
      ASSERT_TRUE(cluster->execute_io(entry.id, Kind::kWrite, 0, prefilled_bytes / kSectorBytes,
                                      entry.client_index));
    }
    cluster->run_for(3s);
  }

  void limit_disks(const DiskConditions& conditions) {
    for (const SimulatedServer& server : cluster->get_servers()) {
      set_disk_conditions(server, conditions);
    }
  }

  void limit_clients_uplink(uint64_t bytes_per_second) {
    std::vector<const SimulatedHost*> hosts;
    for (const SimulatedClient& client : cluster->get_clients())
      hosts.push_back(&client.get_host());
    get_network().add_uplink(hosts, bytes_per_second);
  }

  void limit_server_links(uint64_t bytes_per_second) {
    for (const SimulatedServer& server : cluster->get_servers()) {
      get_network().add_uplink({&server.get_host()}, bytes_per_second);
    }
  }

  void submit_tenant_request(TenantVolume& entry) {
    const uint64_t offset_bytes =
        entry.submitted_count++ * tenant.request_bytes % tenant.get_span_bytes();
    get_client(entry.client_index)
        .submit_request(
            entry.id, tenant.kind, offset_bytes / kSectorBytes, tenant.request_bytes / kSectorBytes,
            [this, &entry, start_time = cluster->get_world().get_time()](const Result<>& result) {
              tenant_latencies.push_back(cluster->get_world().get_time() - start_time);
              EXPECT_TRUE(result);
              ++entry.finished_count;
              if (is_closed_loop) submit_tenant_request(entry);
            });
  }

  uint64_t sum_counts(uint64_t TenantVolume::*count) const {
    uint64_t sum = 0;
    for (const TenantVolume& entry : tenant_volumes) sum += entry.*count;
    return sum;
  }

  // Sends 4 KiB writes and reads to the quiet volumes at random times, `on_request` with each, and
  // returns the latencies in ascending order.
  std::vector<Duration> measure_quiet_volumes(Duration duration, size_t request_count,
                                              const std::function<void()>& on_request = {}) {
    SimulatedWorld& world = cluster->get_world();
    const auto latencies = std::make_shared<std::vector<Duration>>();
    for (size_t index = 0; index < request_count && cluster->get_verdict(); ++index) {
      get_client().submit_request(
          quiet_volumes[index % quiet_volumes.size()],
          world.get_random().generate_bool(0.75) ? Kind::kWrite : Kind::kRead, 0, kSectorsPerBlock,
          [&world, latencies, start_time = world.get_time()](const Result<>& result) {
            EXPECT_TRUE(result);
            latencies->push_back(world.get_time() - start_time);
          });
      if (on_request) on_request();
      cluster->run_for(world.get_random().generate_between(0s, 2 * duration / request_count));
    }
    if (!cluster->run_until([&] { return latencies->size() == request_count; })) return {1h};
    std::ranges::sort(*latencies);
    return *latencies;
  }

  // The tenant keeps its queues full, so it offers more than any capacity.
  void start_closed_loop() {
    is_closed_loop = true;
    for (TenantVolume& entry : tenant_volumes) {
      while (entry.submitted_count < tenant.queue_depth) submit_tenant_request(entry);
    }
  }

  Figures measure_overload(Duration duration) {
    constexpr size_t kRequestCount = 400;
    Figures figures{.idle_p99 = get_p99(measure_quiet_volumes(duration, kRequestCount))};
    const uint64_t configuration_count = get_counter("control.configuration");
    const uint64_t term = cluster->get_state().term;
    start_closed_loop();
    figures.max_latency = measure_quiet_volumes(duration / 2, kRequestCount / 2).back();

    const uint64_t start_count = sum_counts(&TenantVolume::finished_count);
    const Duration start_time = cluster->get_world().get_time();
    const std::vector<Duration> latencies = measure_quiet_volumes(duration, kRequestCount);
    figures.p99 = get_p99(latencies);
    figures.max_latency = std::max(figures.max_latency, latencies.back());
    const uint64_t finished_count = sum_counts(&TenantVolume::finished_count) - start_count;
    figures.tenant_mib_per_second = static_cast<double>(finished_count * tenant.request_bytes) /
                                    kMiB / to_seconds(cluster->get_world().get_time() - start_time);
    std::cout << fmt::format(
        "volume_count={} is_read={} idle_p99_ms={:.2f} p99_ms={:.2f} max_ms={:.1f} mib_s={:.1f}\n",
        tenant.volume_count, tenant.kind == Kind::kRead, 1e3 * to_seconds(figures.idle_p99),
        1e3 * to_seconds(figures.p99), 1e3 * to_seconds(figures.max_latency),
        figures.tenant_mib_per_second);

    check_goal<Duration>(figures.max_latency, 250ms, long_stall_cause);
    EXPECT_EQ(get_counter("control.configuration"), configuration_count);
    EXPECT_EQ(cluster->get_state().term, term);
    const uint64_t least_count =
        std::ranges::min(tenant_volumes, {}, &TenantVolume::finished_count).finished_count;
    const uint64_t min_count = sum_counts(&TenantVolume::finished_count) / tenant.volume_count / 3;
    check_goal(min_count, least_count, unequal_share_cause);
    return figures;
  }

  LinkConditions link_conditions;
  // Set by the tests that are known to miss these goals.
  std::string_view long_stall_cause;
  std::string_view unequal_share_cause;
  Tenant tenant;
  bool is_closed_loop = false;
  std::vector<VolumeId> quiet_volumes;
  std::vector<TenantVolume> tenant_volumes;
  std::vector<Duration> tenant_latencies;
};

TEST_P(FairnessTest, OneVolumeSaturatesLink) {
  for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
    start_volumes({1, kind});
    limit_clients_uplink(50 * kMiB);
    const Figures figures = measure_overload(2s);
    EXPECT_LE(figures.p99, figures.get_p99_goal());
    EXPECT_GE(figures.tenant_mib_per_second, kUseGoal * 50);
  }
}

TEST_P(FairnessTest, FortyVolumesSaturateLink) {
  for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
    start_volumes({40, kind, 64 * kKiB});
    limit_clients_uplink(250 * kMiB);
    const Figures figures = measure_overload(1s);
    EXPECT_LE(figures.p99, figures.get_p99_goal());
    EXPECT_GE(figures.tenant_mib_per_second, kUseGoal * 250);
  }
}

TEST_P(FairnessTest, FortyVolumesSaturateSlowLink) {
  for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
    start_volumes({40, kind, 64 * kKiB});
    limit_clients_uplink(12 * kMiB);
    const Figures figures = measure_overload(4s);
    check_known_miss(figures.p99, figures.get_p99_goal(), 10,
                     "one block per volume queues for 13 ms");
    EXPECT_GE(figures.tenant_mib_per_second, kUseGoal * 12);
  }
}

TEST_P(FairnessTest, OneVolumeSaturatesServerLink) {
  for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
    start_volumes({1, kind});
    limit_server_links(50 * kMiB);
    const Figures figures = measure_overload(2s);
    EXPECT_LE(figures.p99, figures.get_p99_goal());
    EXPECT_GE(figures.tenant_mib_per_second, kUseGoal * 50);
  }
}

TEST_P(FairnessTest, FortyVolumesSaturateServerLinks) {
  start_volumes({40, Kind::kWrite, 256 * kKiB, 8});
  limit_server_links(50 * kMiB);
  EXPECT_GE(measure_overload(1s).tenant_mib_per_second, kUseGoal * 75);

  start_volumes({40, Kind::kRead, 256 * kKiB, 8});
  limit_server_links(50 * kMiB);
  const Figures figures = measure_overload(1s);
  check_known_miss(kUseGoal * 150, figures.tenant_mib_per_second, 2,
                   "the confirmations of reads wait behind the replies of both members");
}

TEST_P(FairnessTest, SmallRequestsSaturateLink) {
  start_volumes({40, Kind::kRead, kBlockBytes, 64});
  limit_clients_uplink(100 * kMiB);
  long_stall_cause = "ordinary requests yield only after a second";
  unequal_share_cause = "TCP shares a link by connection";
  EXPECT_GE(measure_overload(1s).tenant_mib_per_second, kUseGoal * 100);
}

// As in `buddy drill overload`, each busy volume's share is below the overload window's minimum
// rate.
TEST_P(FairnessTest, MinimumRatesOfOrdinaryVolumesExceedLink) {
  start_volumes({20, Kind::kRead, kBlockBytes, 128});
  limit_clients_uplink(tenant.volume_count * FlowControl::kOverloadLimits.min_bytes_per_second * 3 /
                       4);
  start_closed_loop();
  cluster->run_for(8s);
  const std::vector<Duration> latencies = measure_quiet_volumes(4s, 200);
  // The longest latency varies severalfold between seeds.
  const Duration median = latencies[latencies.size() / 2];
  std::cout << fmt::format("p50_ms={} max_ms={}\n", median / 1ms, latencies.back() / 1ms);
  check_known_miss<Duration>(median, 250ms, 10, "a window cannot tell a queue from a longer path");
}

TEST_P(FairnessTest, FortyVolumesSaturateLinkOfLoadedMachines) {
  link_conditions = kLoadedMachineConditions;
  start_volumes({40, Kind::kWrite, 64 * kKiB});
  limit_clients_uplink(25 * kMiB);
  unequal_share_cause = "jitter makes the volumes' base delays differ";
  EXPECT_GE(measure_overload(4s).tenant_mib_per_second, kUseGoal * 25);
}

// The guest sends 3,000 requests per second at random times, beside the quiet volumes.
TEST_P(FairnessTest, JitterOfLoadedMachinesDoesNotSlowOrdinaryGuest) {
  link_conditions = kLoadedMachineConditions;
  start_volumes({1, Kind::kWrite, kBlockBytes, 1024});
  const std::vector<Duration> quiet_latencies = measure_quiet_volumes(2s, 600, [this] {
    for (int count = 0; count < 10; ++count) submit_tenant_request(tenant_volumes[0]);
  });
  ASSERT_TRUE(cluster->run_until([this] { return tenant_latencies.size() == 6000; }));
  std::ranges::sort(tenant_latencies);
  std::cout << fmt::format("volume_count=1 quiet_p50_ms={:.1f} p50_ms={:.1f} p99_ms={:.1f}\n",
                           1e3 * to_seconds(quiet_latencies[300]),
                           1e3 * to_seconds(tenant_latencies[3000]),
                           1e3 * to_seconds(get_p99(tenant_latencies)));
  EXPECT_LE(get_p99(tenant_latencies), quiet_latencies.back() * 11 / 10);
}

// A base delay that included the queue would raise the queue in every period.
TEST_P(FairnessTest, QueueStaysShortInLongOverload) {
  start_volumes({4, Kind::kRead, 64 * kKiB});
  limit_clients_uplink(20 * kMiB);
  const Figures figures = measure_overload(3 * BaseDelay::kPeriod);
  EXPECT_LE(figures.p99, figures.get_p99_goal());
}

TEST_P(FairnessTest, FortyVolumesSaturateQueueOfHeartbeatsAndControlPlane) {
  for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
    start_volumes({40, kind, 64 * kKiB}, /*server_count=*/9);
    get_network().set_conditions({.bytes_per_second = 25 * kMiB, .is_queue_shared = true});
    // A write crosses the queue twice, and the other frames take a twentieth of it.
    EXPECT_GE(measure_overload(3s).tenant_mib_per_second,
              kUseGoal * 0.95 * (kind == Kind::kWrite ? 12.5 : 25));
  }
}

// The store's headers and index take about a tenth of a disk's bandwidth for writes.
TEST_P(FairnessTest, VolumesSaturateDiskBandwidth) {
  for (const size_t volume_count : {1, 40}) {
    for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
      start_volumes({volume_count, kind, 256 * kKiB, 8});
      limit_disks({.bytes_per_second = 50 * kMiB});
      const Figures figures = measure_overload(1500ms);
      const bool is_write = kind == Kind::kWrite;
      const double disk_count = volume_count == 1 ? 1 : is_write ? 1.5 : 3;
      check_known_miss(figures.p99, figures.get_p99_goal(), 5,
                       "a part or a checkpoint cannot be interrupted");
      // Each log batch of 32 data blocks also has a trailer and an intent record.
      const double data_share = is_write ? 0.9 * 33 / 35 : 1;
      EXPECT_GE(figures.tenant_mib_per_second, kUseGoal * data_share * 50 * disk_count);
    }
  }
}

TEST_P(FairnessTest, ReadsSaturateDiskOperations) {
  constexpr uint64_t kOperationsPerSecond = 3000;
  for (const size_t volume_count : {1, 40}) {
    start_volumes({volume_count, Kind::kRead, kBlockBytes, 128});
    limit_disks({.minimum_latency = 300us,
                 .maximum_latency = 800us,
                 .operations_per_second = kOperationsPerSecond});
    const Figures figures = measure_overload(2s);
    EXPECT_LE(figures.p99, figures.get_p99_goal());
    EXPECT_GE(figures.tenant_mib_per_second * kMiB / kBlockBytes,
              0.9 * kOperationsPerSecond * (volume_count == 1 ? 1 : 3));
  }
}

// The store's checkpoints must keep up with the trims, and their I/O is not scheduled by volume.
TEST_P(FairnessTest, TrimsSaturateDisks) {
  start_volumes({40, Kind::kZero, 4 * kMiB, 32});
  limit_disks({.minimum_latency = 1ms, .maximum_latency = 2ms, .operations_per_second = 1000});
  const Figures figures = measure_overload(1s);
  check_known_miss(figures.p99, figures.get_p99_goal(), 3, "a checkpoint cannot be interrupted");
}

TEST_P(FairnessTest, JitterDoesNotCollapseWindow) {
  for (const Duration max_delay : {2ms, 15ms}) {
    start_volumes({1, Kind::kWrite, 16 * kKiB, 32});
    get_network().set_conditions({.minimum_delay = 0ms, .maximum_delay = max_delay});
    const Figures figures = measure_overload(250 * max_delay);
    // A write crosses four links. At least an eighth of the tenant's 0.5 MiB stays in flight.
    EXPECT_GE(figures.tenant_mib_per_second, 0.5 / 8 / to_seconds(4 * max_delay));
  }
}

TEST_P(FairnessTest, BacklogOfZoneCutStaysWithTenantAndClears) {
  start_volumes({12, Kind::kWrite, 128 * kKiB, 32}, /*server_count=*/6);
  // Six disks carry about 25 MiB/s of writes, and four 17. The tenant offers 22.
  limit_disks({.bytes_per_second = 10 * kMiB});
  constexpr size_t kRequestsPerSecond = 176;
  size_t request_count = 0;
  const auto submit_next = [&] {
    submit_tenant_request(tenant_volumes[request_count++ % tenant_volumes.size()]);
  };
  const auto get_backlog = [&] {
    return request_count - sum_counts(&TenantVolume::finished_count);
  };
  measure_quiet_volumes(2s, 2 * kRequestsPerSecond, submit_next);
  const uint64_t initial_backlog = get_backlog();

  for (const size_t index : {0, 3}) cluster->isolate_process(cluster->get_servers()[index]);
  cluster->isolate_process(cluster->get_controllers()[0]);
  const Duration stall = measure_quiet_volumes(3s, 3 * kRequestsPerSecond, submit_next).back();
  const Duration later_stall =
      measure_quiet_volumes(3s, 3 * kRequestsPerSecond, submit_next).back();
  std::cout << fmt::format("stall_ms={:.0f} later_stall_ms={:.0f} backlog={} initial_backlog={}\n",
                           1e3 * to_seconds(stall), 1e3 * to_seconds(later_stall), get_backlog(),
                           initial_backlog);
  EXPECT_LE(stall, 1500ms);
  EXPECT_LE(later_stall, 250ms);
  ASSERT_GT(get_backlog(), initial_backlog + kRequestsPerSecond);
  EXPECT_TRUE(cluster->run_until([&] { return get_backlog() == 0; }, 10s));
}

TEST_P(FairnessTest, RebuildGetsOneBusyVolumesShareBesideFortyVolumes) {
  constexpr uint64_t kCapacity = 10 * kMiB;
  for (const bool is_disk_limited : {false, true}) {
    SCOPED_TRACE(is_disk_limited ? "disks" : "network");
    start_volumes({40, Kind::kRead, 64 * kKiB, 4});
    for (uint64_t index = 1; index < 32; ++index) {
      ASSERT_TRUE(cluster->write_blocks(volume, index * kPrefilledBlocks, kPrefilledBlocks));
    }
    measure_quiet_volumes(3s, 1500);
    if (is_disk_limited) {
      limit_disks({.bytes_per_second = kCapacity});
    } else {
      get_network().set_conditions({.bytes_per_second = kCapacity, .is_queue_shared = true});
    }
    start_closed_loop();
    cluster->wipe_server(*old_buddy);
    ASSERT_TRUE(set_mode(*old_buddy, proto::MODE_REMOVED));
    cluster->run_for(10s);
    const uint64_t initial_fill_bytes = cluster->get_fill_bytes();
    const uint64_t initial_count = sum_counts(&TenantVolume::finished_count);
    cluster->run_for(5s);
    const uint64_t tenant_bytes =
        (sum_counts(&TenantVolume::finished_count) - initial_count) * tenant.request_bytes;
    std::cout << fmt::format("fill_bytes={} tenant_bytes={}\n",
                             cluster->get_fill_bytes() - initial_fill_bytes, tenant_bytes);
    EXPECT_GE(cluster->get_fill_bytes() - initial_fill_bytes, tenant_bytes / tenant.volume_count);
    EXPECT_GE(tenant_bytes, 5 * kCapacity / 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FairnessTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace buddy
