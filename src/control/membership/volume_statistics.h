#pragma once

#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/membership/decaying_sum.h"
#include "control/membership/volume_usage.h"
#include "control/state/cluster_state.h"
#include "health/load_meter.h"
#include "rpc/control.pb.h"

namespace buddy {

// What a member or a client has reported about a volume's service.
enum class Stall : uint8_t { kNone, kClientPath, kUnreachablePair, kPair };

// Each volume's used bytes, traffic and stalls, from the servers' reports of one term. An idle
// volume costs no traffic report.
class VolumeStatistics {
 public:
  explicit VolumeStatistics(const ClusterState& state) : state_(state) {
    entries_.reserve(state.volumes.size());
  }

  void add_reports(const Disk& sender, const proto::ServerMessage& message, MonotonicTime now);
  void record_copy_size(DiskId disk, const proto::CopyReport& report, MonotonicTime now);
  // Returns the volumes whose reports make has_blocked_client true.
  std::vector<VolumeId> record_stalls(const Disk& sender, const proto::ServerMessage& message,
                                      MonotonicTime now);
  void record_client_stalls(const proto::RouteRequest& request, MonotonicTime now);
  void erase_volume(VolumeId volume) {
    entries_.erase(volume);
    stalls_.erase(volume);
  }

  // The worst stall of the current configuration that is still reported.
  Stall get_stall(const Volume& volume, MonotonicTime now) const;
  // The stall is Stall::kClientPath because the primary is unreachable. A client also complains
  // about its own backlog, which a change of the pair would only lengthen.
  bool has_blocked_client(const Volume& volume, MonotonicTime now) const;

  // Sets used_bytes and traffic, as far as they are known.
  void describe_volume(const Volume& volume, MonotonicTime now,
                       proto::VolumeDescription& description) const;
  // At most `limit` volumes, in descending `order`, without those whose figure is 0 or unknown.
  std::vector<const Volume*> find_top_volumes(proto::TrafficOrder order, size_t limit,
                                              MonotonicTime now) const;
  // These have the contracts of RecoveryContext.
  VolumeUsage get_usage(const Volume& volume, MonotonicTime now) const;
  LoadLevel get_load_level(const Disk& disk, MonotonicTime now) const;
  double get_request_rate(VolumeId volume, MonotonicTime now) const;
  double get_busiest_volume_rate(const Disk& disk, MonotonicTime now) const;
  // Without the leader's own.
  LoadLevel get_load_level(VolumeId id, MonotonicTime now) const;

 private:
  struct Window {
    MonotonicTime end_time;
    double seconds = 0;  // 0 before the disk's first report.
    uint64_t max_volume_bytes = 0;
  };

  struct LoadReport {
    LoadLevel level = LoadLevel::kBusy;
    MonotonicTime expiry = MonotonicTime::min();
  };

  struct History {
    DecayingSum<kGrowthHorizon / 1s> growth_bytes;
    DecayingSum<60> recent_growth_bytes;
    // As long as the averages of a disk's load.
    DecayingSum<120> read_cost;
    DecayingSum<120> write_cost;
  };

  struct Entry {
    std::optional<uint64_t> used_bytes;
    History history;
    // The window that the following fields belong to.
    uint32_t disk_index = 0;
    MonotonicTime end_time;
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t read_microseconds = 0;
    uint64_t write_microseconds = 0;
    uint64_t max_microseconds = 0;
  };

  struct StallReports {
    Epoch epoch{};
    MonotonicTime pair_expiry = MonotonicTime::min();
    MonotonicTime client_path_expiry = MonotonicTime::min();
    MonotonicTime unreachable_primary_expiry = MonotonicTime::min();
    MonotonicTime unreachable_pair_expiry = MonotonicTime::min();
  };

  void extend_stall(const Volume& volume, MonotonicTime StallReports::*expiry, MonotonicTime now);
  // The length of the disk's latest window, or 0 if that is too old.
  double get_window_seconds(uint32_t disk_index, MonotonicTime now) const;
  // The same, or 0 if the entry is not from that window.
  double get_window_seconds(const Entry& entry, MonotonicTime now) const;
  double compute_rank(const Entry& entry, proto::TrafficOrder order, MonotonicTime now) const;

  const ClusterState& state_;
  // Both by Disk::index.
  std::vector<Window> windows_;
  std::vector<LoadReport> loads_;
  boost::unordered_flat_map<VolumeId, Entry> entries_;
  boost::unordered_flat_map<VolumeId, StallReports> stalls_;
  // The expiries of the reports of silent links, by sender and peer. One volume reports for all.
  std::map<std::pair<DiskId, DiskId>, MonotonicTime> silent_links_;
  // No entry of stalls_ is current from this time on, which spares a scan their lookups.
  MonotonicTime last_stall_expiry_ = MonotonicTime::min();
};

}  // namespace buddy
