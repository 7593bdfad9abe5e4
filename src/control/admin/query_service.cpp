#include "control/admin/query_service.h"

#include "control/admin/disk_warnings.h"
#include "control/lineage/lineage_queries.h"
#include "control/placement/placement.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr uint32_t kMaxPageSize = 10'000;
constexpr size_t kMaxScannedVolumesPerPage = 100'000;
// A scan takes about 0.1 microseconds per volume, so repeated requests use a few percent of a core.
constexpr Duration kSummaryLifetimePerVolume = 3us;

std::string format_coverage(const SequenceRanges& coverage) {
  std::string text;
  for (const auto& [after, through] : coverage.get_ranges()) {
    text += fmt::format("{}({}, {}]", text.empty() ? "" : " ", after,
                        through == kMaxSequence ? "now" : std::to_string(through));
  }
  return text;
}

std::string_view get_condition_name(const DiskStatus& status) {
  if (!status.is_reachable) return "down";
  switch (status.condition) {
    case proto::CONDITION_HEALTHY:
      return "up";
    case proto::CONDITION_STOPPING:
      return "stopping";
    case proto::CONDITION_SLOW_DISK:
    case proto::CONDITION_HUNG_DISK:
      return "slow";
    case proto::CONDITION_FULL_DISK:
      return "full";
    default:
      return "failed";
  }
}

void add_group(const proto::GroupSummary& part, proto::GroupSummary& total) {
  total.set_server_count(total.server_count() + part.server_count());
  total.set_up_server_count(total.up_server_count() + part.up_server_count());
  total.set_capacity_bytes(total.capacity_bytes() + part.capacity_bytes());
  total.set_reserved_bytes(total.reserved_bytes() + part.reserved_bytes());
  total.set_used_bytes(total.used_bytes() + part.used_bytes());
  total.set_free_bytes(total.free_bytes() + part.free_bytes());
}

void set_reply_error(proto::AdminReply& reply, const Error& error) {
  reply.clear_result();
  reply.set_error_code(to_integer(error.code));
  reply.set_error_message(error.message);
}

}  // namespace

void send_admin_result(ConnectionTable& connections, ConnectionId connection, uint64_t request_id,
                       const Result<>& result) {
  proto::AdminReply reply;
  reply.set_request_id(request_id);
  if (!result) set_reply_error(reply, result.error());
  connections.send_message(connection, FrameType::kAdminReply, reply);
}

Result<const Volume*> find_volume(const ClusterState& state, const std::string& name) {
  const auto entry = state.volume_ids.find(name);
  if (entry != state.volume_ids.end()) return state.volumes.find(entry->second);
  return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_text(name));
}

Result<const ServerRecord*> find_server(const ClusterState& state, const std::string& name) {
  const auto entry = state.servers.find(name);
  if (entry != state.servers.end()) return &entry->second;
  return make_error(ErrorCode::kNotFound, "server {} does not exist", quote_text(name));
}

QueryService::QueryService(Runtime& runtime, const ReplicatedLog& log,
                           const HeartbeatMonitor& monitor, const LeaderSources* leader)
    : runtime_(runtime), log_(log), state_(log.get_state()), monitor_(monitor), leader_(leader) {}

proto::AdminReply QueryService::execute(const proto::AdminRequest& request) {
  proto::AdminReply reply;
  reply.set_request_id(request.request_id());
  if (const Result<> result = fill_reply(request, reply); !result) {
    set_reply_error(reply, result.error());
  }
  return reply;
}

Result<> QueryService::fill_reply(const proto::AdminRequest& request, proto::AdminReply& reply) {
  switch (request.command_case()) {
    case proto::AdminRequest::kListVolumes:
      return list_volumes(request.list_volumes(), *reply.mutable_volume_page());
    case proto::AdminRequest::kShowVolume:
      return find_volume(state_, request.show_volume().name()).map([&](const Volume* volume) {
        *reply.mutable_volume() = describe_volume_in_detail(*volume);
      });
    case proto::AdminRequest::kGetStatus:
      *reply.mutable_status() = get_status();
      return {};
    case proto::AdminRequest::kListServers:
      return list_servers(request.list_servers(), *reply.mutable_server_list());
    case proto::AdminRequest::kGetBudget:
      *reply.mutable_budget() = describe_budget();
      return {};
    case proto::AdminRequest::kUpdateSettings:
      if (request.update_settings().ByteSizeLong() != 0) break;
      *reply.mutable_settings() = state_.settings;
      return {};
    default:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "command {} is unknown or not read-only",
                    static_cast<int>(request.command_case()));
}

VolumeHealth QueryService::get_health(const Volume& volume) const {
  const VolumeHealth health = assess_volume(state_, monitor_, volume, false);
  if (health.state != proto::VOLUME_UNAVAILABLE || leader_ == nullptr) return health;
  if (!leader_->context.volumes_without_candidate.contains(volume.id)) return health;
  return assess_volume(state_, monitor_, volume, true);
}

proto::VolumeDescription QueryService::describe_volume(const Volume& volume,
                                                       const VolumeHealth& health) const {
  const auto get_server_name = [this](DiskId disk) {
    return state_.disks.find(disk)->server->name;
  };
  proto::VolumeDescription description;
  description.set_name(volume.name);
  description.set_id(to_integer(volume.id));
  description.set_size_bytes(volume.size_bytes);
  description.set_epoch(to_integer(volume.epoch));
  description.set_state(health.state);
  description.set_reason(std::string(health.reason));
  description.set_primary(get_server_name(volume.primary));
  description.set_buddy(get_server_name(volume.buddy));
  for (const Copy& copy : volume.copies) {
    if (!volume.is_member(copy.disk)) description.add_retained(get_server_name(copy.disk));
  }
  description.mutable_limits()->set_max_operations_per_second(volume.max_operations_per_second);
  description.mutable_limits()->set_max_bytes_per_second(volume.max_bytes_per_second);
  description.set_preferred_zone(volume.preferred_zone);
  return description;
}

proto::VolumeDescription QueryService::describe_volume_in_detail(const Volume& volume) {
  const VolumeHealth health = get_health(volume);
  proto::VolumeDescription description = describe_volume(volume, health);
  const auto add_copy = [&](DiskId id, const char* role) {
    const Disk& disk = *state_.disks.find(id);
    proto::CopyDescription& copy = *description.add_copies();
    copy.set_server(disk.server->name);
    copy.set_disk(to_integer(id));
    copy.set_zone(disk.server->zone);
    copy.set_role(role);
    copy.set_is_complete(volume.is_complete(id));
    copy.set_is_reachable(monitor_.get_status(disk).is_reachable);
    copy.set_is_lost(disk.is_lost);
    if (const Copy* record = volume.find_copy(id))
      copy.set_coverage(format_coverage(record->coverage));
    if (const proto::CopyDamage* damage = disk.find_damage(volume.id)) {
      copy.set_damaged_block_count(damage->block_count());
      copy.set_first_damaged_offset_bytes(damage->first_block() * kBlockBytes);
    }
  };
  describe_lineage(state_, volume, description);
  add_copy(volume.primary, "primary");
  add_copy(volume.buddy, "buddy");
  for (const Copy& copy : volume.copies) {
    if (!volume.is_member(copy.disk)) add_copy(copy.disk, "retained");
  }
  for (const Copy& copy : volume.lost_copies) {
    if (!volume.is_member(copy.disk)) add_copy(copy.disk, "former");
  }
  if (health.state != proto::VOLUME_HEALTHY && leader_ != nullptr) {
    leader_->planner.describe_volume(volume, description);
  }
  if (description.waiting_for().empty()) description.set_waiting_for(std::string(health.remedy));
  return description;
}

Result<> QueryService::list_volumes(const proto::ListVolumes& request,
                                    proto::VolumePage& page) const {
  const ServerRecord* server = nullptr;
  if (!request.server().empty()) {
    RETURN_IF_ERROR(
        find_server(state_, request.server()).map([&](auto* found) { server = found; }));
  }
  const auto is_on_server = [&](const Copy& copy) {
    return state_.disks.find(copy.disk)->server == server;
  };
  const auto limit = static_cast<int>(
      request.limit() == 0 ? kMaxPageSize : std::min(request.limit(), kMaxPageSize));
  size_t scanned_count = 0;
  for (auto entry = state_.volume_ids.upper_bound(request.after_name());
       entry != state_.volume_ids.end(); ++entry) {
    if (page.volumes_size() == limit || scanned_count++ == kMaxScannedVolumesPerPage) {
      page.set_next_after_name(std::prev(entry)->first);
      break;
    }
    const Volume& volume = *state_.volumes.find(entry->second);
    if (server != nullptr && std::ranges::none_of(volume.copies, is_on_server)) continue;
    const VolumeHealth health = get_health(volume);
    if (request.has_state() && health.state != request.state()) continue;
    *page.add_volumes() = describe_volume(volume, health);
  }
  return {};
}

proto::ServerSummary QueryService::describe_server(const ServerRecord& server) const {
  proto::ServerSummary summary;
  summary.set_name(server.name);
  summary.set_zone(server.zone);
  summary.set_rack(server.rack);
  summary.set_mode(server.mode);
  summary.set_state(server.mode == proto::MODE_REMOVED ? "removed"
                    : server.disks.empty()             ? "down"
                                                       : "up");
  summary.set_disk_count(static_cast<uint32_t>(server.disks.size()));
  for (const DiskId id : server.disks) {
    const Disk& disk = *state_.disks.find(id);
    const DiskStatus& status = monitor_.get_status(disk);
    if (disk.loop_index == 0) summary.set_address(disk.address);
    summary.add_fill_addresses(disk.fill_address);
    if (summary.state() == "up") summary.set_state(std::string(get_condition_name(status)));
    if (!status.is_reachable) {
      summary.set_absent_seconds(to_seconds(runtime_.get_time() - status.change_time));
    }
    summary.set_capacity_bytes(summary.capacity_bytes() + disk.capacity_bytes);
    summary.set_reserved_bytes(summary.reserved_bytes() + disk.reserved_bytes);
    summary.set_used_bytes(summary.used_bytes() + status.used_bytes);
    summary.set_copy_count(summary.copy_count() + disk.volumes.size());
    summary.set_primary_count(summary.primary_count() + disk.primary_count);
  }
  return summary;
}

Result<> QueryService::list_servers(const proto::ListServers& request,
                                    proto::ServerList& list) const {
  if (!request.name().empty()) {
    return find_server(state_, request.name()).map([&](const ServerRecord* server) {
      *list.add_servers() = describe_server(*server);
    });
  }
  for (const auto& [name, server] : state_.servers) *list.add_servers() = describe_server(server);
  return {};
}

proto::ClusterStatus QueryService::get_status() {
  const MonotonicTime now = runtime_.get_time();
  if (now >= summary_expiry_time_) {
    count_volumes();
    summary_expiry_time_ = now + kSummaryLifetimePerVolume * state_.volumes.size();
  }
  proto::ClusterStatus status = volume_summary_;
  *status.mutable_fleet() = describe_fleet();
  *status.mutable_budget() = describe_budget();
  status.mutable_recopy()->set_replay_bytes(state_.replay_bytes);
  status.mutable_recopy()->set_full_copy_bytes(state_.full_copy_bytes);
  status.mutable_traffic()->set_repaired_block_count(state_.repaired_block_count);
  describe_damage(state_, status);

  proto::ControlStatus& control = *status.mutable_control();
  if (leader_ != nullptr) {
    control = leader_->context.counts;
    leader_->traffic.describe_traffic(now, status);
    describe_refusals(leader_->context, status);
    leader_->planner.describe_recovery(status);
  } else {
    status.add_warnings("this controller is a standby, without recovery and traffic figures");
  }
  control.set_leader(state_.leader_name);
  control.set_term(state_.term);
  control.set_log_index(state_.log_index);
  control.set_cluster_id(state_.cluster_id);
  if (log_.is_rolled_back()) {
    status.add_warnings("the control log lacks records that were seen earlier: restore a backup");
  } else if (state_.cluster_id == 0) {
    status.add_warnings("the control log holds no cluster yet");
  }
  return status;
}

void QueryService::count_volumes() {
  std::array<uint64_t, proto::VolumeState_ARRAYSIZE> counts{};
  // The reasons are literals, so their addresses identify them. A few at most occur at a time.
  std::vector<std::pair<const char*, proto::ReasonCount>> reasons;
  state_.volumes.visit_values([&](const Volume& volume) {
    const VolumeHealth health = get_health(volume);
    ++counts[health.state];
    if (health.state == proto::VOLUME_HEALTHY) return;
    auto entry = std::ranges::find(reasons, health.reason.data(),
                                   [](const auto& reason) { return reason.first; });
    if (entry == reasons.end()) {
      entry = reasons.emplace(entry, health.reason.data(), proto::ReasonCount());
      entry->second.set_state(health.state);
      entry->second.set_reason(std::string(health.reason));
      entry->second.set_example_volume(volume.name);
    }
    entry->second.set_volume_count(entry->second.volume_count() + 1);
  });
  std::ranges::stable_sort(reasons, std::greater(), [](const auto& reason) {
    return std::pair(reason.second.state(), reason.second.volume_count());
  });
  volume_summary_.Clear();
  volume_summary_.mutable_volumes()->set_healthy(counts[proto::VOLUME_HEALTHY]);
  volume_summary_.mutable_volumes()->set_degraded(counts[proto::VOLUME_DEGRADED]);
  volume_summary_.mutable_volumes()->set_unavailable(counts[proto::VOLUME_UNAVAILABLE]);
  for (auto& reason : reasons) *volume_summary_.add_reasons() = std::move(reason.second);
}

proto::GroupSummary QueryService::describe_fleet() const {
  std::map<std::string_view, std::map<std::string_view, proto::GroupSummary>> racks_by_zone;
  for (const auto& [name, server] : state_.servers) {
    if (server.mode == proto::MODE_REMOVED) continue;
    proto::GroupSummary group;
    bool is_up = !server.disks.empty();
    for (const DiskId id : server.disks) {
      const Disk& disk = *state_.disks.find(id);
      const DiskStatus& status = monitor_.get_status(disk);
      is_up = is_up && monitor_.is_alive(disk);
      group.set_capacity_bytes(group.capacity_bytes() + disk.capacity_bytes);
      group.set_reserved_bytes(group.reserved_bytes() + disk.reserved_bytes);
      group.set_used_bytes(group.used_bytes() + status.used_bytes);
      if (!monitor_.is_alive(disk) || server.mode != proto::MODE_ACTIVE) continue;
      group.set_free_bytes(group.free_bytes() +
                           compute_reservable_bytes(state_.settings, disk, status));
    }
    group.set_server_count(1);
    group.set_up_server_count(is_up ? 1 : 0);
    add_group(group, racks_by_zone[server.zone][server.rack]);
  }
  proto::GroupSummary fleet;
  for (auto& [zone_name, racks] : racks_by_zone) {
    proto::GroupSummary& zone = *fleet.add_groups();
    zone.set_name(std::string(zone_name));
    for (auto& [rack_name, rack] : racks) {
      rack.set_name(std::string(rack_name));
      add_group(rack, zone);
      *zone.add_groups() = std::move(rack);
    }
    add_group(zone, fleet);
  }
  return fleet;
}

proto::BudgetStatus QueryService::describe_budget() {
  proto::BudgetStatus budget;
  budget.set_server_bytes_per_second(state_.settings.server_bytes_per_second());
  budget.set_rack_bytes_per_second(state_.settings.rack_bytes_per_second());
  budget.set_zone_bytes_per_second(state_.settings.zone_bytes_per_second());
  if (leader_ != nullptr) leader_->planner.describe_budget_use(budget);
  return budget;
}

}  // namespace buddy
