#include "control/membership/process_registry.h"

#include "common/name_list.h"
#include "common/version.h"
#include "rpc/rights.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr Duration kReportInterval = 250ms;
constexpr Duration kSilenceTimeout = 3s;
// Exceeds the time in which a server or a gateway connects to a controller that has returned.
constexpr Duration kMissingPeerTimeout = 5s;
// Gateways are not declared anywhere, so one that stays away this long counts as decommissioned.
constexpr Duration kGatewayRetention = 10min;
constexpr size_t kMaxGatewayCount = 100'000;
constexpr size_t kListedGatewayCount = 5;
constexpr size_t kMaxGatewayAddressBytes = 4096;

const char* get_state_name(const LogMember& member) {
  if (!member.is_reachable) return member.is_waiting ? "waiting" : "down";
  if (member.is_lagging) return "lagging";
  return member.error.empty() ? "up" : "impaired";
}

}  // namespace

ProcessRegistry::ProcessRegistry(
    Runtime& runtime, const ControllerOptions& options, const ReplicatedLog& log,
    ConnectionTable& connections,
    std::function<void(uint64_t, const proto::KeyRecords&)> on_revocations)
    : runtime_(runtime), options_(options), log_(log), connections_(connections) {
  std::vector<std::string> peer_addresses = options.controller_addresses;
  proto::ProcessStatus& self = *own_report_.mutable_process();
  self.set_role("controller");
  self.set_name(options.name);
  self.set_state("up");
  self.set_version(get_product_version());
  self.set_newest_cluster_version(runtime.get_versions().max);
  self.set_address(peer_addresses.at(options.index));
  self.set_dashboard_address(options.dashboard_address);
  peer_addresses.erase(peer_addresses.begin() + options.index);
  for (const std::string& address : peer_addresses) {
    proto::ProcessStatus& peer = controllers_[address].process;
    peer.set_role("controller");
    peer.set_name(address);
    peer.set_address(address);
  }
  peers_ = connect_controllers(runtime, std::move(peer_addresses), options.credential,
                               {.on_session_started = [] {},
                                .on_frame = [](Frame&) {},
                                .on_revocations = std::move(on_revocations)});
  timer_ = runtime.create_timer([this] { send_report(); });
  timer_->start(0s);
}

void ProcessRegistry::send_to_peers(FrameType type, const google::protobuf::MessageLite& message) {
  peers_->send_to_leader(type, message);
  peers_->send_to_standbys(type, message);
}

void ProcessRegistry::send_leader_heartbeat() {
  proto::Leadership leadership;
  leadership.set_is_leader(true);
  leadership.set_term(log_.get_state().term);
  send_to_peers(FrameType::kLeadership, leadership);
}

void ProcessRegistry::send_report() {
  timer_->start(kReportInterval);
  proto::ProcessStatus& self = *own_report_.mutable_process();
  self.set_error(log_.is_rolled_back() ? kRolledBackLogError : log_.describe_read_failure());
  self.set_state(self.error().empty() ? "up" : "impaired");
  self.set_reachable_disk_count(log_.summarize_heartbeats().own_disk_count);
  self.set_reachable_gateway_count(static_cast<uint32_t>(std::ranges::count_if(
      gateways_, [this](const auto& entry) { return is_connected(entry.second); })));
  *own_report_.mutable_seen_position() = log_.get_seen_position();
  own_report_.clear_missed_log_members();
  for (const LogMember& member : options_.get_log_members()) {
    if (!member.is_reachable) own_report_.add_missed_log_members(member.address);
  }
  send_to_peers(FrameType::kProcessReport, own_report_);
  track_missing_peers();

  proto::ClusterStatus status;
  describe_control_plane(status);
  std::vector<std::string> errors;
  for (const proto::ProcessStatus& process : status.processes()) {
    if (process.error().empty()) continue;
    errors.push_back(fmt::format("{}: {}", process.name(), process.error()));
  }
  connections_.set_log_error(fmt::to_string(fmt::join(errors, "; ")));
  const MonotonicTime now = runtime_.get_time();
  std::erase_if(gateways_, [&](const auto& entry) {
    // A gateway leaves the other cells when it has no volume there.
    return options_.cell == kRootCell ? now - entry.second.report_time > kGatewayRetention
                                      : !is_connected(entry.second);
  });
}

void ProcessRegistry::handle_report(ConnectionId connection, const Principal& peer,
                                    proto::ProcessReport report) {
  const MonotonicTime now = runtime_.get_time();
  proto::ProcessStatus& process = *report.mutable_process();
  if (process.role() == "controller" && has_right(peer, Right::kActAsController)) {
    const auto entry = controllers_.find(process.address());
    if (entry == controllers_.end()) return;
    entry->second = {std::move(process), connection, now, report.seen_position(),
                     report.missed_log_members()};
    const proto::RootVerdict* known = find_root_verdict();
    if (report.root_verdict().cluster_id() == log_.get_state().cluster_id &&
        report.root_verdict().epoch() > (known != nullptr ? known->epoch() : 0)) {
      set_root_verdict(report.root_verdict());
    }
    return;
  }
  if (!has_right(peer, Right::kUseAnyVolume) && !is_gateway_key(peer, process.name())) return;
  if (!validate_name("name", process.name()) || !validate_name("version", process.version()) ||
      process.address().size() > kMaxGatewayAddressBytes ||
      (gateways_.size() >= kMaxGatewayCount && !gateways_.contains(process.name()))) {
    return;
  }
  if (gateway_names_.try_emplace(connection, process.name()).first->second != process.name())
    return;
  // Both processes of a replacement report, and the one with the older connection will exit.
  if (const auto known = gateways_.find(process.name()); known != gateways_.end() &&
                                                         is_connected(known->second) &&
                                                         connection < known->second.connection) {
    return;
  }
  // A gateway's key vouches for nothing else.
  Entry& entry = gateways_[process.name()] = {.connection = connection, .report_time = now};
  entry.process.set_role("gateway");
  entry.process.set_name(process.name());
  entry.process.set_address(process.address());
  entry.process.set_state("up");
  entry.process.set_version(process.version());
  entry.process.set_newest_cluster_version(process.newest_cluster_version());
}

void ProcessRegistry::handle_closed_connection(ConnectionId connection) {
  client_connections_.erase(connection);
  const auto mark_closed = [&](Entry& entry) {
    if (entry.connection == connection) entry.connection = {};
  };
  for (auto& [address, entry] : controllers_) mark_closed(entry);
  if (const auto name = gateway_names_.extract(connection)) {
    if (const auto entry = gateways_.find(name.mapped()); entry != gateways_.end()) {
      mark_closed(entry->second);
    }
  }
}

bool ProcessRegistry::is_connected(const Entry& entry) const {
  return entry.connection != ConnectionId{} &&
         runtime_.get_time() - entry.report_time < kSilenceTimeout;
}

std::string ProcessRegistry::describe_missing_peers(const proto::ProcessStatus& controller) const {
  const uint32_t disk_count = own_report_.process().reachable_disk_count();
  if (controller.reachable_disk_count() < disk_count)
    return fmt::format("{} of {} disks", controller.reachable_disk_count(), disk_count);
  uint32_t gateway_count = own_report_.process().reachable_gateway_count();
  for (const auto& [address, entry] : controllers_) {
    if (is_connected(entry))
      gateway_count = std::max(gateway_count, entry.process.reachable_gateway_count());
  }
  if (controller.reachable_gateway_count() >= gateway_count) return "";
  return fmt::format("{} of {} gateways", controller.reachable_gateway_count(), gateway_count);
}

void ProcessRegistry::track_missing_peers() {
  for (const std::string& address : options_.controller_addresses) {
    const proto::ProcessStatus controller = describe_controller(address);
    if (controller.state() == "down" || describe_missing_peers(controller).empty()) {
      missing_peer_start_times_.erase(address);
    } else {
      missing_peer_start_times_.try_emplace(address, runtime_.get_time());
    }
  }
}

void ProcessRegistry::add_missing_peer_error(proto::ProcessStatus& controller) const {
  const auto start_time = missing_peer_start_times_.find(controller.address());
  if (controller.state() != "up" || start_time == missing_peer_start_times_.end()) return;
  const std::string counts = describe_missing_peers(controller);
  if (counts.empty() || runtime_.get_time() - start_time->second < kMissingPeerTimeout) return;
  controller.set_state("impaired");
  controller.set_error(fmt::format(
      "it hears {}: restart the others with the current cluster.controllers, or check their links",
      counts));
}

proto::ProcessStatus ProcessRegistry::describe_controller(const std::string& address) const {
  const auto peer = controllers_.find(address);
  return peer != controllers_.end() ? describe_entry(peer->second) : own_report_.process();
}

proto::ProcessStatus ProcessRegistry::describe_entry(const Entry& entry) const {
  proto::ProcessStatus process = entry.process;
  const Duration silence = runtime_.get_time() - entry.report_time;
  const bool is_up = is_connected(entry);
  if (is_up) process.set_state_age_seconds(to_seconds(silence));
  if (!is_up) process.set_state("down");
  if (!is_up && process.has_version()) process.set_absent_seconds(to_seconds(silence));
  return process;
}

void ProcessRegistry::describe_control_plane(proto::ClusterStatus& status) const {
  for (const std::string& address : options_.controller_addresses) {
    proto::ProcessStatus& controller = *status.add_processes() = describe_controller(address);
    if (log_.is_leader()) add_missing_peer_error(controller);
  }
  std::vector<LogMember> members = options_.get_log_members();
  std::ranges::sort(members, {}, &LogMember::name);
  for (const LogMember& member : members) {
    proto::ProcessStatus& process = *status.add_processes();
    process.set_role("etcd");
    process.set_name(member.name);
    process.set_address(member.address);
    process.set_state(get_state_name(member));
    process.set_error(member.error);
    process.set_state_age_seconds(to_seconds(runtime_.get_time() - member.poll_start_time));
    if (!member.version.empty()) process.set_version(member.version);
  }
}

void ProcessRegistry::describe_processes(proto::ClusterStatus& status) const {
  describe_control_plane(status);
  for (const auto& [name, entry] : gateways_) *status.add_processes() = describe_entry(entry);
}

Result<proto::ProcessStatus> ProcessRegistry::find_gateway(const std::string& name) const {
  const auto found =
      name.empty() && gateways_.size() == 1 ? gateways_.begin() : gateways_.find(name);
  if (found != gateways_.end()) return describe_entry(found->second);
  if (gateways_.empty()) return make_error(ErrorCode::kNotFound, "no gateway has connected");
  std::vector<std::string> names;
  names.reserve(gateways_.size());
  for (const auto& [known_name, entry] : gateways_) names.push_back(known_name);
  const std::string known = format_names(names, kListedGatewayCount);
  if (name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pass one of {} as --gateway, or as the API's field gateway", known);
  }
  return make_error(ErrorCode::kNotFound, "gateway '{}' has not connected, unlike {}", name, known);
}

bool ProcessRegistry::have_all_controllers_verified() const {
  return std::ranges::all_of(controllers_, [this](const auto& entry) {
    const proto::LogPosition& position = entry.second.seen_position;
    return is_connected(entry.second) && position.term() != 0 &&
           contains_position(log_.get_state(), position);
  });
}

const proto::RootVerdict* ProcessRegistry::find_root_verdict() const {
  const proto::RootVerdict& verdict = own_report_.root_verdict();
  const bool is_valid = verdict.epoch() != 0 && verdict.cluster_id() == log_.get_state().cluster_id;
  return is_valid ? &verdict : nullptr;
}

bool ProcessRegistry::misses_log_member(const std::string& controller_address,
                                        const std::string& member_address) const {
  const auto peer = controllers_.find(controller_address);
  return std::ranges::count(peer != controllers_.end() ? peer->second.missed_log_members
                                                       : own_report_.missed_log_members(),
                            member_address) > 0;
}

bool ProcessRegistry::has_library_client() const {
  return std::ranges::any_of(client_connections_, [&](ConnectionId connection) {
    return !gateway_names_.contains(connection);
  });
}

}  // namespace buddy
