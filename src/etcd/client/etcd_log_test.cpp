#include "etcd/client/etcd_log.h"

#include <random>

#include <gmock/gmock.h>

#include "etcd/client/etcd_monitor.h"
#include "etcd/client/log_operations.h"
#include "etcd/etcd_cluster_fixture.h"

namespace buddy {
namespace {

std::string make_random_bytes(size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

// Answers each read-only transaction as it did the first time, like a member that was paused.
class StaleReadClient final : public HttpsClient {
 public:
  explicit StaleReadClient(std::unique_ptr<HttpsClient> client) : client_(std::move(client)) {}

  Result<HttpsResponse> send_request(const HttpRequest& request) override {
    const bool is_read_only = request.body.find("request_delete_range") == std::string::npos;
    if (is_read_only && responses_.contains(request.body)) return responses_[request.body];
    return responses_[request.body] = client_->send_request(request);
  }
  size_t get_address_count() const override { return 1; }
  void switch_address() override {}
  void redirect_requests(size_t) override {}
  void cancel() override {}

 private:
  std::unique_ptr<HttpsClient> client_;
  std::map<std::string, Result<HttpsResponse>> responses_;
};

class EtcdLogTest : public EtcdClusterFixture {
 protected:
  std::unique_ptr<HttpsClient> create_client(const std::string& tls_directory = "tls") {
    return HttpsClient::create(get_tls_files(get_path(tls_directory)), {members_[0].client_address})
        .value();
  }

  Result<LogPage> read_first_record(const std::string& tls_directory = "tls") {
    ConfirmingClient client(create_client(tls_directory));
    return read_log_page(client, 1, 1, 30s);
  }

  void write_snapshot(const LogSnapshot& snapshot) {
    retry_call<void>([&](auto done) { log_->write_snapshot(snapshot, done); });
  }

  LogSnapshot read_snapshot() {
    return retry_call<LogSnapshot>([&](auto done) { log_->read_snapshot(done); });
  }
};

TEST_F(EtcdLogTest, AppendsOnlyAtTheExpectedHead) {
  for (const size_t size : {0UL, 1UL, 2UL, kMaxLogRecordBytes})
    append_record(make_random_bytes(size));
  expect_all_records(*log_);
  for (const LogHead stale : {LogHead{0, 0}, LogHead{1, 3}, LogHead{2, 4}, LogHead{1, 5}}) {
    EXPECT_FALSE(retry_call<bool>([&](auto done) { log_->append(stale, 2, "stale", done); }));
  }

  // A repeated request recognizes its own record, but not another writer's equal one.
  ConfirmingClient client(create_client());
  const auto append = [&](uint64_t nonce) {
    return retry_call<bool>([&](auto done) {
      done(append_log_record(client, {{1, 4}, 2, "takeover", nonce}, 5s));
    });
  };
  EXPECT_TRUE(append(7));
  EXPECT_TRUE(append(7));
  EXPECT_FALSE(append(8));
  EXPECT_EQ(read_page(*log_, 1).head, (LogHead{2, 5}));
}

TEST_F(EtcdLogTest, SnapshotReplacesOlderRecordsAndSnapshots) {
  EXPECT_EQ(read_snapshot().index, 0U);
  for (const char* record : {"1", "2", "3", "4"}) append_record(record);
  const LogSnapshot latest{3, make_random_bytes(2 * kMiB + 1)};
  write_snapshot({1, "first"});
  write_snapshot(latest);
  write_snapshot({2, "late"});

  EXPECT_TRUE(read_snapshot().data == latest.data);
  EXPECT_EQ(read_page(*log_, 3).snapshot_index, 3U);
  EXPECT_TRUE(read_page(*log_, 3).records.empty());
  EXPECT_EQ(read_page(*log_, 4).records, std::vector<std::string>{"4"});

  write_snapshot({4, "small"});
  const auto remaining = run_transaction(
      *create_client(), {{"success", Json::array({make_range_operation("a", "z")})}}, {30s, 1s});
  EXPECT_EQ(remaining.value().ranges[0].size(), 3U);  // The head, a manifest and a chunk.
}

TEST_F(EtcdLogTest, NeverReturnsADamagedRecord) {
  append_record("record");
  const Json put = make_put_operation("buddy/v1/records/00000000000000000001", "0123456789abcdefg");
  ASSERT_TRUE(run_transaction(*create_client(), {{"success", Json::array({put})}}, {30s, 1s}));
  EXPECT_EQ(read_first_record().error().code, ErrorCode::kDamaged);
}

TEST_F(EtcdLogTest, StaleReadsNeverShortenTheLogOrHideASnapshot) {
  ConfirmingClient client(std::make_unique<StaleReadClient>(create_client()));
  append_record("1");
  EXPECT_EQ(read_log_page(client, 3, 1, 30s).value().head.last_index, 1U);
  EXPECT_EQ(read_log_snapshot(client).value().index, 0U);
  append_record("2");
  write_snapshot({1, "snapshot"});
  EXPECT_EQ(read_log_page(client, 3, 1, 30s).value().head.last_index, 2U);
  EXPECT_EQ(read_log_snapshot(client).value().index, 1U);
}

TEST_F(EtcdLogTest, ReportsAnAlarmAndAnAbsentMember) {
  const size_t absent = (find_leader() + 1) % 3;
  const size_t present = (absent + 1) % 3;
  const auto client =
      HttpsClient::create(get_tls_files(get_path("tls")), {members_[present].client_address});
  const Json alarm = {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", "1"}};
  ASSERT_TRUE(call_etcd(**client, "maintenance/alarm", alarm, {30s, 1s}));
  const EtcdLogOptions options{{members_[present].client_address, members_[absent].client_address},
                               get_tls_files(get_path("tls"))};
  kill_member(absent);

  // The absent member's error comes last, and must not replace etcd's own.
  ConfirmingClient both(HttpsClient::create(options.tls, options.endpoints).value());
  EXPECT_THAT(append_log_record(both, {{}, 1, "record", 1}, 30s).error().message,
              testing::HasSubstr("database space exceeded"));
  const auto monitor = EtcdMonitor::create(options).value();
  std::vector<LogMember> members;
  ASSERT_TRUE(run_until([&] {
    members = monitor->get_members();
    return !members.empty() && members[0].is_reachable && members[1].name == members_[absent].name;
  }));
  EXPECT_THAT(members[0].error, testing::HasSubstr("NOSPACE"));
  EXPECT_THAT(members[0].version, testing::StartsWith("3."));
  EXPECT_FALSE(members[1].is_reachable);
}

TEST_F(EtcdLogTest, EtcdRefusesAnotherAuthoritysCertificate) {
  ASSERT_TRUE(generate_tls_files(get_path("other")));
  EXPECT_FALSE(read_first_record("other"));
  // This client trusts etcd, so the refusal is etcd's.
  std::ofstream(get_tls_files(get_path("other")).certificate_path, std::ios::app)
      << std::ifstream(get_tls_files(get_path("tls")).certificate_path).rdbuf();
  EXPECT_FALSE(read_first_record("other"));
}

TEST_F(EtcdLogTest, SurvivesASilentLeader) {
  const size_t leader = find_leader();
  log_ = create_log({leader, (leader + 1) % 3, (leader + 2) % 3});
  append_record("before");
  signal_member(leader, SIGSTOP);
  append_record("during");
  signal_member(leader, SIGCONT);
  wait_until_all_serve();
}

TEST_F(EtcdLogTest, DestructionCancelsCallbacks) {
  for (size_t index = 0; index < 3; ++index) signal_member(index, SIGSTOP);
  EXPECT_FALSE(await_call<LogPage>([&](auto done) { log_->read(1, done); }));
  log_->read(1, [](const auto&) { FAIL(); });
  log_->read_snapshot([](const auto&) { FAIL(); });
  log_.reset();
  loop_->stop();
  loop_->run();
}

}  // namespace
}  // namespace buddy
