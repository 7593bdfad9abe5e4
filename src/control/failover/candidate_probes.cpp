#include "control/failover/candidate_probes.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

// Of all members that probe every server.
constexpr size_t kMaxFleetConnectionCount = 16'384;
// A member that waits for its turn repeats its request within this time.
constexpr Duration kRequestLifetime = 2 * kReportRepeatInterval;
// Of other racks. A rack may be one host, which has no candidate.
constexpr size_t kZoneSampleCount = 4;
// One silent link is the fault of that pair alone.
constexpr int64_t kMinSilentPeerCount = 2;

bool is_heard(const LeaderContext& context, const Disk* disk) {
  return disk != nullptr && context.monitor.get_remaining_heartbeat_time(*disk) > 0s;
}

// Disks of the other racks in the zone of `member`. The sample depends on `member`, to spread the
// load.
std::vector<const Disk*> sample_zone_disks(const LeaderContext& context, const Disk& member) {
  std::vector<const Disk*> disks;
  for (const Disk* disk : context.state.disks_by_index) {
    if (disk->server->zone_index == member.server->zone_index &&
        disk->server->rack_index != member.server->rack_index && is_heard(context, disk))
      disks.push_back(disk);
  }
  if (disks.size() <= kZoneSampleCount) return disks;
  const auto offset = static_cast<ptrdiff_t>(to_integer(member.id) % disks.size());
  std::ranges::rotate(disks, disks.begin() + offset);
  disks.resize(kZoneSampleCount);
  return disks;
}

}  // namespace

bool has_slow_network(const LeaderContext& context, const Disk& disk) {
  return context.monitor.get_status(disk).is_network_slow;
}

bool is_partitioned(const LeaderContext& context, const proto::ServerMessage& message) {
  int64_t silent_count = 0;
  return std::ranges::any_of(message.unreachable_peers(), [&](uint64_t peer) {
    return is_heard(context, context.state.disks.find(DiskId{peer})) &&
           ++silent_count == kMinSilentPeerCount;
  });
}

bool CandidateProbes::request_probes(const Disk& member, const Disk* candidate,
                                     const proto::ServerMessage& message) {
  const ClusterState& state = context_.state;
  next_request_times_.resize(state.disks.size(), MonotonicTime::min());
  MonotonicTime& next_request_time = next_request_times_[member.index];
  const MonotonicTime now = context_.runtime.get_time();
  if (now < next_request_time) return false;
  if (candidate != nullptr && (!is_partitioned(context_, message) ||
                               std::ranges::count(message.links(), to_integer(candidate->id),
                                                  &proto::LinkReport::peer) > 0)) {
    return false;
  }
  const bool is_slow = has_slow_network(context_, member);
  // A lagging link suggests that the silent ones are queued too, and not partitioned.
  const bool is_limited = is_slow ||
                          std::ranges::any_of(message.links(), &proto::LinkReport::is_lagging) ||
                          state.disks.size() * state.disks.size() > kMaxFleetConnectionCount;
  const bool has_probed_rack = now < next_request_time + kStallBound;
  const bool probes_fleet =
      is_limited && !is_slow && has_probed_rack && try_start_fleet_probe(member);
  next_request_time = now + (probes_fleet ? kStallBound : kReportRepeatInterval);
  const std::vector<const Disk*> zone_sample = sample_zone_disks(context_, member);
  std::vector<bool> is_server_probed(state.servers.size());
  int probed_count = 0;
  for (const Disk* disk : state.disks_by_index) {
    if (!are_independent(*disk, member) || !is_heard(context_, disk)) continue;
    if (is_limited) {
      const bool is_near = disk->server->rack_index == member.server->rack_index ||
                           std::ranges::count(zone_sample, disk) > 0;
      if (!(probes_fleet || is_near) || is_server_probed[disk->server->index] ||
          has_slow_network(context_, *disk) ||
          context_.monitor.get_status(*disk).condition != proto::CONDITION_HEALTHY) {
        continue;
      }
      is_server_probed[disk->server->index] = true;
    }
    sessions_.add_address(member, disk->id);
    sessions_.get_outbox(member).add_probed_disks(to_integer(disk->id));
    ++probed_count;
  }
  return probed_count > message.links_size() + message.unreachable_peers_size();
}

// A member keeps its probed links for kStallBound.
bool CandidateProbes::try_start_fleet_probe(const Disk& member) {
  const MonotonicTime now = context_.runtime.get_time();
  std::erase_if(fleet_probers_,
                [now](const auto& entry) { return entry.second.expiry_time <= now; });
  FleetProber& prober = fleet_probers_[member.id];
  prober.expiry_time = now + kRequestLifetime;
  // Those that are probing, or whose last probe is older.
  const size_t preceding_count = std::ranges::count_if(fleet_probers_, [&](const auto& entry) {
    const MonotonicTime end_time = entry.second.probe_end_time;
    return end_time > now || end_time < prober.probe_end_time;
  });
  const bool is_first = prober.probe_end_time == MonotonicTime::min();
  if (preceding_count * context_.state.servers.size() >=
      kMaxFleetConnectionCount / (is_first ? 1 : 2))
    return false;
  prober = {now + kStallBound, now + kStallBound + kRequestLifetime};
  return true;
}

}  // namespace buddy
