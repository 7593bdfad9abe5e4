#pragma once

#include "control/lineage/lineage_service.h"
#include "control/membership/registrar.h"
#include "control/placement/volume_creator.h"
#include "control/placement/volume_mover.h"
#include "control/restore/volume_confirmer.h"

namespace buddy {

class CellServices;

// Validates an administrative change against the cluster state, and queues its log entries.
class ChangeWriter {
 public:
  // `cells` is null in a cluster of one cell.
  ChangeWriter(LeaderContext& context, VolumeMover& mover, Registrar& registrar,
               VolumeCreator& creator, VolumeConfirmer& confirmer, LineageService& lineages,
               CellServices* cells)
      : context_(context),
        mover_(mover),
        registrar_(registrar),
        creator_(creator),
        confirmer_(confirmer),
        lineages_(lineages),
        cells_(cells) {}

  // The object that `request` changes has no other change in the log queue.
  Result<> queue_change(const proto::AdminRequest& request);
  Result<> finalize_upgrade(const proto::AdminRequest& request, const proto::ClusterStatus& status);

 private:
  Result<> resize_volume(const proto::AdminRequest& request);
  Result<> set_volume_limits(const proto::AdminRequest& request);
  Result<> set_volume_labels(const proto::AdminRequest& request);
  Result<> delete_volume(const proto::AdminRequest& request);
  // Logs what the next volume with the name of `volume` inherits.
  Result<> record_former_clients(const Volume& volume, const proto::VolumeReservation& reservation);
  Result<> change_lineage(const proto::AdminRequest& request);
  Result<> confirm_volume(const proto::AdminRequest& request);
  Result<> confirm_names(const proto::AdminRequest& request);
  Result<> clear_saved_tails(const proto::AdminRequest& request);
  Result<> vouch_for_disks(const proto::AdminRequest& request);
  Result<> set_server_mode(const proto::AdminRequest& request);
  Result<> change_keys(const proto::AdminRequest& request);
  Result<> update_settings(const proto::AdminRequest& request);

  LeaderContext& context_;
  VolumeMover& mover_;
  Registrar& registrar_;
  VolumeCreator& creator_;
  VolumeConfirmer& confirmer_;
  LineageService& lineages_;
  CellServices* const cells_;
};

}  // namespace buddy
