#pragma once

#include <map>
#include <optional>

#include "replication/replica_table.h"
#include "replication/volume_sweep.h"

namespace buddy {

// Tells the control leader which copies exist and how large they are, away from the moment of a
// failover.
class CopyReporter {
 public:
  CopyReporter(ReplicaHost& host, const ReplicaTable& replicas)
      : host_(host), replicas_(replicas) {}

  // Call every kHeartbeatInterval.
  void send_reports_if_due();
  void answer_query(VolumeId volume);

 private:
  void update_session();
  // See VolumeSweep::SliceVisitor.
  std::optional<VolumeId> report_slice(VolumeId first);
  void encode_copy(VolumeId volume, proto::CopyReport& report) const;

  ReplicaHost& host_;
  const ReplicaTable& replicas_;
  uint64_t session_ = 0;
  MonotonicTime next_report_time_{};
  MonotonicTime next_full_report_time_{};
  std::optional<VolumeSweep> sweep_;  // Of session_.
  bool is_report_full_ = false;       // The sweep also reports the unchanged copies.
  std::map<VolumeId, uint64_t> reported_bytes_;
  // The fills that finished before the session, which a lost control log may have recorded. They
  // are reported once the store is durable through filled_position_.
  std::map<VolumeId, SequenceRanges> filled_ranges_;
  StorePosition filled_position_ = 0;
};

}  // namespace buddy
