#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <iostream>

#include "etcd/client/etcd_api.h"
#include "etcd/client/etcd_log.h"
#include "etcd/launcher/member_launcher.h"
#include "runtime/event_loop_fixture.h"

namespace buddy {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TlsFiles, certificate_path, key_path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdMember, name, peer_address, client_address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdMemberOptions, name, members, data_directory, tls,
                                   etcd_program, is_sole_survivor)

// A test fixture with three real etcd members and an EtcdLog. Each member is this test program,
// started again to run EtcdMemberProcess.DISABLED_Launch.
class EtcdClusterFixture : public EventLoopFixture {
 public:
  static constexpr const char* kOptionsVariable = "BUDDY_TEST_ETCD_OPTIONS";

 protected:
  void SetUp() override {
    ASSERT_TRUE(generate_tls_files(get_path("tls")));
    for (const char* name : {"a", "b", "c"}) {
      members_.push_back({name, reserve_address(), reserve_address()});
      ASSERT_TRUE(authorize_etcd_bootstrap(get_path(name)));
    }
    log_ = create_log({0, 1, 2});
    for (size_t index = 0; index < 3; ++index) start_member(index);
    wait_until_all_serve();
  }

  void TearDown() override {
    for (size_t index = 0; index < 3; ++index) {
      kill_member(index);
      if (HasFailure()) std::cerr << read_output(index);
    }
  }

  std::string get_data_path(size_t index) const { return get_path(members_[index].name); }

  EtcdMemberOptions get_options(size_t index) const {
    return {.name = members_[index].name,
            .members = members_,
            .data_directory = get_data_path(index),
            .tls = get_tls_files(get_path("tls")),
            .etcd_program = etcd_program_};
  }

  void start_member(size_t index) { start_member(index, get_options(index)); }

  void start_member(size_t index, const EtcdMemberOptions& options) {
    std::string program = "/proc/self/exe";
    std::string filter = "--gtest_filter=EtcdMemberProcess.*";
    std::string enable = "--gtest_also_run_disabled_tests";
    std::string variable = fmt::format("{}={}", kOptionsVariable, Json(options).dump());
    std::string search_path = fmt::format("PATH={}", getenv("PATH"));
    const std::array<char*, 4> arguments = {program.data(), filter.data(), enable.data()};
    const std::array<char*, 3> environment = {variable.data(), search_path.data()};
    const std::string output_path = get_data_path(index) + ".log";
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, output_path.c_str(),
                                     O_WRONLY | O_CREAT | O_TRUNC, 0600);
    posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
    CHECK(posix_spawn(&processes_[index], program.c_str(), &actions, nullptr, arguments.data(),
                      environment.data()) == 0);
    posix_spawn_file_actions_destroy(&actions);
  }

  void signal_member(size_t index, int signal_number) {
    if (processes_[index] != 0) kill(processes_[index], signal_number);
  }

  void kill_member(size_t index) {
    signal_member(index, SIGKILL);
    if (processes_[index] != 0) waitpid(std::exchange(processes_[index], 0), nullptr, 0);
  }

  std::string read_output(size_t index) const {
    std::ifstream file(get_data_path(index) + ".log");
    return {std::istreambuf_iterator<char>(file), {}};
  }

  bool wait_for_output(size_t index, const std::string& text) {
    return run_until([&] { return read_output(index).find(text) != std::string::npos; });
  }

  std::unique_ptr<DurableLog> create_log(const std::vector<size_t>& indexes) {
    EtcdLogOptions options{.tls = get_tls_files(get_path("tls"))};
    for (const size_t index : indexes) options.endpoints.push_back(members_[index].client_address);
    return create_etcd_log(*loop_, options).value();
  }

  Result<Json> call_member(size_t index, const std::string& method) {
    const auto client =
        HttpsClient::create(get_tls_files(get_path("tls")), {members_[index].client_address});
    return call_etcd(*client.value(), method, Json::object(), {5s, 5s});
  }

  size_t find_leader() {
    size_t index = 0;
    EXPECT_TRUE(run_until([&] {
      index = (index + 1) % 3;
      Result<Json> status = call_member(index, "maintenance/status");
      return status && (*status)["leader"] == (*status)["header"]["member_id"];
    }));
    return index;
  }

  // Runs the DurableLog call that `start` makes with the given callback.
  template <typename Value>
  Result<Value> await_call(const std::function<void(DurableLog::Callback<Value>)>& start) {
    std::optional<Result<Value>> result;
    start([&](Result<Value> outcome) {
      result = std::move(outcome);
      loop_->stop();
    });
    while (!result) loop_->run();
    return *result;
  }

  // Repeats the call until it succeeds.
  template <typename Value>
  Value retry_call(const std::function<void(DurableLog::Callback<Value>)>& start) {
    Result<Value> result = make_error(ErrorCode::kTimeout, "not attempted");
    run_until([&] { return result || (result = await_call<Value>(start)); });
    if (!result) throw std::runtime_error(result.error().message);
    if constexpr (!std::is_void_v<Value>) return *result;
  }

  LogPage read_page(DurableLog& log, uint64_t first_index) {
    return retry_call<LogPage>([&](auto done) { log.read(first_index, done); });
  }

  void append_record(const std::string& record) {
    const LogHead expected{records_.empty() ? 0U : 1U, records_.size()};
    // False means that an attempt which timed out was applied; expect_all_records verifies that.
    retry_call<bool>([&](auto done) { log_->append(expected, 1, record, done); });
    records_.push_back(record);
  }

  void expect_all_records(DurableLog& log) {
    std::vector<std::string> records;
    for (LogPage page; !(page = read_page(log, records.size() + 1)).records.empty();) {
      records.insert(records.end(), page.records.begin(), page.records.end());
    }
    EXPECT_TRUE(records == records_) << records.size() << " of " << records_.size() << " records";
  }

  // Also verifies that each member has every record.
  void wait_until_all_serve() {
    for (size_t index = 0; index < 3; ++index) expect_all_records(*create_log({index}));
  }

  std::string etcd_program_ = "etcd";
  std::vector<EtcdMember> members_;
  std::unique_ptr<DurableLog> log_;
  std::vector<std::string> records_;

 private:
  std::array<pid_t, 3> processes_{};
};

}  // namespace buddy
