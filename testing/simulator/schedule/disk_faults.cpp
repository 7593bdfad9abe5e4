#include <algorithm>

#include "simulator/schedule/faults.h"

namespace buddy {
namespace {

// With fewer, a destroyed server could leave too few for a pair and a replacement.
constexpr size_t kMinServersForDestruction = 4;

// Sets one condition of the server's disk. The repair sets it to `normal_value`.
template <typename Value>
FaultRepair change_condition(const FaultTarget& target, Value DiskConditions::*field, Value value,
                             Value normal_value = {}) {
  const auto set_field = [field, &disk = target.server.get_host().get_disk()](Value new_value) {
    DiskConditions conditions = disk.get_conditions();
    conditions.*field = new_value;
    disk.set_conditions(conditions);
  };
  set_field(value);
  return [set_field, normal_value] { set_field(normal_value); };
}

FaultRepair slow_down_disk(const FaultTarget& target) {
  return change_condition(target, &DiskConditions::maximum_latency,
                          target.random.generate_between(30ms, 2s),
                          DiskConditions{}.maximum_latency);
}

FaultRepair hang_disk(const FaultTarget& target) {
  change_condition(target, &DiskConditions::are_reads_exempt, target.random.generate_bool(0.3));
  return change_condition(target, &DiskConditions::is_hung, true);
}

FaultRepair fill_disk(const FaultTarget& target) {
  target.cluster.get_observations().expected_errors.insert(ErrorCode::kNoSpace);
  return change_condition(target, &DiskConditions::is_full, true);
}

void restart_server(SimulatedCluster& cluster, SimulatedServer& server) {
  cluster.record_fault("restart", server.get_name());
  server.kill();
  server.start();
}

// A store stays failed after an error, so the repair restarts the server.
FaultRepair fail_disk(const FaultTarget& target) {
  const double probability = target.random.generate_bool(0.5) ? 0.1 : 1.0;
  return [clear_errors = change_condition(target, &DiskConditions::error_probability, probability),
          &cluster = target.cluster, &server = target.server] {
    clear_errors();
    restart_server(cluster, server);
  };
}

FaultRepair wipe_disk(const FaultTarget& target) {
  if (!target.cluster.has_full_redundancy()) return {};
  target.cluster.wipe_server(target.server);
  return [&server = target.server] { server.start(); };
}

// The fault's duration becomes the age of the snapshot.
FaultRepair roll_back_disk(const FaultTarget& target) {
  // The snapshot could hold another server's store, which only an operator would remove.
  if (target.cluster.get_observations().displaced_server == target.server.get_name()) return {};
  return [snapshot = target.server.get_host().get_disk().take_snapshot(), &cluster = target.cluster,
          &server = target.server, downtime = target.random.generate_between(0s, 1500ms)] {
    if (!cluster.has_full_redundancy() || server.is_destroyed()) return;
    cluster.roll_back_server(server, snapshot);
    cluster.get_world().schedule(downtime, [&server] { server.start(); });
  };
}

FaultRepair corrupt_disk(const FaultTarget& target) {
  if (!target.cluster.has_full_redundancy()) return {};
  const size_t block_count = target.random.generate_between(1, 12);
  const bool has_hit_superblock =
      target.cluster.corrupt_disk(target.server, block_count, target.random.generate_bool(0.6));
  // Without a restart, the server's memory hides most of the damage.
  if (target.random.generate_bool(0.7)) target.server.kill();
  return [has_hit_superblock, &cluster = target.cluster, &server = target.server] {
    // A running store fails when it finds a superblock overwritten.
    has_hit_superblock ? restart_server(cluster, server) : server.start();
  };
}

FaultRepair add_bad_sectors(const FaultTarget& target) {
  SimulatedCluster& cluster = target.cluster;
  const bool is_repeated = cluster.get_observations().bad_sector_server == target.server.get_name();
  if (!is_repeated && !cluster.has_full_redundancy()) return {};
  // After a crash, the tail is read from the disk.
  const bool is_crash = target.random.generate_bool(0.5);
  if (is_crash) target.server.kill();
  const bool are_few = target.random.generate_bool(0.5);
  cluster.add_bad_sectors(target.server, are_few ? 8 : 10'000);
  if (is_crash) return [&server = target.server] { server.start(); };
  if (!are_few) return {};
  return change_condition(target, &DiskConditions::read_error_latency,
                          target.random.generate_between(1s, 7s));
}

// The server runs for a while without its disk: with an empty one, or a duplicate of another's.
FaultRepair displace_disk(const FaultTarget& target) {
  SimulatedCluster& cluster = target.cluster;
  SimulatedServer& other = target.random.select_element(cluster.get_servers());
  if (!cluster.has_full_redundancy() || !cluster.is_registered(target.server)) return {};
  const bool is_duplicate =
      &other != &target.server && cluster.is_registered(other) && target.random.generate_bool(0.3);
  const auto return_disk = cluster.displace_disk(
      target.server,
      is_duplicate ? other.get_host().get_disk().take_snapshot() : SimulatedDisk::Snapshot{});
  target.server.start();
  return [return_disk, &server = target.server] {
    return_disk();
    server.start();
  };
}

FaultRepair destroy_server(const FaultTarget& target) {
  SimulatedCluster& cluster = target.cluster;
  const size_t server_count =
      std::ranges::count(cluster.get_servers(), false, &SimulatedServer::is_destroyed);
  if (!cluster.has_full_redundancy() || server_count < kMinServersForDestruction) return {};
  cluster.wipe_server(target.server);
  target.server.destroy_host();
  return [&cluster, name = target.server.get_name()] {
    cluster.get_administrator().submit_request(make_mode_request(name, proto::MODE_REMOVED));
  };
}

constexpr FaultKind kFaults[] = {
    {"slow_disk", 3, slow_down_disk},
    {"hung_disk", 3, hang_disk},
    {"full_disk", 2, fill_disk},
    {"disk_errors", 2, fail_disk},
    {"wipe_attempt", 2, wipe_disk},
    {"rollback_attempt", 3, roll_back_disk},
    {"corrupt_attempt", 2, corrupt_disk},
    {"destroy_attempt", 1, destroy_server},
    {"bad_sector_attempt", 2, add_bad_sectors},
    {"displace_attempt", 2, displace_disk},
};

}  // namespace

std::span<const FaultKind> list_disk_faults() {
  return kFaults;
}

}  // namespace buddy
