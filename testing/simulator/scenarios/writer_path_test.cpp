// A volume continues where its writers reach it, in failovers and in planned changes.

#include "health/stall_bound.h"
#include "simulator/scenarios/attachment_fixture.h"

namespace buddy {
namespace {

class WriterPathTest : public AttachmentFixture {
 protected:
  struct Guest {
    const SimulatedHost& host;
    Handle handle;
  };

  static constexpr int64_t kPhaseCount = 6;

  void TearDown() override {
    users.clear();
    AttachmentFixture::TearDown();
  }

  Guest add_guest(const proto::AttachmentChange& attach) {
    const std::string token = attach_token(attach);
    const User& user = add_user(/*io_timeout=*/60s);
    return {user.host, open_token(user, token).value()};
  }

  Guest add_writer(bool is_shared = false) {
    proto::AttachmentChange attach = make_attach("writer");
    attach.mutable_attach()->set_is_shared(is_shared);
    Guest writer = add_guest(attach);
    EXPECT_TRUE(write_block(writer.handle, 'a'));
    return writer;
  }

  // Starts another cluster, in which the next fault has another phase in the idle links' pings.
  void restart_cluster(int64_t phase_index) {
    users.clear();
    SetUp();
    cluster->run_for(phase_index * 90ms);
  }

  void cut_guest(const Guest& guest, const SimulatedServer& server) {
    get_network().partition_hosts(guest.host, server.get_host());
  }

  void cut_guest_except_from(const Guest& guest, std::vector<const SimulatedServer*> servers) {
    for (const SimulatedServer& server : cluster->get_servers()) {
      if (std::ranges::count(servers, &server) == 0) cut_guest(guest, server);
    }
  }

  bool can_write(const Guest& guest) {
    const auto has_succeeded = std::make_shared<bool>(false);
    guest.handle->write(kOffsetBytes, make_block('b'),
                        [=](const Result<>& result) { *has_succeeded = result.has_value(); });
    return cluster->run_until([&] { return *has_succeeded; }, kStallBound);
  }
};

TEST_F(WriterPathTest, ReaderAcrossAPartitionDoesNotTakeTheVolume) {
  for (int64_t index = 0; index < 4 * kPhaseCount; ++index) {
    SCOPED_TRACE(index);
    const bool is_writer_idle = index % 2 == 0;
    const bool is_writer_with_primary = index % 4 < 2;
    restart_cluster(index / 4);
    const Guest writer = add_writer();
    proto::AttachmentChange attach = make_attach("backup");
    attach.mutable_attach()->set_is_read_only(true);
    const Guest reader = add_guest(attach);
    ASSERT_EQ(read_block(reader.handle), 'a');
    cluster->run_for(3s);
    partition_processes(*old_primary, *old_buddy);
    cut_guest(writer, is_writer_with_primary ? *old_buddy : *old_primary);
    cut_guest(reader, is_writer_with_primary ? *old_primary : *old_buddy);
    reader.handle->read(kOffsetBytes, kBlockBytes, [](const Result<Buffer>&) {});
    if (is_writer_idle) cluster->run_for(2 * kStallBound);
    EXPECT_TRUE(can_write(writer));
  }
}

TEST_F(WriterPathTest, IdleGuestKeepsItsVolumeInAPartition) {
  for (int64_t index = 0; index < 2 * kPhaseCount; ++index) {
    SCOPED_TRACE(index);
    restart_cluster(index / 2);
    const bool is_shared_writer = index % 2 == 0;
    const auto add_guest_without_write = [this] {
      const User& user = add_user(/*io_timeout=*/60s);
      proto::AttachmentChange change;
      change.mutable_open_name()->mutable_peer()->set_gateway("gateway");
      const auto candidate = cluster->wait_for_result<proto::AttachmentResult>(
          [&](auto callback) { user.volume->change_attachments(change, callback); });
      return Guest{user.host, user.volume->create_view(get_volume_access(candidate.value()))};
    };
    const Guest guest =
        is_shared_writer ? add_writer(/*is_shared=*/true) : add_guest_without_write();
    cluster->run_for(3s);
    partition_processes(*old_primary, *old_buddy);
    cut_guest(guest, *old_primary);
    cluster->run_for(2 * kStallBound);
    EXPECT_EQ(&get_primary(), old_buddy);
    EXPECT_TRUE(read_block(guest.handle));
  }
}

TEST_F(WriterPathTest, DrainKeepsTheOnlyMemberThatAnIdleWriterReaches) {
  const Guest writer = add_writer();
  cut_guest_except_from(writer, {old_primary});
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  EXPECT_FALSE(cluster->run_until([this] { return !is_member(*old_primary); }, 2min));
  EXPECT_TRUE(can_write(writer));
  get_network().heal_partitions();
  EXPECT_TRUE(cluster->run_until([this] { return find_copy(*old_primary) == nullptr; }, 2min));
}

TEST_F(WriterPathTest, DrainFindsAServerThatAnIdleWriterReaches) {
  const Guest writer = add_writer();
  cut_guest(writer, *old_buddy);
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  EXPECT_TRUE(cluster->run_until([this] { return find_copy(*old_primary) == nullptr; }, 2min));
  EXPECT_TRUE(can_write(writer));
}

TEST_F(WriterPathTest, DrainDoesNotWaitForADeadWriter) {
  const Guest writer = add_writer();
  cut_guest_except_from(writer, {});
  ASSERT_TRUE(set_mode(*old_primary, proto::MODE_DRAINING));
  EXPECT_TRUE(cluster->run_until([this] { return find_copy(*old_primary) == nullptr; }, 15s));
}

}  // namespace
}  // namespace buddy
