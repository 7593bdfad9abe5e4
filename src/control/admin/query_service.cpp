#include "control/admin/query_service.h"

#include <cctype>

#include "common/suggestion.h"
#include "control/admin/disk_warnings.h"
#include "control/admin/retirement_check.h"
#include "control/admin/stop_check.h"
#include "control/admin/waiting_disks.h"
#include "control/cells/cell_services.h"
#include "control/lineage/lineage_queries.h"
#include "control/membership/cluster_version.h"
#include "control/outliers/outlier_service.h"
#include "control/restore/restore_guards.h"
#include "control/restore/substitute_names.h"
#include "control/space/space_warnings.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr uint32_t kMaxPageSize = 10'000;
constexpr size_t kMaxSuggestionCandidates = 400;
// Keeps a filtered page from occupying the leader for more than a few milliseconds.
constexpr size_t kMaxScannedVolumesPerPage = kMaxPageSize;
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

std::string_view get_condition_name(Presence presence, const DiskStatus& status) {
  if (presence == Presence::kDisconnected) return "disconnected";
  if (presence != Presence::kUp) return presence == Presence::kDown ? "down" : "unknown";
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

// Compares `name` with its neighbours only, so that a typo never costs a scan of all volumes.
template <typename Map>
std::string suggest_key(const Map& entries, const std::string& name) {
  auto entry = entries.lower_bound(name);
  for (size_t count = 0; count < kMaxSuggestionCandidates / 2 && entry != entries.begin(); ++count)
    --entry;
  std::vector<std::string_view> names;
  for (; entry != entries.end() && names.size() < kMaxSuggestionCandidates; ++entry)
    names.push_back(entry->first);
  return suggest_name(name, names);
}

bool contains_ignoring_case(std::string_view text, std::string_view part) {
  const auto to_lower = [](unsigned char character) { return std::tolower(character); };
  return part.empty() || !std::ranges::search(text, part, {}, to_lower, to_lower).empty();
}

size_t get_page_size(uint32_t limit) {
  return limit == 0 ? kMaxPageSize : std::min(limit, kMaxPageSize);
}

void set_reply_error(proto::AdminReply& reply, const Error& error) {
  reply.clear_result();
  reply.set_error_code(to_integer(error.code));
  reply.set_error_message(error.message);
}

bool is_rollback_blocked_by_space(const ClusterState& state, const LedgerSource& get_ledger,
                                  const Volume& volume) {
  const proto::Lineage& lineage = volume.get_lineage();
  if (!lineage.has_rollback() || lineage.rollback().needs_space()) return false;
  return std::ranges::any_of(volume.copies, [&](const Copy& copy) {
    return volume.is_member(copy.disk) &&
           !get_ledger(*state.disks.find(copy.disk)).can_store(&copy, 0);
  });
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
  RETURN_IF_ERROR(check_name_confirmed(state, name));
  return make_error(ErrorCode::kNotFound, "volume {} does not exist{}", quote_text(name),
                    suggest_key(state.volume_ids, name));
}

Result<const ServerRecord*> find_server(const ClusterState& state, const std::string& name) {
  const auto entry = state.servers.find(name);
  if (entry != state.servers.end()) return &entry->second;
  return make_error(ErrorCode::kNotFound, "server {} does not exist{}", quote_text(name),
                    suggest_key(state.servers, name));
}

QueryService::QueryService(const Sources& sources, const LeaderSources* leader)
    : runtime_(sources.runtime),
      state_(sources.log.get_state()),
      monitor_(sources.monitor),
      presence_(sources.presence),
      processes_(sources.processes),
      connections_(sources.connections),
      leader_(leader) {}

void QueryService::refresh_presence() {
  presence_.refresh(leader_ != nullptr ? &leader_->traffic : nullptr);
}

proto::AdminReply QueryService::execute(const proto::AdminRequest& request) {
  proto::AdminReply reply;
  reply.set_request_id(request.request_id());
  refresh_presence();
  if (const Result<> result = fill_reply(request, reply); !result) {
    set_reply_error(reply, result.error());
  }
  return reply;
}

Result<> QueryService::fill_reply(const proto::AdminRequest& request, proto::AdminReply& reply) {
  switch (request.command_case()) {
    case proto::AdminRequest::kListVolumes:
      return list_volumes(request.list_volumes(), *reply.mutable_volume_page());
    case proto::AdminRequest::kTopVolumes:
      list_top_volumes(request.top_volumes(), *reply.mutable_volume_page());
      return {};
    case proto::AdminRequest::kShowVolume:
      return find_volume(state_, request.show_volume().name()).map([&](const Volume* volume) {
        *reply.mutable_volume() = describe_volume_in_detail(*volume);
      });
    case proto::AdminRequest::kGetStatus:
      *reply.mutable_status() = get_status();
      return {};
    case proto::AdminRequest::kListServers:
      return list_servers(request.list_servers(), *reply.mutable_server_list());
    case proto::AdminRequest::kListWaitingDisks:
      *reply.mutable_waiting_disks() = list_waiting_disks(state_, presence_, leader_->confirmer);
      return {};
    case proto::AdminRequest::kFindGateway:
      return processes_.find_gateway(request.find_gateway().name())
          .map(
              [&](proto::ProcessStatus gateway) { *reply.mutable_gateway() = std::move(gateway); });
    case proto::AdminRequest::kGetUpgradeStatus:
      if (leader_ == nullptr) break;
      *reply.mutable_upgrade_status() = describe_upgrade(leader_->context, get_status());
      // Only a finalization needs every cell.
      if (leader_->cells != nullptr)
        static_cast<void>(leader_->cells->add_other_cells(*reply.mutable_upgrade_status()));
      return {};
    case proto::AdminRequest::kListCells:
      if (leader_ == nullptr) break;
      *reply.mutable_cell_list() =
          find_registry(leader_->cells).map(&CellRegistry::list_cells).value_or(proto::CellList());
      return {};
    case proto::AdminRequest::kLocateVolumes:
      if (leader_ == nullptr) break;
      return locate_volumes(request.locate_volumes(), *reply.mutable_referrals());
    case proto::AdminRequest::kCheckStop:
      if (leader_ == nullptr) break;
      return judge_stop(request.check_stop()).map([&](proto::StopVerdict verdict) {
        *reply.mutable_stop_verdict() = std::move(verdict);
      });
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
  const Stall stall =
      leader_ != nullptr ? leader_->volumes.get_stall(volume, runtime_.get_time()) : Stall::kNone;
  const VolumeHealth health = assess_volume(state_, presence_, volume, false, stall);
  if (health.state == proto::VOLUME_UNAVAILABLE && leader_ != nullptr &&
      leader_->context.grants.lacks_candidate(volume.id)) {
    return assess_volume(state_, presence_, volume, true, stall);
  }
  if (health.state != proto::VOLUME_UNAVAILABLE && health.state != proto::VOLUME_UNKNOWN &&
      is_rollback_blocked_by_space(state_, get_ledger_, volume)) {
    return {proto::VOLUME_UNAVAILABLE, "its rollback waits, because a member has no space for it",
            "free space on both members, the return of an absent member, or a server with spare "
            "space",
            /*is_recovery_blocked=*/true};
  }
  const Volume* parent = volume.get_lineage().has_parent() ? find_parent(state_, volume) : nullptr;
  return parent != nullptr ? include_parent_health(health, get_health(*parent)) : health;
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
  description.mutable_labels()->Assign(volume.labels.begin(), volume.labels.end());
  description.set_source_snapshot_id(volume.source_snapshot_id);
  description.set_is_named_like_import(volume.name.starts_with(kImportPrefix) &&
                                       !volume.get_lineage().has_import());
  description.set_snapshot_reserved_bytes(volume.get_lineage().snapshot_bytes());
  description.set_snapshot_held_bytes(volume.get_lineage().held_bytes());
  if (leader_ != nullptr)
    leader_->volumes.describe_volume(volume, runtime_.get_time(), description);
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
  describe_damaged_exports(state_, volume, description);
  add_copy(volume.primary, "primary");
  add_copy(volume.buddy, "buddy");
  for (const Copy& copy : volume.copies) {
    if (!volume.is_member(copy.disk)) add_copy(copy.disk, "retained");
  }
  for (const Copy& copy : volume.lost_copies) {
    if (!volume.is_member(copy.disk)) add_copy(copy.disk, "former");
  }
  if (const Disk* disk = state_.disks.find(volume.leaving_disk))
    description.set_moving_from(disk->server->name);
  const bool has_plan = health.state != proto::VOLUME_HEALTHY || volume.leaving_disk != DiskId{} ||
                        volume.get_lineage().has_parent();
  if (has_plan && !health.is_recovery_blocked && leader_ != nullptr) {
    leader_->planner.describe_volume(volume, description);
  }
  if (description.waiting_for().empty()) description.set_waiting_for(std::string(health.remedy));
  return description;
}

Result<> QueryService::list_volumes(const proto::ListVolumes& request,
                                    proto::VolumePage& page) const {
  RETURN_IF_ERROR(validate_labels(request.labels()));
  const ServerRecord* server = nullptr;
  if (!request.server().empty()) {
    RETURN_IF_ERROR(
        find_server(state_, request.server()).map([&](auto* found) { server = found; }));
  }
  const auto is_on_server = [&](const Copy& copy) {
    return state_.disks.find(copy.disk)->server == server;
  };
  page.set_may_lack_volumes(state_.is_restore_unconfirmed);
  const auto limit = static_cast<int>(get_page_size(request.limit()));
  size_t scanned_count = 0;
  for (auto entry = state_.volume_ids.upper_bound(request.after_name());
       entry != state_.volume_ids.end(); ++entry) {
    if (page.volumes_size() == limit || scanned_count++ == kMaxScannedVolumesPerPage) {
      page.set_next_after_name(std::prev(entry)->first);
      break;
    }
    if (!contains_ignoring_case(entry->first, request.name_part())) continue;
    const Volume& volume = *state_.volumes.find(entry->second);
    if (server != nullptr && std::ranges::none_of(volume.copies, is_on_server)) continue;
    if (!std::ranges::includes(volume.labels, request.labels())) continue;
    const VolumeHealth health = get_health(volume);
    if (request.has_state() && health.state != request.state()) continue;
    if (request.excludes_healthy() && health.state == proto::VOLUME_HEALTHY) continue;
    if (!request.gateway().empty()) {
      const std::optional<bool> is_attached =
          leader_ == nullptr ? std::nullopt
                             : leader_->gateways.is_attached(volume, request.gateway());
      if (!is_attached) page.set_unreported_count(page.unreported_count() + 1);
      if (!is_attached.value_or(false)) continue;
    }
    *page.add_volumes() = describe_volume(volume, health);
  }
  return {};
}

Result<proto::StopVerdict> QueryService::judge_stop(const proto::CheckStop& request) {
  // A client need not reach this controller.
  const auto is_in_use = [this](const Volume& volume) {
    return !leader_->subscriptions.get_connections(volume.id).empty() ||
           leader_->volumes.get_request_rate(volume.id, runtime_.get_time()) > 0;
  };
  return check_stop(
      {leader_->context, presence_, processes_, leader_->paths, get_leaderless_status(),
       std::bind_front(&QueryService::get_health, this), is_in_use},
      request);
}

Result<> QueryService::locate_volumes(const proto::LocateVolumes& request,
                                      proto::NameReferrals& list) const {
  RETURN_IF_ERROR(find_registry(leader_->cells));
  if (request.names().size() > static_cast<int>(kMaxPageSize)) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} names, expected at most {}",
                      request.names_size(), kMaxPageSize);
  }
  for (const std::string& name : request.names()) {
    const Result<std::optional<CellId>> cell = locate_name(state_.directory, name);
    if (!cell && cell.error().code == ErrorCode::kNotFound) continue;
    if (!cell) {
      return make_error(ErrorCode::kAlreadyExists, "{}, and select one with --cell",
                        cell.error().message);
    }
    set_referral(*list.add_referrals(), name, *cell);
  }
  return {};
}

void QueryService::list_top_volumes(const proto::TopVolumes& request,
                                    proto::VolumePage& page) const {
  if (leader_ == nullptr) return;
  for (const Volume* volume : leader_->volumes.find_top_volumes(
           request.order(), get_page_size(request.limit()), runtime_.get_time())) {
    *page.add_volumes() = describe_volume(*volume, get_health(*volume));
  }
}

std::string_view QueryService::get_server_state(const ServerRecord& server) const {
  if (server.mode == proto::MODE_REMOVED) return "removed";
  for (const DiskId id : server.disks) {
    const Disk& disk = *state_.disks.find(id);
    const auto name = get_condition_name(presence_.get_presence(disk), monitor_.get_status(disk));
    if (name != "up") return name;
  }
  return server.disks.empty() ? "down" : "up";
}

proto::ServerSummary QueryService::describe_server(const ServerRecord& server) const {
  proto::ServerSummary summary;
  summary.set_name(server.name);
  summary.set_zone(server.zone);
  summary.set_rack(server.rack);
  summary.set_physical_host(server.physical_host);
  summary.set_mode(server.mode);
  summary.set_state(std::string(get_server_state(server)));
  summary.set_disk_count(static_cast<uint32_t>(server.disks.size()));
  for (const DiskId id : server.disks) {
    const Disk& disk = *state_.disks.find(id);
    const DiskStatus& status = monitor_.get_status(disk);
    if (disk.loop_index == 0) summary.set_address(disk.address);
    summary.add_fill_addresses(disk.fill_address);
    const std::string* version = leader_ != nullptr ? leader_->traffic.find_version(id) : nullptr;
    if (version != nullptr) summary.set_version(*version);
    if (!status.is_reachable) {
      summary.set_absent_seconds(to_seconds(runtime_.get_time() - status.change_time));
    }
    summary.set_capacity_bytes(summary.capacity_bytes() + get_ledger_(disk).get_capacity_bytes());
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
      if (leader_ == nullptr || server->mode == proto::MODE_ACTIVE ||
          list.servers(0).copy_count() != 0) {
        return;
      }
      const Result<> result = check_drained(leader_->context, leader_->confirmer, *server);
      if (!result) list.set_drain_wait_reason(result.error().message);
    });
  }
  for (const auto& [name, server] : state_.servers) *list.add_servers() = describe_server(server);
  return {};
}

proto::ClusterStatus QueryService::get_status() {
  refresh_presence();
  const MonotonicTime now = runtime_.get_time();
  if (now >= summary_expiry_time_) {
    count_volumes();
    describe_snapshot_space(state_, get_ledger_, volume_summary_);
    summary_expiry_time_ = now + kSummaryLifetimePerVolume * state_.volumes.size();
  }
  proto::ClusterStatus status = volume_summary_;
  *status.mutable_fleet() = describe_fleet();
  *status.mutable_budget() = describe_budget();
  status.mutable_recopy()->set_replay_bytes(state_.replay_bytes);
  status.mutable_recopy()->set_full_copy_bytes(state_.full_copy_bytes);
  status.mutable_traffic()->set_repaired_block_count(state_.repaired_block_count);
  describe_damage(state_, status);
  describe_restarts(state_, volume_evidence_.awaited_servers, status);
  describe_blocked_volumes(status);

  if (leader_ != nullptr) {
    *status.mutable_control() = leader_->context.counts;
    leader_->traffic.describe_traffic(state_.settings, now, status);
    describe_refusals(leader_->registrar, status);
    if (const Result<> result = leader_->log_verifier.check_log(); !result)
      add_finding(status, proto::VERDICT_CRITICAL, "log_unverified", result.error().message);
    leader_->outliers.add_findings(status);
    leader_->planner.describe_recovery(status);
    describe_quarantined_space(state_, monitor_, get_ledger_, status);
    describe_overcommitted_space(state_, monitor_, get_ledger_, status);
    describe_file_system_space(state_, monitor_, status);
    if (leader_->cells != nullptr) leader_->cells->add_findings(status);
  }
  status.mutable_control()->set_leader(state_.leader_name);
  HealthEvidence evidence = describe_control_plane(status);
  add_server_evidence(evidence);
  count_versions(status);
  assess_cluster(evidence, status);
  return status;
}

proto::ClusterStatus QueryService::get_leaderless_status() {
  refresh_presence();
  proto::ClusterStatus status;
  HealthEvidence evidence = describe_control_plane(status);
  evidence.has_leader = false;
  assess_cluster(evidence, status);
  return status;
}

void QueryService::describe_cell(proto::CellReport& report) {
  const proto::ClusterStatus status = get_leaderless_status();
  if (!presence_.is_starting())
    *report.mutable_upgrade() = describe_upgrade(leader_->context, status);
  const proto::GroupSummary fleet = describe_fleet();
  proto::CellLoad& load = *report.mutable_load();
  load.set_server_count(fleet.server_count());
  load.set_up_server_count(fleet.up_server_count());
  load.set_capacity_bytes(fleet.capacity_bytes());
  load.set_free_bytes(fleet.free_bytes());
  load.set_volume_count(state_.volumes.size());
}

HealthEvidence QueryService::describe_control_plane(proto::ClusterStatus& status) const {
  proto::ControlStatus& control = *status.mutable_control();
  control.set_term(state_.term);
  control.set_log_index(state_.log_index);
  control.set_cluster_id(state_.cluster_id);
  control.set_cell(to_integer(state_.get_cell()));
  status.set_cluster_version(state_.cluster_version);
  processes_.describe_processes(status);
  HealthEvidence evidence = volume_evidence_;
  evidence.is_starting = presence_.is_starting();
  evidence.is_log_slow = leader_ != nullptr && leader_->context.log.is_slow();
  if (leader_ != nullptr) {
    // Servers that have seen a later term do not even register.
    evidence.may_replace_lost_cluster =
        (state_.volume_ids.empty() &&
         leader_->context.log.get_highest_known_term() > state_.term) ||
        leader_->registrar.count_foreign_servers() >= std::max<size_t>(state_.servers.size(), 1);
  }
  evidence.are_processes_known = processes_.are_processes_known();
  evidence.has_library_client = processes_.has_library_client();
  evidence.version_refusal = connections_.get_version_refusal();
  return evidence;
}

void QueryService::add_server_evidence(HealthEvidence& evidence) const {
  // By host_index, for its emptiest disk. The second largest is the most that fits on two hosts.
  std::vector<uint64_t> largest_free_bytes(std::max<size_t>(state_.host_indexes.size(), 2));
  for (const auto& [name, server] : state_.servers) {
    const std::string_view state = get_server_state(server);
    if (state != "up" && state != "removed")
      evidence.troubled_servers.push_back(describe_server(server));
    if (state != "removed") evidence.physical_hosts.insert(server.physical_host);
    uint64_t& free_bytes = largest_free_bytes[server.host_index];
    for (const DiskId id : server.disks) {
      const Disk& disk = *state_.disks.find(id);
      if (!monitor_.is_alive(disk) || server.mode != proto::MODE_ACTIVE) continue;
      evidence.usable_capacity_bytes += disk.capacity_bytes;
      evidence.largest_disk_bytes = std::max(evidence.largest_disk_bytes, disk.capacity_bytes);
      free_bytes = std::max(free_bytes, get_ledger_(disk).get_reservable_bytes());
    }
  }
  std::ranges::sort(largest_free_bytes, std::greater());
  evidence.largest_new_volume_bytes = largest_free_bytes[1];
}

void QueryService::count_versions(proto::ClusterStatus& status) const {
  std::map<std::pair<std::string_view, std::string_view>, uint32_t> counts;
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.state() == "down" || process.state() == "waiting") continue;
    ++counts[{process.role(), process.version()}];
  }
  for (const auto& [name, server] : state_.servers) {
    if (server.disks.empty() ||
        !monitor_.get_status(*state_.disks.find(server.disks[0])).is_reachable)
      continue;
    const std::string* version =
        leader_ != nullptr ? leader_->traffic.find_version(server.disks[0]) : nullptr;
    ++counts[{"server", version != nullptr ? std::string_view(*version) : "unknown"}];
  }
  for (const auto& [key, count] : counts) {
    proto::VersionCount& entry = *status.add_versions();
    entry.set_role(std::string(key.first));
    entry.set_version(std::string(key.second));
    entry.set_process_count(count);
  }
}

void QueryService::count_volumes() {
  std::array<uint64_t, proto::VolumeState_ARRAYSIZE> counts{};
  HealthEvidence& evidence = volume_evidence_ = {.smallest_volume_bytes = UINT64_MAX};
  // The reasons are literals, so their addresses identify them. A few at most occur at a time.
  std::vector<std::pair<const char*, proto::ReasonCount>> reasons;
  // By zone. An absent disk counts, because it may return.
  std::vector<uint64_t> largest_reservable_bytes(state_.zone_names.size());
  for (const Disk* disk : state_.disks_by_index) {
    if (disk->is_lost || disk->server->mode != proto::MODE_ACTIVE) continue;
    uint64_t& bytes = largest_reservable_bytes[disk->server->zone_index];
    bytes = std::max(bytes, get_ledger_(*disk).get_reservable_bytes());
  }
  const auto fits_in_other_zone = [&](const Volume& volume, size_t own_zone_index) {
    for (size_t index = 0; index < largest_reservable_bytes.size(); ++index) {
      if (index != own_zone_index && largest_reservable_bytes[index] >= volume.get_reserved_bytes())
        return true;
    }
    return false;
  };
  uint64_t pending_zone_move_count = 0;
  state_.volumes.visit_values([&](const Volume& volume) {
    const VolumeHealth health = get_health(volume);
    ++counts[health.state];
    evidence.smallest_volume_bytes = std::min(evidence.smallest_volume_bytes, volume.size_bytes);
    const ServerRecord& primary = *state_.disks.find(volume.primary)->server;
    const ServerRecord& buddy = *state_.disks.find(volume.buddy)->server;
    if (state_.has_members_on_one_host(volume) && evidence.same_host_volume_count++ == 0) {
      evidence.same_host_example = fmt::format("{} on {} and {} of {}", volume.name, primary.name,
                                               buddy.name, primary.physical_host);
    }
    if (primary.zone_index == buddy.zone_index && evidence.same_zone_volume_count++ == 0) {
      evidence.same_zone_example =
          fmt::format("{} on {} and {}", volume.name, primary.name, buddy.name);
    }
    if (primary.zone_index == buddy.zone_index && state_.settings.is_rebalance_enabled() &&
        primary.mode == proto::MODE_ACTIVE && buddy.mode == proto::MODE_ACTIVE &&
        fits_in_other_zone(volume, primary.zone_index)) {
      ++pending_zone_move_count;
    }
    if (health.state == proto::VOLUME_HEALTHY) return;
    if (health.reason == kWaitingMemberReason) {
      if (const Disk* member = find_waiting_member(state_, presence_, volume)) {
        evidence.awaited_servers.insert(
            state_.disks.find(volume.get_other_member(member->id))->server->name);
      }
    }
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
  volume_summary_.set_pending_zone_move_count(pending_zone_move_count);
  volume_summary_.mutable_volumes()->set_healthy(counts[proto::VOLUME_HEALTHY]);
  volume_summary_.mutable_volumes()->set_degraded(counts[proto::VOLUME_DEGRADED] +
                                                  counts[proto::VOLUME_UNKNOWN]);
  volume_summary_.set_unknown_volume_count(counts[proto::VOLUME_UNKNOWN]);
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
      group.set_capacity_bytes(group.capacity_bytes() + get_ledger_(disk).get_capacity_bytes());
      group.set_reserved_bytes(group.reserved_bytes() + disk.reserved_bytes);
      group.set_used_bytes(group.used_bytes() + status.used_bytes);
      if (!monitor_.is_alive(disk) || server.mode != proto::MODE_ACTIVE) continue;
      group.set_free_bytes(group.free_bytes() + get_ledger_(disk).get_reservable_bytes());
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
  if (leader_ == nullptr) return budget;
  leader_->planner.describe_budget_use(budget);
  if (leader_->cells != nullptr) {
    proto::CellShare& share = *budget.add_cells();
    share.set_cell(to_integer(state_.get_cell()));
    share.set_zone_share(static_cast<double>(state_.zone_share) / kWholeShare);
    if (!budget.zones().empty()) *share.mutable_busiest_zone() = budget.zones(0);
  }
  return budget;
}

}  // namespace buddy
