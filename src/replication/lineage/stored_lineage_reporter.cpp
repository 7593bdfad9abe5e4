#include "replication/lineage/stored_lineage_reporter.h"

#include "rpc/lineage.h"

namespace buddy {

std::unique_ptr<StoredLineageReporter> StoredLineageReporter::create(ReplicaHost& host,
                                                                     VolumeId volume,
                                                                     const VolumeView& view) {
  if (!has_unreplicated_change(view.get_lineage()) ||
      !view.has_member(host.get_store().get_disk_id())) {
    return nullptr;
  }
  return std::make_unique<StoredLineageReporter>(host, volume, view.get_lineage());
}

StoredLineageReporter::StoredLineageReporter(ReplicaHost& host, VolumeId volume,
                                             const proto::Lineage& lineage)
    : host_(host), position_(host.get_store().get_position()) {
  report_.set_volume(to_integer(volume));
  report_.set_decided_sequence(get_settled_sequence(lineage));
  report_.set_has_copied_parent(lineage.has_copied_parent());
  host.notify_when_durable(volume);
}

void StoredLineageReporter::send_report_if_durable() {
  if (!is_durable() || host_.get_control_session() == 0) return;
  *host_.get_control_batch().add_stored_lineages() = report_;
  is_reported_ = true;
}

void StoredLineageReporter::send_reply_if_durable(PeerLink& link, Epoch epoch) const {
  if (!is_durable()) return;
  link.send(ForwardedViewReply{VolumeId{report_.volume()}, epoch, report_.decided_sequence(),
                               report_.has_copied_parent() ? 1U : 0U});
}

}  // namespace buddy
