#include "etcd/client/leader_watchdog.h"

#include <algorithm>
#include <thread>

#include "common/log.h"
#include "control/log/takeover_policy.h"
#include "etcd/client/etcd_api.h"

namespace buddy {
namespace {

constexpr Duration kProbeInterval = kLogPollInterval;
// The leader is lost after two consecutive failures, on different connections.
constexpr CallTiming kProbeTiming{.timeout = kProbeInterval, .hedge_interval = kProbeInterval};
// A leader must first answer this many probes. So a slow network, or controllers that reach
// different members, cannot cause one election after another.
constexpr uint64_t kMinAnswerCount = 40;
// Only the status shows a new leader, but it costs etcd a gRPC call behind the HTTP request.
constexpr uint64_t kProbesPerStatus = 5;
// Of calls that may need a new connection.
constexpr CallTiming kCallTiming{.timeout = 300ms, .hedge_interval = 100ms};
constexpr Duration kElectionPollInterval = 3ms;
// Of etcd itself.
constexpr Duration kMaxElectionTimeout = 600ms;

struct Follower {
  uint64_t commit_index = 0;
  uint64_t identifier = 0;
  size_t endpoint_index = 0;

  auto operator<=>(const Follower&) const = default;
};

class ProbingWatchdog final : public LeaderWatchdog {
 public:
  ProbingWatchdog(EtcdLogOptions options, std::vector<std::unique_ptr<HttpsClient>> clients,
                  Handlers handlers, WatchdogEnvironment environment)
      : options_(std::move(options)),
        clients_(std::move(clients)),
        handlers_(std::move(handlers)),
        environment_(std::move(environment)),
        thread_([this](const std::stop_token& token) {
          for (size_t index = 0; !token.stop_requested(); index = (index + 1) % clients_.size()) {
            watch_member(index, token);
            environment_.sleep_for(kProbeInterval);
          }
        }) {}

  ~ProbingWatchdog() override {
    thread_.request_stop();
    for (const auto& client : clients_) client->cancel();
  }

 private:
  // Returns when the member does not lead.
  void watch_member(size_t index, const std::stop_token& token) {
    const Result<MemberStatus> leader = fetch_member_status(*clients_[index], kCallTiming);
    if (!leader || leader->leader != leader->identifier) return;
    fetch_followers(index);  // Opens the connections that an election needs.
    // A failed probe closes its connection, and a handshake can outlast kProbeInterval.
    const auto spare_client = environment_.create_client(options_.tls, {options_.endpoints[index]});
    if (!spare_client || !probe_version(**spare_client, kCallTiming)) return;
    uint64_t answer_count = 0;
    for (uint64_t probe_count = 0; !token.stop_requested(); ++probe_count) {
      environment_.sleep_for(kProbeInterval);
      bool has_answer = false;
      if (probe_count % kProbesPerStatus == 0) {
        const auto status = fetch_member_status(*clients_[index], kProbeTiming);
        if (status && (status->term != leader->term || status->leader != leader->leader)) return;
        has_answer = status.has_value();
      } else {
        has_answer = probe_version(*clients_[index], kProbeTiming);
      }
      if (has_answer || probe_version(**spare_client, kProbeTiming)) {
        ++answer_count;
      } else if (answer_count < kMinAnswerCount || !wait_for_return(index, *leader)) {
        return;
      } else {
        probe_version(**spare_client, kCallTiming);  // Reconnects.
      }
      if (!has_answer) probe_version(*clients_[index], kCallTiming);  // Reconnects.
    }
  }

  // Returns false if the silent leader has been replaced, here or by etcd's own timeout.
  bool wait_for_return(size_t index, const MemberStatus& leader) {
    const MonotonicTime deadline = environment_.get_time() + kMaxElectionTimeout;
    while (!handlers_.is_urgent()) {
      if (probe_version(*clients_[index], kProbeTiming)) return true;
      if (environment_.get_time() >= deadline) return false;
      environment_.sleep_for(kElectionPollInterval);
    }
    replace_leader(index, leader);
    return false;
  }

  // The status waits while etcd syncs its database, but the version does not.
  static bool probe_version(HttpsClient& client, CallTiming timing) {
    return client.send_request({"/version", "", timing.timeout, timing.hedge_interval}).has_value();
  }

  // In descending order of their commit indexes. Every controller finds the same order, so that
  // their requests split no vote.
  std::vector<Follower> fetch_followers(size_t leader_index) {
    std::vector<Follower> followers;
    for (size_t index = 0; index < clients_.size(); ++index) {
      if (index == leader_index) continue;
      if (const auto status = fetch_member_status(*clients_[index], kCallTiming)) {
        followers.push_back({status->commit_index, status->identifier, index});
      }
    }
    std::ranges::sort(followers, std::greater());
    return followers;
  }

  void replace_leader(size_t leader_index, MemberStatus leader) {
    const std::vector<Follower> followers = fetch_followers(leader_index);
    if (followers.empty()) return;
    const auto members = call_membership(*clients_[followers.front().endpoint_index], "list",
                                         Json::object(), kCallTiming);
    // A candidate in a minority would keep its higher term, and depose the leader after the heal.
    if (!members || 2 * followers.size() <= members->size()) return;
    // A candidate loses if it lacks an uncommitted entry, which no status shows.
    for (const Follower& follower : followers) {
      const auto member =
          std::ranges::find(*members, follower.identifier, &ListedMember::identifier);
      if (member == members->end()) continue;
      const Result<> result =
          environment_.create_client(options_.tls, member->peer_addresses)
              .and_then([&](const auto& peer_client) {
                return start_election(*peer_client, leader, member->identifier, kCallTiming);
              });
      log_event(LogLevel::kWarning, "etcd_election_requested", "candidate={} term={} error=\"{}\"",
                member->name, leader.term + 1, result ? "" : result.error().message);
      Duration timeout = kCallTiming.timeout;
      if (&follower != &followers.back()) {
        // The voter also syncs before it answers, probably for as long as the candidate has.
        HttpsClient& voter = *clients_[followers.back().endpoint_index];
        timeout =
            kProbeInterval + (result ? 2 * wait_for_vote_request(voter, leader.identifier) : 0ns);
      }
      if (wait_for_leader(*clients_[follower.endpoint_index], leader.term++, timeout)) {
        return handlers_.on_replaced(follower.endpoint_index);
      }
    }
  }

  // A candidate requests votes after a sync, and `voter` then reports no leader. Returns the
  // duration of the wait.
  Duration wait_for_vote_request(HttpsClient& voter, uint64_t old_leader) const {
    const MonotonicTime start_time = environment_.get_time();
    wait_for_status(voter, kCallTiming.timeout,
                    [&](const MemberStatus& status) { return status.leader != old_leader; });
    return environment_.get_time() - start_time;
  }

  bool wait_for_leader(HttpsClient& client, uint64_t old_term, Duration timeout) const {
    return wait_for_status(client, timeout, [&](const MemberStatus& status) {
      return status.term > old_term && status.leader != 0;
    });
  }

  bool wait_for_status(HttpsClient& client, Duration timeout,
                       const std::function<bool(const MemberStatus&)>& condition) const {
    const auto deadline = environment_.get_time() + timeout;
    while (environment_.get_time() < deadline) {
      const Result<MemberStatus> status = fetch_member_status(client, kCallTiming);
      if (!status) return false;
      if (condition(*status)) return true;
      environment_.sleep_for(kElectionPollInterval);
    }
    return false;
  }

  const EtcdLogOptions options_;
  const std::vector<std::unique_ptr<HttpsClient>> clients_;  // By endpoint index.
  const Handlers handlers_;
  const WatchdogEnvironment environment_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<LeaderWatchdog>> LeaderWatchdog::create(const EtcdLogOptions& options,
                                                               Handlers handlers,
                                                               WatchdogEnvironment environment) {
  std::vector<std::unique_ptr<HttpsClient>> clients;
  for (const std::string& address : options.endpoints) {
    auto client = environment.create_client(options.tls, {address});
    RETURN_IF_ERROR(client);
    clients.push_back(std::move(*client));
  }
  return std::make_unique<ProbingWatchdog>(options, std::move(clients), std::move(handlers),
                                           std::move(environment));
}

}  // namespace buddy
