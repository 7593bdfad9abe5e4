#include "etcd/client/leader_watchdog.h"

#include <atomic>
#include <filesystem>

#include <gmock/gmock.h>

#include "etcd/etcd_cluster_fixture.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CallbackClient final : public HttpsClient {
 public:
  using Handler = std::function<Result<HttpsResponse>(const HttpRequest&)>;

  explicit CallbackClient(Handler handler) : handler_(std::move(handler)) {}

  Result<HttpsResponse> send_request(const HttpRequest& request) override {
    return handler_(request);
  }
  size_t get_address_count() const override { return 1; }
  void switch_address() override {}
  void redirect_requests(size_t) override {}
  void cancel() override {}

 private:
  Handler handler_;
};

// Three mock members in virtual time. Member N has the identifier N + 1, and member 0 leads first.
class LeaderWatchdogTest : public EventLoopFixture {
 protected:
  static constexpr Duration kRunDuration = 10s;
  static constexpr Duration kNoAnswer = 1000s;

  void run_watchdog() {
    const auto create_client = [&](const TlsFiles&, const std::vector<std::string>& addresses) {
      return std::make_unique<CallbackClient>(
          [this, address = addresses.at(0), is_connected = false](const auto& request) mutable {
            auto response = handle_request(address, is_connected, request);
            is_connected = response.has_value();
            return response;
          });
    };
    std::atomic<bool> has_ended = false;
    const auto sleep_for = [&](Duration duration) {
      time_ += duration;
      has_ended = time_ >= kRunDuration;
    };
    const auto on_replaced = [&](size_t index) {
      redirected_indexes_.push_back(index);
      replacement_delay_ = time_ - fault_time_;
    };
    const auto watchdog =
        LeaderWatchdog::create({.endpoints = {"client:0", "client:1", "client:2"}},
                               {[&] { return time_ >= urgent_time_; }, on_replaced},
                               {create_client, [&] { return MonotonicTime() + time_; }, sleep_for});
    EXPECT_TRUE(run_until([&] { return has_ended.load(); }));
  }

  Duration time_{};
  // From `fault_time_` on, `get_fault_delay_` adds to the latency of each request.
  Duration fault_time_ = 3s;
  std::function<Duration(size_t index, const HttpRequest&)> get_fault_delay_ =
      [](size_t index, const auto&) { return index == 0 ? kNoAnswer : 0s; };
  Duration urgent_time_{};
  Duration handshake_duration_ = 5ms;
  std::array<uint64_t, 3> commit_indexes_ = {9, 9, 8};
  std::optional<size_t> losing_candidate_index_;
  Duration election_duration_{};

  std::vector<size_t> candidate_indexes_;
  std::vector<size_t> redirected_indexes_;
  Duration replacement_delay_ = kNoAnswer;

 private:
  Result<HttpsResponse> handle_request(const std::string& address, bool is_connected,
                                       const HttpRequest& request) {
    const size_t index = address.back() - '0';
    Duration latency = is_connected ? 1ms : handshake_duration_;
    if (time_ >= fault_time_) latency += get_fault_delay_(index, request);
    time_ += std::min(latency, request.timeout);
    if (latency > request.timeout || time_ >= kRunDuration) {
      return make_error(ErrorCode::kTimeout, "no answer from {}", address);
    }
    if (address.starts_with("peer")) return handle_election_request(index, request);
    if (request.target.ends_with("list")) return HttpsResponse{200, make_member_list().dump()};
    return HttpsResponse{200, make_status(index).dump()};
  }

  HttpsResponse handle_election_request(size_t index, const HttpRequest& request) {
    // The tag and value of the type, the recipient, the sender and the term.
    EXPECT_THAT(request.body, ElementsAre(0x08, 14, 0x10, index + 1, 0x18, 1, 0x20, term_));
    candidate_indexes_.push_back(index);
    ++term_;
    election_end_time_ = time_ + election_duration_;
    leader_identifier_ = index == losing_candidate_index_ ? 0 : index + 1;
    return {204};
  }

  // An election consists of the candidate's sync, and then the voter's.
  uint64_t get_known_leader(size_t index) const {
    if (time_ >= election_end_time_) return leader_identifier_;
    const bool is_vote_requested = time_ >= election_end_time_ - election_duration_ / 2;
    return is_vote_requested || index == candidate_indexes_.back() ? 0 : 1;
  }

  Json make_status(size_t index) const {
    return {{"version", "3.4.23"},
            {"header", {{"member_id", std::to_string(index + 1)}}},
            {"leader", std::to_string(get_known_leader(index))},
            {"raftTerm", std::to_string(term_)},
            {"raftIndex", std::to_string(commit_indexes_[index])}};
  }

  static Json make_member_list() {
    Json list;
    for (size_t index = 0; index < 3; ++index) {
      const std::string url = make_member_url(fmt::format("peer:{}", index));
      list["members"].push_back(
          {{"ID", std::to_string(index + 1)}, {"peerURLs", Json::array({url})}});
    }
    return list;
  }

  Duration election_end_time_{};
  uint64_t term_ = 2;
  uint64_t leader_identifier_ = 1;
};

TEST_F(LeaderWatchdogTest, ReplacesASilentLeaderByTheFollowerWithTheHighestCommitIndex) {
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, ElementsAre(1));
  EXPECT_THAT(redirected_indexes_, ElementsAre(1));
  EXPECT_LT(replacement_delay_, 170ms);  // An interval, two timeouts and the election's requests.
}

TEST_F(LeaderWatchdogTest, TriesTheOtherFollowerIfTheFirstDoesNotWin) {
  commit_indexes_ = {9, 8, 9};
  losing_candidate_index_ = 2;
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, ElementsAre(2, 1));
  EXPECT_THAT(redirected_indexes_, ElementsAre(1));
  EXPECT_LT(replacement_delay_, 230ms);
}

TEST_F(LeaderWatchdogTest, LetsASlowElectionFinish) {
  election_duration_ = 100ms;
  run_watchdog();
  EXPECT_EQ(redirected_indexes_.size(), 1U);
  EXPECT_EQ(candidate_indexes_.size(), 1U);
}

TEST_F(LeaderWatchdogTest, ToleratesOneLostProbeWhereHandshakesAreSlow) {
  handshake_duration_ = 200ms;
  bool is_next_request_lost = true;
  get_fault_delay_ = [&](size_t index, const auto&) {
    const bool is_silent = index == 0 && time_ >= fault_time_ + 1s;
    return std::exchange(is_next_request_lost, false) || is_silent ? kNoAnswer : 0s;
  };
  run_watchdog();
  EXPECT_THAT(redirected_indexes_, ElementsAre(1));
  EXPECT_GT(replacement_delay_, 1s);
}

TEST_F(LeaderWatchdogTest, KeepsALeaderThatOnlyWaitsForItsDisk) {
  get_fault_delay_ = [](size_t index, const HttpRequest& request) {
    return index == 0 && request.target != "/version" ? 150ms : 0ms;
  };
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, IsEmpty());
}

TEST_F(LeaderWatchdogTest, KeepsAPausedLeaderUnlessTheLogIsUrgent) {
  urgent_time_ = kNoAnswer;
  get_fault_delay_ = [&](size_t index, const auto&) {
    return index == 0 ? std::max(250ms - time_ % 3s, 0ns) : 0s;
  };
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, IsEmpty());
}

TEST_F(LeaderWatchdogTest, ReplacesASilentLeaderOnceTheLogIsUrgentDespiteARecentPause) {
  const Duration cut_time = fault_time_ + 500ms;
  urgent_time_ = cut_time + 200ms;
  get_fault_delay_ = [&](size_t index, const auto&) {
    if (index != 0) return 0ns;
    return time_ >= cut_time ? kNoAnswer : std::max(fault_time_ + 250ms - time_, 0ns);
  };
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, ElementsAre(1));
  EXPECT_GE(fault_time_ + replacement_delay_, urgent_time_);
  EXPECT_LT(fault_time_ + replacement_delay_, urgent_time_ + 70ms);
}

TEST_F(LeaderWatchdogTest, KeepsALeaderThatHasAnsweredOnlyBriefly) {
  fault_time_ = 1500ms;
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, IsEmpty());
}

TEST_F(LeaderWatchdogTest, StartsNoElectionInAMinority) {
  get_fault_delay_ = [](size_t index, const auto&) { return index < 2 ? kNoAnswer : 0s; };
  run_watchdog();
  EXPECT_THAT(candidate_indexes_, IsEmpty());
}

TEST_F(LeaderWatchdogTest, RunsInEveryEtcdLog) {
  ASSERT_TRUE(generate_tls_files(get_path("tls")));
  const EtcdLogOptions options{{reserve_address()}, get_tls_files(get_path("tls"))};
  std::atomic<bool> is_probed = false;
  const auto member =
      HttpsResponder::create(options.tls, options.endpoints[0], [&](const HttpRequest& request) {
        is_probed = request.target.ends_with("status");
        return HttpsResponse{503};
      });
  const auto log = create_etcd_log(*loop_, options);
  EXPECT_TRUE(run_until([&] { return is_probed.load(); }));
}

class LeaderWatchdogEtcdTest : public EtcdClusterFixture {
 protected:
  // Makes member 0 the leader, and gives the others an election timeout longer than any wait here.
  void SetUp() override {
    etcd_program_ = get_path("etcd");
    std::ofstream(etcd_program_) << R"(#!/bin/sh
[ "$1" = --name=a ] && exec etcd "$@" --election-timeout=5000
exec etcd "$@" --election-timeout=50000 --initial-election-tick-advance=false
)";
    std::filesystem::permissions(etcd_program_, std::filesystem::perms::owner_all);
    EtcdClusterFixture::SetUp();
    log_.reset();  // It has its own watchdog.
  }
};

TEST_F(LeaderWatchdogEtcdTest, ReplacesALostLeaderBeforeTheElectionTimeout) {
  // Applies to every timeout of the watchdog, so that none expires on a loaded machine.
  static constexpr int kTimeoutFactor = 100;
  const auto create_client = [](const TlsFiles& tls, const std::vector<std::string>& addresses) {
    const std::shared_ptr<HttpsClient> client = HttpsClient::create(tls, addresses).value();
    return std::make_unique<CallbackClient>([client](HttpRequest request) {
      request.timeout *= kTimeoutFactor;
      request.hedge_interval *= kTimeoutFactor;
      return client->send_request(request);
    });
  };
  EtcdLogOptions options{.tls = get_tls_files(get_path("tls"))};
  for (const EtcdMember& member : members_) options.endpoints.push_back(member.client_address);
  const size_t leader_index = find_leader();
  std::atomic<int> probe_count = 0;
  std::atomic<bool> is_replaced = false;
  const auto watchdog = LeaderWatchdog::create(
      options, {[] { return true; }, [&](size_t) { is_replaced = true; }},
      {create_client,
       [] { return MonotonicTime(read_clock().time_since_epoch() / kTimeoutFactor); },
       [&](Duration duration) {
         ++probe_count;
         std::this_thread::sleep_for(duration);
       }});
  ASSERT_TRUE(run_until([&] { return probe_count > 50; }));
  ASSERT_FALSE(is_replaced);

  kill_member(leader_index);
  ASSERT_TRUE(run_until([&] { return is_replaced.load(); }, 20s));
  log_ = create_log({0, 1, 2});
  append_record("after");
  expect_all_records(*log_);
}

}  // namespace
}  // namespace buddy
