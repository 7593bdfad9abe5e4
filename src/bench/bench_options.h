#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "attachment/endpoint.h"
#include "common/units.h"

namespace buddy {

enum class AccessPattern { kRealistic, kRandom, kSequential };

enum class VerifyScope { kNone, kWritten, kAll };

struct TrafficOptions {
  // Over all volumes of all slices, without probes.
  double requests_per_second = 1000;
  double write_fraction = 0.75;
  AccessPattern pattern = AccessPattern::kRealistic;
  // Draws sizes from 4 KiB to 512 KiB instead of using request_bytes.
  bool has_mixed_sizes = false;
  uint64_t request_bytes = kBlockBytes;
  // With kRealistic: the share of requests that cover 1 to 7 sectors at any sector offset.
  double unaligned_fraction = 0.01;
  // The load stays in this many bytes at the start of each volume. 0 is the whole volume.
  uint64_t working_set_bytes = 0;
  // Processes that share a load must use the same seed, which fixes each volume's rate.
  uint64_t seed = 1;
};

// Times are offsets from the start of the load.
struct ProbeOptions {
  // Writes one block to a volume that has had no write for this long. Zero disables it.
  Duration interval{};
  // After each of these times, every volume gets one write at a random instant in
  // [delay, delay + spread]. If it is slow, the stall counts from the fault time.
  std::vector<Duration> fault_times;
  // The share of the volumes that get those writes.
  double volume_fraction = 1;
  Duration delay = 150ms;
  Duration spread = 400ms;
};

struct GatewayTarget {
  std::string address;
  std::map<std::string, Endpoint> endpoints;  // By volume name.
  // The same. A volume with a vhost-user socket needs no address and no token.
  std::map<std::string, std::string> sockets;
};

struct BenchOptions {
  // The volumes of all slices. This process drives every slice_count-th, from slice_index.
  std::vector<std::string> volume_names;
  uint32_t slice_index = 0;
  uint32_t slice_count = 1;
  uint32_t thread_count = 1;
  // Fences other clients, and overwrites data that no bench has written.
  bool is_forced = false;
  // Without it, the load uses the native client.
  std::optional<GatewayTarget> gateway;

  // Writes every volume completely before the load.
  bool should_prefill = false;
  // An earlier run did, so a sector without bench data is an error.
  bool is_prefilled = false;
  VerifyScope verify_scope = VerifyScope::kWritten;

  Duration duration = 10s;
  // Outstanding requests per volume in a closed loop. 0 selects the open loop.
  uint32_t queue_depth = 0;
  TrafficOptions traffic;
  ProbeOptions probes;
  // How long to wait without any completion before giving up on the outstanding requests.
  Duration completion_timeout = 60s;

  // The resolution of the result's timeline.
  Duration sample_interval = 1s;
  // Distinct changed bytes are counted for the writes submitted in this period.
  Duration changes_start{};
  Duration changes_end = Duration::max();
  // Without it, a volume counts as affected from its first stall of kLongStall or more.
  std::optional<std::set<std::string>> affected_volumes;
};

}  // namespace buddy
