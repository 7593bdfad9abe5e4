#pragma once

#include <cstdlib>
#include <optional>

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace buddy {

// A cluster with one prefilled volume. Every checker runs throughout, so a scenario needs to assert
// only what is specific to it. Set BUDDY_SIMULATOR_VERBOSE to print the trace.
class ScenarioTest : public testing::Test {
 protected:
  static constexpr uint64_t kPrefilledBlocks = 256;
  static constexpr uint64_t kPrefilledBytes = kPrefilledBlocks * kBlockBytes;
  // A full copy takes a little over 8 s at this rate.
  static constexpr uint64_t kSlowBudget = kPrefilledBytes / 8;
  static constexpr uint32_t kShortWaitSeconds = 5;

  void TearDown() override { expect_no_violation(); }

  // With `wait_seconds`, an absent copy is replaced by a full copy after that time.
  static ClusterOptions make_options(uint32_t wait_seconds = 900, uint32_t server_count = 4) {
    ClusterOptions options{.server_count = server_count};
    options.settings.set_server_bytes_per_second(kSlowBudget);
    options.settings.set_server_wait_seconds(wait_seconds);
    options.settings.set_outage_wait_seconds(wait_seconds);
    options.settings.set_hold_down_seconds(1);
    options.settings.set_max_hold_down_seconds(2);
    options.settings.set_is_rebalance_enabled(false);
    return options;
  }

  // Replaces the previous cluster, if any.
  void start_cluster(ClusterOptions options = make_options(), uint64_t size_bytes = kGiB) {
    expect_no_violation();
    options.is_verbose = std::getenv("BUDDY_SIMULATOR_VERBOSE") != nullptr;
    cluster.emplace(std::move(options));
    volume = cluster->create_volume(size_bytes);
    EXPECT_TRUE(cluster->write_blocks(volume, 0, kPrefilledBlocks));
    old_primary = &get_primary();
    old_buddy = &get_buddy();
  }

  SimulatedServer& get_primary() { return cluster->get_pair(volume).primary; }
  SimulatedServer& get_buddy() { return cluster->get_pair(volume).buddy; }
  Epoch get_epoch() { return cluster->get_volume(volume).epoch; }
  SimulatedClient& get_client(size_t index = 0) { return cluster->get_clients()[index]; }
  SimulatedNetwork& get_network() { return cluster->get_network(); }
  uint64_t get_counter(const std::string& name) {
    return cluster->get_observations().counters[name];
  }

  bool is_member(const SimulatedServer& server) {
    return &get_primary() == &server || &get_buddy() == &server;
  }
  const Copy* find_copy(const SimulatedServer& server) {
    for (const Copy& copy : cluster->get_volume(volume).copies) {
      if (&cluster->get_server(copy.disk) == &server) return &copy;
    }
    return nullptr;
  }

  // Cuts off the buddy, writes block 3 through its replacement, and returns that one.
  SimulatedServer& replace_buddy() {
    SimulatedServer& absent = get_buddy();
    cluster->isolate_process(absent);
    EXPECT_TRUE(cluster->write_blocks(volume, 3));
    EXPECT_FALSE(is_member(absent));
    return get_buddy();
  }

  void partition_processes(const SimulatedProcess& first, const SimulatedProcess& second) {
    cluster->record_fault("partition", first.get_name());
    get_network().partition_hosts(first.get_host(), second.get_host());
  }

  void isolate_from_controllers(const SimulatedProcess& process) {
    for (const auto& controller : cluster->get_controllers()) {
      partition_processes(process, controller);
    }
  }

  void set_disk_conditions(const SimulatedServer& server, const DiskConditions& conditions) {
    cluster->record_fault("disk_conditions", server.get_name());
    server.get_host().get_disk().set_conditions(conditions);
  }

  // Submits a request for one block without waiting for it.
  void submit_request(VolumeHistory::Kind kind, uint64_t block) {
    get_client().submit_request(volume, kind, block * kSectorsPerBlock, kSectorsPerBlock);
  }
  void submit_write(uint64_t block) { submit_request(VolumeHistory::Kind::kWrite, block); }

  // Writes one block, which must succeed, and returns the latency.
  Duration measure_write(uint64_t block) {
    const Duration start_time = cluster->get_world().get_time();
    EXPECT_TRUE(cluster->write_blocks(volume, block));
    return cluster->get_world().get_time() - start_time;
  }

  // Writes ten blocks per second without waiting for replies, and returns the longest latency.
  Duration measure_steady_writes(Duration duration) {
    const auto latencies = std::make_shared<std::vector<Duration>>();
    const uint64_t block_count = duration / 100ms;
    for (uint64_t block = 0; block < block_count; ++block) {
      get_client().submit_request(
          volume, VolumeHistory::Kind::kWrite, block * kSectorsPerBlock, kSectorsPerBlock,
          [this, latencies, start_time = cluster->get_world().get_time()](const Result<>&) {
            latencies->push_back(cluster->get_world().get_time() - start_time);
          });
      cluster->run_for(100ms);
    }
    const bool is_finished = cluster->run_until([&] { return latencies->size() == block_count; });
    return is_finished ? std::ranges::max(*latencies) : Duration::max();
  }

  [[nodiscard]] bool wait_for_fill_bytes(uint64_t total_bytes) {
    return cluster->run_until([&] { return cluster->get_fill_bytes() >= total_bytes; });
  }
  [[nodiscard]] bool wait_until_synchronized(Duration timeout = 60s) {
    return cluster->run_until([&] { return cluster->is_synchronized(volume); }, timeout);
  }
  [[nodiscard]] bool set_mode(const SimulatedServer& server, proto::ServerMode mode) {
    return cluster->execute_request(make_mode_request(server.get_name(), mode)).has_value();
  }
  proto::WaitingDisks list_waiting_disks() {
    proto::AdminRequest request;
    request.mutable_list_waiting_disks();
    return cluster->execute_request(request).value().waiting_disks();
  }
  [[nodiscard]] bool vouch_for_disks(const proto::WaitingDisks& disks) {
    proto::AdminRequest request;
    *request.mutable_vouch_for_disks() = disks;
    return cluster->execute_request(request).has_value();
  }

  // The message of the finding with `code`, or "".
  std::string get_finding(std::string_view code) {
    proto::AdminRequest request;
    request.mutable_get_status();
    const proto::AdminReply reply = cluster->execute_request(request).value();
    for (const proto::Finding& finding : reply.status().findings()) {
      if (finding.code() == code) return finding.message();
    }
    return "";
  }

  // Returns the error message, or nothing on success.
  std::string confirm_restore() {
    proto::AdminRequest request;
    request.mutable_confirm_restore();
    const auto reply = cluster->execute_request(request);
    cluster->run_for(1s);
    return reply ? "" : reply.error().message;
  }

  // Lets clients open the recorded volumes before confirm_restore.
  void confirm_names() {
    proto::AdminRequest request;
    request.mutable_confirm_restore()->mutable_names()->set_is_all(true);
    EXPECT_TRUE(cluster->execute_request(request));
  }

  // Ends every partition, starts every process, and requires two complete and correct copies.
  void expect_convergence() {
    get_network().heal_partitions();
    for (SimulatedProcess* process : cluster->list_processes()) process->start();
    static_cast<void>(cluster->verify_convergence());
    expect_no_violation();
  }

  void expect_no_violation() {
    if (cluster && !cluster->get_verdict()) ADD_FAILURE() << cluster->get_verdict().error().message;
  }

  std::optional<SimulatedCluster> cluster;
  VolumeId volume{};
  SimulatedServer* old_primary = nullptr;
  SimulatedServer* old_buddy = nullptr;
};

}  // namespace buddy
