#include "control/failover/candidate_probes.h"

#include <algorithm>

#include "rpc/timing.h"

namespace buddy {
namespace {

// In a larger cluster, a partition would open too many connections at once.
constexpr size_t kMaxDiskCount = 256;
// One silent link is the fault of that pair alone.
constexpr int64_t kMinSilentPeerCount = 2;

}  // namespace

void CandidateProbes::request_probes(const Disk& member, const Disk& candidate,
                                     const proto::ServerMessage& message) {
  const ClusterState& state = context_.state;
  if (state.disks.size() > kMaxDiskCount) return;
  next_request_times_.resize(state.disks.size(), MonotonicTime::min());
  const MonotonicTime now = context_.runtime.get_time();
  const auto is_heard = [&](uint64_t peer) {
    const Disk* disk = state.disks.find(DiskId{peer});
    return disk != nullptr && context_.monitor.get_remaining_heartbeat_time(*disk) > 0s;
  };
  if (now < next_request_times_[member.index] ||
      std::ranges::count(message.links(), to_integer(candidate.id), &proto::LinkReport::peer) > 0 ||
      std::ranges::count_if(message.unreachable_peers(), is_heard) < kMinSilentPeerCount) {
    return;
  }
  next_request_times_[member.index] = now + kReportRepeatInterval;
  for (const Disk* disk : state.disks_by_index) {
    if (disk->server == member.server || !is_heard(to_integer(disk->id))) continue;
    sessions_.add_address(member, disk->id);
    sessions_.get_outbox(member).add_probed_disks(to_integer(disk->id));
  }
}

}  // namespace buddy
