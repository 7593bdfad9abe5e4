#include "etcd/client/etcd_monitor.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include <fmt/ranges.h>

#include "common/log.h"
#include "etcd/client/etcd_api.h"
#include "etcd/client/launcher_status.h"
#include "runtime/host_cache.h"

namespace buddy {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kRetryInterval = 200ms;
constexpr CallTiming kPollTiming{.timeout = 1s, .hedge_interval = 1s};

class PollingMonitor final : public EtcdMonitor {
 public:
  struct Endpoint {
    LogMember member;
    std::unique_ptr<HttpsClient> client;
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
      std::unique_lock lock(mutex_);
      members_ = std::move(members);
      const bool is_healthy = std::ranges::all_of(members_, &std::string::empty, &LogMember::error);
      std::condition_variable_any().wait_for(
          lock, token, is_healthy ? kPollInterval : kRetryInterval, [] { return false; });
    }
  }

  void poll_status(Endpoint& endpoint) const {
    const auto status = fetch_member_status(*endpoint.client, kPollTiming);
    LogMember& member = endpoint.member;
    member.is_reachable = status.has_value();
    member.error =
        status ? fmt::to_string(fmt::join(status->errors, "; ")) : status.error().message;
    if (status) member.version = status->version;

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
    const auto listed = call_membership(*source->client, "list", Json::object(), kPollTiming);
    if (!listed) return;
    // A joining etcd exits if the membership changes before it has started. The list does not
    // show a join that is about to begin, so every member must also be running.
    const bool is_settled =
        std::ranges::all_of(endpoints_, is_reachable) &&
        std::ranges::none_of(*listed, &std::string::empty, &ListedMember::client_address);
    for (const ListedMember& member : *listed) {
      for (Endpoint& endpoint : endpoints_) {
        if (endpoint.member.address == member.client_address) endpoint.member.name = member.name;
      }
      if (is_settled) add_numeric_peer_url(*source->client, member);
    }
  }

  // etcd looks a peer's name up at each connection, and gives up before the resolver tries a second
  // nameserver. It alternates between a member's URLs, so the name still finds a renumbered host.
  void add_numeric_peer_url(HttpsClient& client, const ListedMember& member) {
    const auto named = std::ranges::find_if(member.peer_addresses, has_host_name);
    if (named == member.peer_addresses.end()) return;
    const std::string ip_address = find_address_hint(*named);
    if (ip_address.empty()) return;
    const std::string numeric = join_address(ip_address, parse_host_and_port(*named).value().port);
    // Each value is published once, so controllers with different DNS answers do not alternate.
    if (published_addresses_[member.identifier] == numeric) return;
    if (std::ranges::count(member.peer_addresses, numeric) == 0) {
      const Json request = {{"ID", std::to_string(member.identifier)},
                            {"peerURLs", {make_member_url(numeric), make_member_url(*named)}}};
      if (!call_membership(client, "update", request, kPollTiming)) return;
      log_event(LogLevel::kInfo, "etcd_peer_address_added", "name={} address={}", member.name,
                numeric);
    }
    published_addresses_[member.identifier] = numeric;
  }

  std::vector<Endpoint> endpoints_;
  std::map<uint64_t, std::string> published_addresses_;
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
