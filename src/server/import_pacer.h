#pragma once

#include "replication/lineage/snapshot_import.h"
#include "server/leased_pacer.h"
#include "server/server_options.h"

namespace buddy {

// Holds the leader's last ImportOrder, and paces it by the flow from this disk to itself.
class ImportPacer final : public ImportLease {
 public:
  ImportPacer(Runtime& runtime, const ServerOptions& options, DiskId disk)
      : runtime_(runtime), options_(options), pacer_(disk) {}

  void handle_message(const proto::ControllerMessage& message);
  bool may_import(VolumeId volume, Epoch epoch) const {
    return VolumeId{order_.volume()} == volume && Epoch{order_.epoch()} == epoch && get_rate() > 0;
  }

  std::unique_ptr<SnapshotClient> create_source_client() override;
  uint64_t get_rate() const override { return pacer_.get_rate(runtime_.get_time()); }
  Duration try_consume(uint64_t size_bytes) override;

 private:
  Runtime& runtime_;
  const ServerOptions& options_;
  proto::ImportOrder order_;
  LeasedPacer pacer_;
};

}  // namespace buddy
