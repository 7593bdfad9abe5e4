#pragma once

#include <memory>

#include "replication/replica_host.h"
#include "replication/volume_view.h"

namespace buddy {

// Tells the controller that this member has made an unreplicated change of the lineage durable.
class StoredLineageReporter {
 public:
  // Call it after `view` has been stored. Returns null if the controller awaits no report.
  static std::unique_ptr<StoredLineageReporter> create(ReplicaHost& host, VolumeId volume,
                                                       const VolumeView& view);

  StoredLineageReporter(ReplicaHost& host, VolumeId volume, const proto::Lineage& lineage);

  void handle_store_progress() {
    if (!is_reported_) send_report_if_durable();
  }
  // Call it periodically, because a report can be lost.
  void send_report_if_durable();
  // The same through the primary of `epoch`.
  void send_reply_if_durable(PeerLink& link, Epoch epoch) const;

 private:
  bool is_durable() const { return host_.get_store().get_durable_position() >= position_; }

  ReplicaHost& host_;
  const StorePosition position_;
  proto::StoredLineage report_;
  bool is_reported_ = false;
};

}  // namespace buddy
