#include "etcd/client/confirming_client.h"

#include <filesystem>

#include <boost/endian/conversion.hpp>

#include "etcd/client/log_operations.h"
#include "etcd/etcd_cluster_fixture.h"
#include "etcd/launcher/etcd_database.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

class ConfirmingClientTest : public EtcdClusterFixture {
 protected:
  ConfirmingClient create_client(const std::vector<size_t>& indexes) {
    std::vector<std::string> addresses;
    addresses.reserve(indexes.size());
    for (const size_t index : indexes) addresses.push_back(members_[index].client_address);
    return ConfirmingClient(HttpsClient::create(get_tls_files(get_path("tls")), addresses).value());
  }

  // Leaves member 0 running with valid files, but without the effect of the record "second".
  void skip_second_record() {
    const std::string path = get_data_path(0) + "/etcd/member/snap/db";
    const std::string key = "consistent_index";
    append_record("first");
    std::string database;
    ASSERT_TRUE(run_until([&] {
      database = read_file(path).value();
      const auto summary = inspect_database(std::as_bytes(std::span(database)));
      return summary && summary->last_record_index == 1;
    }));
    append_record("second");
    wait_until_all_serve();
    // The read adds a Raft entry that member 2 lacks, so the other two start from their disks.
    kill_member(2);
    ASSERT_TRUE(run_until([&] {
      return read_last_index(create_client({0}).get_https_client(), /*is_ordered=*/true, 4s)
          .has_value();
    }));
    const uint64_t index = boost::endian::native_to_big(
        std::stoul(call_member(0, "maintenance/status").value()["raftIndex"].get<std::string>()));
    for (size_t member = 0; member < 2; ++member) signal_member(member, SIGKILL);
    for (size_t member = 0; member < 2; ++member) kill_member(member);
    for (size_t offset = 0; (offset = database.find(key, offset)) != std::string::npos;) {
      std::memcpy(&database[offset += key.size()], &index, sizeof(index));
    }
    // The launcher would refuse this database, so it is installed after the launcher's checks.
    ASSERT_TRUE(replace_file(get_path("db"), database));
    EtcdMemberOptions options = get_options(0);
    options.etcd_program = get_path("etcd");
    std::ofstream(options.etcd_program)
        << fmt::format("#!/bin/sh\n[ \"$1\" = --version ] || cp '{}' '{}'\nexec etcd \"$@\"\n",
                       get_path("db"), path);
    std::filesystem::permissions(options.etcd_program, std::filesystem::perms::owner_all);
    start_member(0, options);
    for (size_t member = 1; member < 3; ++member) start_member(member);
    ASSERT_EQ(read_page(*create_log({0}), 1).head, (LogHead{1, 1}));
    expect_all_records(*create_log({2}));
  }
};

TEST_F(ConfirmingClientTest, OneMemberNeitherHidesNorCommitsARecord) {
  ASSERT_NO_FATAL_FAILURE(skip_second_record());
  const auto read_second_record = [&](const std::vector<size_t>& indexes) {
    ConfirmingClient client = create_client(indexes);
    return retry_call<LogPage>([&](auto done) { done(read_log_page(client, 2, 1, 30s)); }).records;
  };
  EXPECT_EQ(read_second_record({0, 1, 2}), std::vector<std::string>{"second"});

  // Only member 0 has this head, so the comparison succeeds there.
  ConfirmingClient client = create_client({0, 1, 2});
  ASSERT_TRUE(run_until([&] {
    EXPECT_FALSE(append_log_record(client, {{1, 1}, 1, "forked", 7}, 30s).value_or(false));
    return read_page(*create_log({0}), 2).records == std::vector<std::string>{"forked"};
  }));
  EXPECT_EQ(read_second_record({0, 1, 2}), std::vector<std::string>{"second"});
  EXPECT_EQ(read_second_record({1, 0, 2}), std::vector<std::string>{"second"});
}

TEST_F(ConfirmingClientTest, OnlyASoleMemberNeedsNoWitness) {
  append_record("first");
  wait_until_all_serve();
  // The other members run, but this client has wrong addresses for them.
  ConfirmingClient client(HttpsClient::create(get_tls_files(get_path("tls")),
                                              {members_[0].client_address, reserve_address()})
                              .value());
  EXPECT_FALSE(read_log_page(client, 1, 1, 30s));

  for (size_t index = 0; index < 3; ++index) kill_member(index);
  EtcdMemberOptions options = get_options(0);
  options.is_sole_survivor = true;
  start_member(0, options);
  const LogHead head = read_page(*log_, 1).head;
  retry_call<bool>([&](auto done) { log_->append(head, 2, "second", done); });
  EXPECT_EQ(read_page(*log_, 2).records, std::vector<std::string>{"second"});
}

}  // namespace
}  // namespace buddy
