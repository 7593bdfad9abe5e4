#include "etcd/client/etcd_monitor.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include <fmt/ranges.h>

#include "common/log.h"
#include "etcd/client/etcd_api.h"
#include "etcd/client/launcher_status.h"
#include "etcd/client/log_operations.h"
#include "etcd/client/numeric_peer_url.h"
#include "runtime/timer_queue.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kRetryInterval = 200ms;
// etcd has the links only among its metrics, which are too long for each poll.
constexpr Duration kLinkRequestLifetime = 5s;
constexpr CallTiming kPollTiming{.timeout = 1s, .hedge_interval = 1s};
constexpr const char* kDamageMessage = "its database is damaged: restart it";
constexpr const char* kLagMessage = "it has not applied the committed entries; see its log";

// A member answers a linearizable read once it has applied the leader's commit index.
bool has_applied_committed_entries(HttpsClient& client) {
  const Json read = {{"success", Json::array({make_range_operation("absent")})}};
  const Result<TransactionResult> result = run_transaction(client, read, kPollTiming);
  // A change of the leader fails the pending reads at once.
  return result ||
         (result.error().code != ErrorCode::kTimeout && run_transaction(client, read, kPollTiming));
}

class PollingMonitor final : public EtcdMonitor {
 public:
  // A member has applied at most `commit_index` Raft entries to reach `last_index`.
  struct Progress {
    uint64_t cluster_identifier = 0;
    uint64_t commit_index = 0;
    uint64_t last_index = 0;
  };

  struct Endpoint {
    LogMember member;
    std::unique_ptr<HttpsClient> client;
    Progress progress;
  };

  explicit PollingMonitor(std::vector<Endpoint> endpoints)
      : endpoints_(std::move(endpoints)),
        thread_([this](const std::stop_token& token) { run_polls(token); }) {}

  ~PollingMonitor() override {
    thread_.request_stop();
    for (const Endpoint& endpoint : endpoints_) endpoint.client->cancel();
  }

  std::vector<LogMember> get_members() const override {
    const std::lock_guard lock(mutex_);
    return members_;
  }

  void request_links() override { link_request_end_time_ = read_clock() + kLinkRequestLifetime; }

  void vouch_for_member(uint64_t incarnation) override {
    const std::lock_guard lock(mutex_);
    vouched_incarnations_.insert(incarnation);
  }

 private:
  std::set<uint64_t> get_vouched_incarnations() const {
    const std::lock_guard lock(mutex_);
    return vouched_incarnations_;
  }

  void run_polls(const std::stop_token& token) {
    while (!token.stop_requested()) {
      std::vector<LogMember> members;
      members.reserve(endpoints_.size());
      for (Endpoint& endpoint : endpoints_) {
        const std::string previous_error = endpoint.member.error;
        poll_status(endpoint);
        if (token.stop_requested()) return;
        if (endpoint.member.error != previous_error) log_health(endpoint.member);
      }
      poll_membership();
      for (const Endpoint& endpoint : endpoints_) members.push_back(endpoint.member);
      members.insert(members.end(), unconfigured_members_.begin(), unconfigured_members_.end());
      std::unique_lock lock(mutex_);
      members_ = std::move(members);
      const bool is_healthy = std::ranges::all_of(members_, &std::string::empty, &LogMember::error);
      std::condition_variable_any().wait_for(
          lock, token, is_healthy ? kPollInterval : kRetryInterval, [] { return false; });
    }
  }

  void poll_status(Endpoint& endpoint) {
    LogMember& member = endpoint.member;
    member.poll_start_time = read_clock();
    const auto status = fetch_member_status(*endpoint.client, kPollTiming);
    member.is_reachable = status.has_value();
    member.error =
        status ? fmt::to_string(fmt::join(status->errors, "; ")) : status.error().message;
    if (status) {
      member.version = status->version;
      member.identifier = status->identifier;
      if (member.error.empty()) member.error = find_damage(endpoint, *status);
    } else {
      endpoint.progress = {};
    }
    member.is_lagging = member.error.empty() && !has_applied_committed_entries(*endpoint.client);
    if (member.is_lagging) member.error = kLagMessage;
    member.linked_members.reset();
    if (member.error.empty() && read_clock() < link_request_end_time_.load()) {
      member.linked_members =
          fetch_linked_members(*endpoint.client, kPollTiming).value_or(std::set<uint64_t>());
    }

    std::optional<LauncherStatus> launcher;
    if (!status && status.error().code != ErrorCode::kTimeout) {
      launcher =
          fetch_launcher_status(*endpoint.client, get_vouched_incarnations(), kPollTiming.timeout);
    }
    member.is_waiting = launcher.has_value();
    member.incarnation = launcher ? launcher->incarnation : 0;
    if (!launcher) return;
    member.name = launcher->name;
    member.error = launcher->reason;
  }

  // Members that have applied the same Raft entries have the same head, unless one has skipped an
  // entry. Such a member confirms nothing, so the log then depends on each of the others.
  std::string find_damage(Endpoint& endpoint, const MemberStatus& status) {
    endpoint.progress = {};
    const auto last_index =
        read_last_index(*endpoint.client, /*is_ordered=*/false, kPollTiming.timeout);
    if (!last_index) {
      return last_index.error().code == ErrorCode::kDamaged ? kDamageMessage : "";
    }
    if (const auto later = fetch_member_status(*endpoint.client, kPollTiming)) {
      endpoint.progress = {later->cluster_identifier, later->commit_index, *last_index};
    }
    const bool is_behind = std::ranges::any_of(endpoints_, [&](const Endpoint& other) {
      return other.progress.cluster_identifier == status.cluster_identifier &&
             other.progress.commit_index <= status.applied_index &&
             other.progress.last_index > *last_index;
    });
    return is_behind ? kDamageMessage : "";
  }

  // A member that has left the configuration still counts in etcd's majority.
  void find_unconfigured_members(const std::vector<ListedMember>& listed) {
    unconfigured_members_.clear();
    // Otherwise an endpoint may stand for the member, under another address or a new identity.
    if (listed.size() <= endpoints_.size()) return;
    for (const ListedMember& member : listed) {
      if (std::ranges::any_of(endpoints_, [&](const Endpoint& endpoint) {
            return endpoint.member.identifier == member.identifier ||
                   endpoint.member.address == member.client_address;
          })) {
        continue;
      }
      unconfigured_members_.push_back(
          {.name = member.name.empty() ? fmt::format("{:x}", member.identifier) : member.name,
           .address = member.client_address,
           .is_reachable = true,  // It is not polled, and must count as impaired, not as down.
           .error =
               fmt::format("it {}, but is not in etcd_endpoints: restart the controllers with it, "
                           "or delete its configuration file, so that it cannot rejoin, and then "
                           "run `etcdctl member remove {:x}`",
                           member.is_learner ? "is a learner" : "has a vote", member.identifier)});
    }
  }

  static void log_health(const LogMember& member) {
    if (member.error.empty()) {
      return log_event(LogLevel::kInfo, "etcd_member_healthy", "address={}", member.address);
    }
    log_event(LogLevel::kWarning, "etcd_member_unhealthy", "address={} error=\"{}\"",
              member.address, member.error);
  }

  void poll_membership() {
    const auto is_reachable = [](const Endpoint& endpoint) { return endpoint.member.is_reachable; };
    const auto source = std::ranges::find_if(endpoints_, is_reachable);
    if (source == endpoints_.end()) return;
    auto listed = call_membership(*source->client, "list", Json::object(), kPollTiming);
    if (!listed) return;
    find_unconfigured_members(*listed);
    // A joining etcd exits if the membership changes before it has started. The list does not
    // show a join that is about to begin, so every member must also be running.
    const bool is_settled =
        std::ranges::all_of(endpoints_, is_reachable) &&
        std::ranges::none_of(*listed, &std::string::empty, &ListedMember::client_address);
    for (ListedMember& member : *listed) {
      for (Endpoint& endpoint : endpoints_) {
        if (endpoint.member.address == member.client_address) endpoint.member.name = member.name;
      }
      if (is_settled) add_numeric_peer_url(*source->client, *listed, member);
    }
  }

  void add_numeric_peer_url(HttpsClient& client, std::vector<ListedMember>& members,
                            ListedMember& member) {
    const std::string numeric = find_numeric_peer_address(member);
    // Each value is published once, so controllers with different DNS answers do not alternate.
    if (numeric.empty() || published_addresses_[member.identifier] == numeric) return;
    if (!publish_numeric_peer_url(client, members, member, numeric, kPollTiming)) return;
    published_addresses_[member.identifier] = numeric;
  }

  std::vector<Endpoint> endpoints_;
  std::vector<LogMember> unconfigured_members_;
  std::map<uint64_t, std::string> published_addresses_;
  std::atomic<MonotonicTime> link_request_end_time_ = MonotonicTime::min();
  mutable std::mutex mutex_;
  std::vector<LogMember> members_;           // Guarded by mutex_.
  std::set<uint64_t> vouched_incarnations_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<EtcdMonitor>> EtcdMonitor::create(const EtcdLogOptions& options) {
  std::vector<PollingMonitor::Endpoint> endpoints;
  for (const std::string& address : options.endpoints) {
    auto client = HttpsClient::create(options.tls, {address});
    RETURN_IF_ERROR(client);
    endpoints.push_back({{.name = address, .address = address}, std::move(*client)});
  }
  return std::make_unique<PollingMonitor>(std::move(endpoints));
}

}  // namespace buddy
