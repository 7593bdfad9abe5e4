#pragma once

#include <functional>
#include <memory>

#include "client/snapshot_client.h"
#include "health/load_meter.h"
#include "replication/disk_scheduler.h"
#include "replication/repair/damage_tracker.h"
#include "replication/repair/scrubber.h"
#include "replication/replica_table.h"
#include "replication/volume_sweep.h"
#include "server/client_sessions.h"
#include "server/control_session.h"
#include "server/copy_checker.h"
#include "server/copy_reporter.h"
#include "server/disk_monitor.h"
#include "server/export_pacer.h"
#include "server/fill_receiver.h"
#include "server/fill_sender.h"
#include "server/gateway_reporter.h"
#include "server/import_pacer.h"
#include "server/link_table.h"
#include "server/path_prober.h"
#include "server/performance_meter.h"
#include "server/revocation_archive.h"
#include "server/revocation_tracker.h"
#include "server/spare_space_monitor.h"
#include "server/test_load.h"

namespace buddy {

// Everything that runs on one open store. It connects the replicas to the links, the clients, the
// controller and the fills, and drives their periodic work from one timer.
class DiskService final : private ReplicaHost {
 public:
  using RejectionHandler = std::function<void(StoreDisposal, const std::string& reason)>;

  // `on_rejected` must not destroy this object before returning. The store must run no callback
  // after this object's destruction.
  DiskService(Runtime& runtime, const ServerOptions& options, Store& store,
              RejectionHandler on_rejected);

  void accept_stream(std::unique_ptr<Stream> stream);
  void accept_fill_stream(std::unique_ptr<Stream> stream);

  // Asks the partners to replace this server.
  void start_handover();
  // No role remains that a partner could still take.
  bool is_handover_finished() const;

  void collect_metrics(MetricList& metrics) const;

 private:
  Runtime& get_runtime() override { return runtime_; }
  Store& get_store() override { return store_; }
  DiskScheduler& get_disk_scheduler() override { return disk_scheduler_; }
  ServerAdvice get_advice(VolumeId volume, MonotonicTime now) const override {
    ServerAdvice advice = disk_scheduler_.get_advice(volume, now);
    advice.is_processor_busy = is_processor_busy_ ? 1 : 0;
    return advice;
  }
  SnapshotClient& get_snapshot_client() override { return *snapshot_client_; }
  ImportLease* find_import_lease(VolumeId volume, Epoch epoch) override {
    return import_pacer_.may_import(volume, epoch) ? &import_pacer_ : nullptr;
  }
  BlockRepairer& get_repairer() override { return repairer_; }
  DamageTracker& get_damage_tracker() override { return damage_; }
  VolumeView get_view(VolumeId volume) const override;
  proto::ServerCondition get_condition() const override { return condition_; }
  SpaceShortage get_space_shortage() const override { return spare_space_.get_shortage(); }
  void record_stored_write(VolumeId volume, uint64_t size_bytes) override {
    spare_space_.record_change(volume);
    spare_space_.record_write(volume, size_bytes);
  }
  bool try_claim_fill_space(VolumeId volume, uint64_t size_bytes) override;
  std::shared_ptr<PeerLink> get_link(DiskId peer) override { return links_.get_link(peer); }
  proto::ServerMessage& get_control_batch() override { return control_.get_batch(); }
  void expedite_control_batch() override { control_.expedite_batch(); }
  uint64_t get_incarnation() const override { return control_.get_incarnation(); }
  ClusterVersion get_cluster_version() const override { return control_.get_cluster_version(); }
  bool is_mass_failover() const override { return control_.is_mass_failover(); }
  uint64_t get_control_session() const override { return control_.get_session(); }
  void notify_when_durable(VolumeId volume) override { replicas_.notify_when_durable(volume); }
  void notify_when_writable(VolumeId volume) override { replicas_.notify_when_writable(volume); }
  void retire_disk(const std::string& reason) override;
  void send_reply(const PendingRequest& request, ClientReply reply, Buffer payload) override;
  ClientDirectory& get_clients() override { return clients_; }

  void reject_store(StoreDisposal disposal, const std::string& reason);
  RevocationTracker::Handlers make_revocation_handlers();
  LinkContext make_link_context();
  ControlSession::Handlers make_control_handlers();
  void route_connection(std::unique_ptr<Connection> connection, const Frame& first_frame);
  void handle_controller_message(const proto::ControllerMessage& message);
  void schedule_poll() { poll_sweep_.request_sweep(); }
  void run_periodic_work();
  void update_fill_port();
  PerformanceMeter::Totals read_performance_totals() const;
  void report_statistics();
  void update_condition();

  Runtime& runtime_;
  const ServerOptions& options_;
  Store& store_;
  RejectionHandler on_rejected_;
  proto::ServerCondition condition_ = proto::CONDITION_HEALTHY;
  bool is_stopping_ = false;
  bool is_recopy_paused_ = true;
  bool is_processor_busy_ = false;
  uint64_t tick_count_ = 0;
  Duration reported_busy_time_ = runtime_.get_busy_time();

  AddressBook addresses_;
  DiskMonitor disk_monitor_;
  TrafficStatistics statistics_{runtime_.get_time()};
  PerformanceMeter performance_{read_performance_totals()};
  std::optional<proto::Deviation> suspicion_;
  ForegroundBaseline baseline_;
  VolumeSweep poll_sweep_;
  LoadMeter load_meter_;
  KeyAdmission admission_;
  RevocationTracker revocations_{make_revocation_handlers()};
  RevocationArchive revocation_archive_{runtime_, options_.store_path + ".revocations"};
  LinkTable links_;
  TestLoad test_load_{runtime_, store_, links_};
  ClientSessions clients_;
  ControlSession control_;
  DiskScheduler disk_scheduler_{runtime_};
  BlockRepairer repairer_;
  DamageTracker damage_;
  std::unique_ptr<SnapshotClient> snapshot_client_ =
      create_snapshot_client(runtime_, {.controller_addresses = options_.controller_addresses,
                                        .credential = options_.credential,
                                        .io_timeout = kServerHoldTimeout,
                                        .ignores_rate_limits = true,
                                        .reads_snapshots_from_buddies = true});
  ImportPacer import_pacer_{runtime_, options_, store_.get_disk_id()};
  ExportPacer export_pacer_{*this, clients_};
  ReplicaTable replicas_;
  SpareSpaceMonitor spare_space_{
      store_, replicas_, [this] { links_.set_space_shortage(spare_space_.get_shortage()); }};
  FillSender fill_sender_;
  FillReceiver fill_receiver_;
  Scrubber scrubber_;
  CopyChecker copy_checker_{*this, options_.store_path};
  CopyReporter copy_reporter_;
  GatewayReporter gateway_reporter_{*this, replicas_};
  PathProber path_prober_{*this, replicas_, links_};
  Acceptor acceptor_;
  Acceptor fill_acceptor_;
};

}  // namespace buddy
