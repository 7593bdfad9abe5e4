#include "etcd/launcher/member_launcher.h"
#include "control/log/durable_log.h"

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "common/log.h"
#include "etcd/launcher/etcd_program.h"
#include "etcd/launcher/launcher_endpoint.h"
#include "etcd/launcher/member_directory.h"
#include "etcd/launcher/member_peers.h"
#include "etcd/launcher/received_database.h"
#include "etcd/launcher/rename_hook.h"
#include "runtime/daemon_log.h"
#include "runtime/file_descriptor.h"
#include "runtime/host_cache.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kWriteProbeInterval = 1s;
// Each attempt downloads the databases of the other members.
constexpr Duration kDamagedSourceInterval = 5s;

// docs/etcd.md explains each value.
constexpr std::array kFixedArguments = {"--heartbeat-interval=25",
                                        "--election-timeout=300",
                                        "--pre-vote",
                                        "--strict-reconfig-check=false",
                                        "--snapshot-count=1000",
                                        "--auto-compaction-mode=revision",
                                        "--auto-compaction-retention=10000",
                                        "--client-cert-auth",
                                        "--peer-client-cert-auth",
                                        "--experimental-peer-skip-client-san-verification",
                                        "--logger=zap",
                                        "--log-level=error"};

struct StartPlan {
  // Nonzero for a new cluster.
  uint64_t bootstrap_token = 0;
  // etcd ignores these when it has data.
  std::vector<EtcdMember> members;
};

Result<EtcdMember> find_own_member(const EtcdMemberOptions& options) {
  std::set<std::string> values;
  for (const EtcdMember& member : options.members) {
    RETURN_IF_ERROR(parse_host_and_port(member.peer_address));
    RETURN_IF_ERROR(parse_host_and_port(member.client_address));
    for (const std::string& value : {member.name, member.peer_address, member.client_address}) {
      if (value.empty() || value.find_first_of(",=") != std::string::npos ||
          !values.insert(value).second) {
        return make_error(ErrorCode::kInvalidArgument,
                          "etcd member name or address \"{}\" is invalid or repeated", value);
      }
    }
  }
  const auto self = std::ranges::find(options.members, options.name, &EtcdMember::name);
  if (self != options.members.end()) return *self;
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not among the etcd members",
                    options.name);
}

std::string select_listen_address(const std::string& configured, const std::string& advertised) {
  if (!configured.empty()) return configured;
  return join_address(select_listen_host(advertised), parse_host_and_port(advertised).value().port);
}

// Peers also connect to the IP address that a controller has resolved for this member's host name.
std::vector<std::string> list_certificate_hosts(const EtcdMember& self) {
  std::vector<std::string> hosts = list_interface_addresses();
  for (const std::string& address : {self.peer_address, self.client_address}) {
    hosts.push_back(parse_host_and_port(address).value().host);
  }
  // Behind NAT, that address belongs to no interface.
  if (std::string hint = find_address_hint(self.peer_address); !hint.empty()) {
    hosts.push_back(std::move(hint));
  }
  return hosts;
}

class MemberLauncher {
 public:
  MemberLauncher(const EtcdMemberOptions& options, EtcdProgram program, EtcdMember self)
      : options_(options),
        program_(std::move(program)),
        self_(std::move(self)),
        peer_listen_address_(
            select_listen_address(options.peer_listen_address, self_.peer_address)),
        client_listen_address_(
            select_listen_address(options.client_listen_address, self_.client_address)),
        directory_(options.data_directory) {}

  // Returns etcd's command line once it may start.
  Result<std::vector<std::string>> prepare_start() {
    RETURN_IF_ERROR(directory_.acquire_lock());
    RETURN_IF_ERROR(directory_.check_not_replaced());
    // Tests the authority before the membership changes.
    RETURN_IF_ERROR(issue_member_certificate(options_.tls, list_certificate_hosts(self_)));
    const Result<StartPlan> plan = wait_for_plan();
    RETURN_IF_ERROR(plan);
    const auto certificate = issue_member_certificate(options_.tls, list_certificate_hosts(self_));
    RETURN_IF_ERROR(certificate);
    RETURN_IF_ERROR(directory_.prepare_start(*certificate));
    return build_arguments(*plan);
  }

 private:
  Result<StartPlan> wait_for_plan() {
    Result<MemberPeers> peers = MemberPeers::create(options_, self_);
    if (!peers) return tl::unexpected(peers.error());
    inspect_disk();
    RETURN_IF_ERROR(endpoint_.listen(options_.tls, peer_listen_address_, client_listen_address_));
    if (options_.is_sole_survivor) return plan_sole_survivor(*peers);

    for (;; std::this_thread::sleep_for(kPollInterval)) {
      if (!endpoint_.get_report().is_writable) {
        std::this_thread::sleep_for(kWriteProbeInterval);
        inspect_disk();
        continue;
      }
      if (peers->is_majority_healthy()) {
        Result<StartPlan> plan = rejoin_cluster(*peers);
        const bool is_source_damaged = !plan && plan.error().code == ErrorCode::kDamaged;
        if (plan || (!is_source_damaged && !is_retryable(plan.error().code))) return plan;
        log_progress("etcd_member_waiting", plan.error().message);
        if (is_source_damaged) std::this_thread::sleep_for(kDamagedSourceInterval);
        continue;
      }
      const std::vector<MemberReport> reports = peers->fetch_reports();
      RETURN_IF_ERROR(update_bootstrap_token(reports));
      const StartDecision decision = decide_start(endpoint_.get_report(), reports);
      const bool is_waiting = decision.action == StartAction::kWait;
      log_progress(is_waiting ? "etcd_member_waiting" : "etcd_member_starting", decision.reason);
      if (decision.action == StartAction::kRestart)
        RETURN_IF_ERROR(directory_.rewind_consistent_index());
      if (!is_waiting) return StartPlan{endpoint_.get_report().bootstrap_token, options_.members};
    }
  }

  // The token is durable before it is reported, because a peer may then start with it.
  Result<> update_bootstrap_token(const std::vector<MemberReport>& peers) {
    const MemberReport self = endpoint_.get_report();
    if (self.state != MemberState::kEmptyAuthorized) return {};
    std::random_device device;
    const uint64_t token =
        choose_bootstrap_token(self, peers, std::uniform_int_distribution<uint64_t>(1)(device));
    if (token == self.bootstrap_token) return {};
    RETURN_IF_ERROR(directory_.authorize_bootstrap(token));
    inspect_disk();
    return {};
  }

  // A successor starts with an empty directory, or with the data of the listed identity. Any other
  // data is that of a replaced host. The result is stored, because the successor is not listed
  // during its own rejoins.
  Result<> check_no_successor(MemberPeers& peers) const {
    const auto identities = peers.list_identities_at_other_addresses();
    RETURN_IF_ERROR(identities);
    if (identities->empty()) return {};
    const std::optional<uint64_t> identifier = directory_.read_member_identifier();
    if (!identifier || std::ranges::count(*identities, *identifier, &ListedMember::identifier) > 0)
      return {};
    RETURN_IF_ERROR(directory_.record_successor(identities->front().client_address));
    return directory_.check_not_replaced();
  }

  // A healthy majority has every committed entry. Once the database that would replace this disk's
  // is verified, whatever this disk holds is dispensable.
  Result<StartPlan> rejoin_cluster(MemberPeers& peers) {
    RETURN_IF_ERROR(check_no_successor(peers));
    // A joining etcd exits if the membership changes before it has started, so joins take turns.
    for (const MemberReport& peer : peers.fetch_reports()) {
      if (is_launcher_state(peer.state) && peer.is_writable && peer.name < self_.name) {
        return make_error(ErrorCode::kUnavailable, "{} joins first", peer.name);
      }
    }
    const std::string cluster_version = peers.fetch_cluster_version();
    if (cluster_version.empty()) {
      return make_error(ErrorCode::kUnavailable, "no member reports the cluster's version");
    }
    RETURN_IF_ERROR(check_cluster_version(program_, cluster_version));
    RETURN_IF_ERROR(peers.check_old_identity_stopped());
    RETURN_IF_ERROR(peers.check_no_other_learner());
    RETURN_IF_ERROR(peers.correct_peer_urls());
    RETURN_IF_ERROR(peers.verify_leader_database());
    RETURN_IF_ERROR(peers.remove_old_identity());
    RETURN_IF_ERROR(directory_.discard_data());
    inspect_disk();
    return peers.add_new_identity().map([this](std::vector<EtcdMember> members) {
      log_progress("etcd_member_starting", "joining a healthy majority under a new identity");
      return StartPlan{.members = std::move(members)};
    });
  }

  // A running peer would keep the old membership, and could form a second cluster.
  Result<StartPlan> plan_sole_survivor(MemberPeers& peers) const {
    if (endpoint_.get_report().state != MemberState::kUnproven) {
      return make_error(ErrorCode::kFailedPrecondition, "{} holds no usable etcd data",
                        options_.data_directory);
    }
    for (const MemberReport& peer : peers.fetch_reports()) {
      if (peer.state < MemberState::kUnproven) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "etcd member {} is up and has data, so {} is not the sole survivor",
                        peer.name, self_.name);
    }
    RETURN_IF_ERROR(directory_.commit_all_entries());
    return StartPlan{.members = {self_}};
  }

  void inspect_disk() {
    // The other members must not wait for a disk on which etcd cannot start.
    const Result<> probe = directory_.check_writable();
    MemberReport report = probe ? directory_.inspect()
                                : MemberReport{.state = MemberState::kEmpty, .is_writable = false};
    report.name = self_.name;
    report.peer_address = self_.peer_address;
    endpoint_.set_report(std::move(report));
    if (!probe) {
      log_progress("etcd_member_waiting", "its disk is not writable: " + probe.error().message);
    }
  }

  void log_progress(std::string_view event, const std::string& reason) {
    if (!endpoint_.set_reason(reason)) return;
    const RaftPosition position = endpoint_.get_report().position;
    log_event(LogLevel::kInfo, event, "name={} term={} index={} reason=\"{}\"", self_.name,
              position.term, position.index, reason);
  }

  std::vector<std::string> build_arguments(const StartPlan& plan) const {
    std::vector<std::string> peer_urls;
    peer_urls.reserve(plan.members.size());
    for (const EtcdMember& member : plan.members) {
      peer_urls.push_back(member.name + "=https://" + member.peer_address);
    }
    std::vector<std::string> arguments = {
        program_.path,
        "--name=" + self_.name,
        "--data-dir=" + directory_.get_etcd_path().string(),
        "--listen-peer-urls=https://" + peer_listen_address_,
        "--listen-client-urls=https://" + client_listen_address_,
        "--initial-advertise-peer-urls=https://" + self_.peer_address,
        "--advertise-client-urls=https://" + self_.client_address,
        fmt::format("--initial-cluster={}", fmt::join(peer_urls, ",")),
        fmt::format("--initial-cluster-state={}", plan.bootstrap_token != 0 ? "new" : "existing")};
    const std::string certificate_path = directory_.get_certificate_path();
    for (const std::string_view prefix : {"--", "--peer-"}) {
      arguments.push_back(fmt::format("{}cert-file={}", prefix, certificate_path));
      arguments.push_back(fmt::format("{}key-file={}", prefix, certificate_path));
      arguments.push_back(
          fmt::format("{}trusted-ca-file={}", prefix, options_.tls.certificate_path));
    }
    arguments.insert(arguments.end(), kFixedArguments.begin(), kFixedArguments.end());
    arguments.push_back(fmt::format("--quota-backend-bytes={}", kMaxLogBytes));
    if (plan.bootstrap_token != 0) {
      arguments.push_back(fmt::format("--initial-cluster-token={:016x}", plan.bootstrap_token));
    }
    if (!options_.metrics_address.empty()) {
      arguments.push_back("--listen-metrics-urls=http://" +
                          select_listen_address("", options_.metrics_address));
    }
    if (options_.is_sole_survivor) arguments.emplace_back("--force-new-cluster");
    return arguments;
  }

  const EtcdMemberOptions& options_;
  const EtcdProgram program_;
  const EtcdMember self_;
  const std::string peer_listen_address_;
  const std::string client_listen_address_;
  const MemberDirectory directory_;
  LauncherEndpoint endpoint_;
};

}  // namespace

Result<> authorize_etcd_bootstrap(const std::string& data_directory) {
  return MemberDirectory(data_directory).authorize_bootstrap();
}

Error execute_etcd_member(const EtcdMemberOptions& options) {
  const Result<EtcdMember> self = find_own_member(options);
  if (!self) return self.error();
  const Result<EtcdProgram> program = inspect_etcd_program(options.etcd_program);
  if (!program) return program.error();
  const auto update_membership = [&] {
    Result<MemberPeers> peers = MemberPeers::create(options, *self);
    if (!peers) return;
    // --force-new-cluster keeps the peer address that the disk had before a move.
    if (options.is_sole_survivor) return peers->publish_peer_address();
    // At every other start, because a member can also restart from a learner's disk.
    peers->promote_until_voter();
  };
  ReceivedDatabaseVerifier verifier(options, *self);
  const auto verify_databases = [&] {
    Result<> result = verifier.remove_unverified_databases();
    if (!verifier.is_blocking_another_member()) return result;
    log_event(LogLevel::kError, "etcd_member_exiting",
              "name={} reason=\"its leader's database is damaged, and a waiting member can start "
              "only after this one has restarted\"",
              self->name);
    flush_daemon_log();
    _exit(EXIT_FAILURE);  // The kernel then kills etcd.
  };
  const Result<> hook = install_rename_hook(verify_databases, update_membership);
  if (!hook) return hook.error();
  Result<std::vector<std::string>> arguments =
      MemberLauncher(options, *program, *self).prepare_start();
  if (!arguments) return arguments.error();

  std::vector<char*> pointers;
  for (std::string& argument : *arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  // The log has one writer. With a thread per core, etcd spends much of its time on waking them.
  setenv("GOMAXPROCS", "2", /*overwrite=*/0);
  flush_daemon_log();
  execv(pointers[0], pointers.data());
  return {ErrorCode::kIoError,
          fmt::format("cannot execute {}: {}", arguments->front(), describe_errno(errno))};
}

}  // namespace buddy
