#pragma once

#include <gmock/gmock.h>

#include "client/snapshot_client.h"
#include "replication/disk_scheduler.h"
#include "replication/replica_host.h"

namespace buddy {

class MockHost : public ReplicaHost {
 public:
  MOCK_METHOD(uint64_t, get_incarnation, (), (const, override));
  ClusterVersion get_cluster_version() const override { return kReleaseVersions.max; }
  MOCK_METHOD(SnapshotClient&, get_snapshot_client, (), (override));
  MOCK_METHOD(ImportLease*, find_import_lease, (VolumeId, Epoch), (override));
  MOCK_METHOD(Runtime&, get_runtime, (), (override));
  MOCK_METHOD(Store&, get_store, (), (override));
  MOCK_METHOD(DiskScheduler&, get_disk_scheduler, (), (override));
  MOCK_METHOD(BlockRepairer&, get_repairer, (), (override));
  MOCK_METHOD(DamageTracker&, get_damage_tracker, (), (override));
  MOCK_METHOD(VolumeView, get_view, (VolumeId), (const, override));
  MOCK_METHOD(proto::ServerCondition, get_condition, (), (const, override));
  MOCK_METHOD(SpaceShortage, get_space_shortage, (), (const, override));
  ServerAdvice get_advice(VolumeId /*volume*/, MonotonicTime /*now*/) const override { return {}; }
  void record_stored_write(VolumeId /*volume*/, uint64_t /*size_bytes*/) override {}
  bool try_claim_fill_space(VolumeId /*volume*/, uint64_t /*size_bytes*/) override { return true; }
  MOCK_METHOD(std::shared_ptr<PeerLink>, get_link, (DiskId), (override));
  MOCK_METHOD(proto::ServerMessage&, get_control_batch, (), (override));
  MOCK_METHOD(void, expedite_control_batch, (), (override));
  MOCK_METHOD(bool, is_mass_failover, (), (const, override));
  MOCK_METHOD(uint64_t, get_control_session, (), (const, override));
  MOCK_METHOD(void, notify_when_durable, (VolumeId), (override));
  MOCK_METHOD(void, notify_when_writable, (VolumeId), (override));
  MOCK_METHOD(void, retire_disk, (const std::string&), (override));
  MOCK_METHOD(void, send_reply, (const PendingRequest&, ClientReply, Buffer), (override));
  MOCK_METHOD(ClientDirectory&, get_clients, (), (override));
};

}  // namespace buddy
