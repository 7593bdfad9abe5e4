#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <set>

#include "common/log.h"
#include "frontend/testing/vhost_user_world.h"
#include "frontend/vhost_user/inflight_region.h"
#include "runtime/process_identity.h"
#include "runtime/socket_address.h"

namespace buddy::vhost_user {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class VhostUserTest : public testing::Test, protected test::VhostUserWorld {
 protected:
  VhostUserTest() { connect(); }

  void connect() {
    ASSERT_TRUE(driver->connect(socket_path));
    ASSERT_TRUE(driver->start_queues());
  }

  // Each slot has one block.
  Segment get_buffer(uint16_t slot) const {
    return {driver->get_data_address() + slot * kBlockBytes, kBlockBytes};
  }
  std::span<std::byte> get_bytes(Segment segment) const {
    return driver->get_memory().subspan(segment.address, segment.size_bytes);
  }
  GuestDriver::Slot& get_slot(uint16_t slot) const {
    return driver->get_queue_memory(0).slots[slot];
  }

  void publish(uint16_t head, uint32_t queue = 0) {
    driver->publish_head(queue, head);
    driver->notify_device(queue);
  }

  void submit(uint16_t slot, uint32_t type, uint64_t offset_bytes = 0, uint32_t queue = 0) {
    driver->prepare_request(queue, slot, type, offset_bytes, get_buffer(slot));
    publish(slot, queue);
  }

  void submit_write(uint16_t slot, char letter, uint64_t offset_bytes = 0, uint32_t queue = 0) {
    std::ranges::fill(get_bytes(get_buffer(slot)), static_cast<std::byte>(letter));
    submit(slot, VIRTIO_BLK_T_OUT, offset_bytes, queue);
  }

  // Such as "3" for a success of slot 3 and "3:1" for status 1. Like a guest, it looks only after
  // an interrupt.
  std::vector<std::string> collect_completions(uint32_t queue = 0, Duration duration = 100ms) {
    run_for(duration);
    std::vector<std::string> completions;
    if (eventfd_t count = 0; eventfd_read(driver->get_call(queue), &count) != 0) return completions;
    while (const auto done = driver->take_completion(queue)) {
      completions.push_back(done->status == VIRTIO_BLK_S_OK
                                ? fmt::format("{}", done->slot)
                                : fmt::format("{}:{}", done->slot, done->status));
    }
    return completions;
  }

  char get_stored_letter(uint64_t offset_bytes = 0) const {
    return static_cast<char>(cluster.data[offset_bytes]);
  }
  uint64_t get_generation() {
    return cluster.get_volume("disk")->table.attachments(0).generation();
  }

  bool is_closed() {
    run_for(10ms);
    return has_peer_closed(driver->get_socket());
  }

  void pass_log() {
    ASSERT_TRUE(driver->call(kSetLogBase, encode_struct(FileRange{get_log_bytes()}),
                             std::array{log_file.get()}));
  }
  uint64_t get_log_bytes() const {
    return divide_rounding_up(driver->get_memory().size(), 8 * kLogPageBytes);
  }
  size_t count_logged_pages() const {
    std::vector<uint8_t> log(get_log_bytes());
    EXPECT_GT(pread(log_file.get(), log.data(), log.size(), 0), 0);
    size_t count = 0;
    for (const uint8_t bits : log) count += std::popcount(bits);
    return count;
  }

  void set_features(uint64_t features) {
    ASSERT_TRUE(driver->send(kSetFeatures, encode_struct(features)));
    ASSERT_TRUE(driver->call(kGetFeatures));
  }
  void start_migration() {
    pass_log();
    set_features(GuestDriver::kFeatures | kLogAllFeature);
  }
  void reconnect_during_migration() {
    ASSERT_TRUE(driver->connect(socket_path));
    ASSERT_TRUE(driver->start_queues(GuestDriver::kFeatures | kLogAllFeature));
    pass_log();
  }
  void stop_queues() {
    for (const uint32_t queue : {0, 1})
      ASSERT_TRUE(driver->call(kGetRingBase, encode_struct(RingState{queue})));
  }
  // The source's gateway ends, and the guest continues in a new front end.
  void connect_destination() {
    restart_gateway();
    driver->discard_inflight_region();
    connect();
  }

  bool try_read(uint32_t queue = 0) {
    submit(0, VIRTIO_BLK_T_IN, 0, queue);
    const std::vector<std::string> completions = collect_completions(queue);
    EXPECT_THAT(completions, ElementsAre(testing::AnyOf("0", "0:1")));
    return completions == std::vector<std::string>{"0"};
  }

  const FileDescriptor log_file = create_memory_file("log", get_log_bytes()).value();

  Result<> send_memory_table(const std::vector<MemoryRegion>& regions, int file) {
    std::vector<std::byte> payload(sizeof(MemoryTableHeader) + std::span(regions).size_bytes());
    const MemoryTableHeader header{static_cast<uint32_t>(regions.size())};
    copy_bytes(std::as_bytes(std::span(regions)),
               copy_bytes(encode_struct(header), payload.data()));
    return driver->send(kSetMemoryTable, payload, std::vector(regions.size(), file));
  }
};

TEST_F(VhostUserTest, ServesQueuesPastTheWrapOfTheirIndexes) {
  for (int round = 0; round < 300; ++round) {
    for (uint16_t slot = 0; slot < GuestDriver::kQueueSize; ++slot) {
      driver->prepare_request(1, slot, VIRTIO_BLK_T_FLUSH, 0, {});
      publish(slot, 1);
    }
    ASSERT_EQ(collect_completions(1, 20us).size(), GuestDriver::kQueueSize);
  }
  submit_write(1, 'a', kBlockBytes, /*queue=*/1);
  ASSERT_THAT(collect_completions(1), ElementsAre("1"));
  submit(2, VIRTIO_BLK_T_IN, kBlockBytes);
  EXPECT_THAT(collect_completions(), ElementsAre("2"));
  EXPECT_EQ(get_bytes(get_buffer(2)).back(), std::byte{'a'});
}

TEST_F(VhostUserTest, AcceptsAnyDivisionOfARequestIntoDescriptors) {
  const uint64_t address = get_buffer(0).address;
  const virtio_blk_outhdr header{.type = VIRTIO_BLK_T_OUT, .sector = 1};
  std::ranges::fill(get_bytes({address, kBlockBytes}), std::byte{'a'});
  std::memcpy(get_bytes({address, sizeof(header)}).data(), &header, sizeof(header));
  auto& descriptors = driver->get_queue_memory(0).descriptors;
  descriptors[5] = {address, 3, VRING_DESC_F_NEXT, 9};
  descriptors[9] = {address + 3, 13 + 100, VRING_DESC_F_NEXT, 7};
  descriptors[7] = {address + 1000, 412, VRING_DESC_F_NEXT, 8};
  descriptors[8] = {driver->get_address(&get_slot(5).status), 1, VRING_DESC_F_WRITE, 0};
  get_slot(5).status = UINT8_MAX;
  publish(5);
  EXPECT_THAT(collect_completions(), ElementsAre("5"));
  EXPECT_EQ(std::ranges::count(cluster.data, std::byte{'a'}), kSectorBytes);
  EXPECT_EQ(get_stored_letter(kSectorBytes), 'a');
}

TEST_F(VhostUserTest, StoresThePayloadAsItWasAtTheSubmission) {
  cluster.stalled_name = "disk";
  submit_write(0, 'a');
  run_for(10ms);
  std::ranges::fill(get_bytes(get_buffer(0)), std::byte{'b'});
  get_slot(0).header.sector = 8;
  cluster.stalled_name.clear();
  EXPECT_THAT(collect_completions(), ElementsAre("0"));
  EXPECT_EQ(std::string({get_stored_letter(), get_stored_letter(kBlockBytes)}),
            std::string("a\0", 2));
}

TEST_F(VhostUserTest, FailsInvalidRequestsAndServesTheNext) {
  const uint64_t end_address = driver->get_memory().size();
  driver->prepare_request(0, 0, VIRTIO_BLK_T_OUT, 0, {end_address - 1, kBlockBytes});
  driver->prepare_request(0, 1, VIRTIO_BLK_T_IN, 0, {end_address, kBlockBytes});
  driver->prepare_request(0, 2, VIRTIO_BLK_T_OUT, 0, {0, kSectorBytes - 1});
  driver->prepare_request(0, 3, VIRTIO_BLK_T_OUT, 0, get_buffer(3));
  get_slot(3).header.sector = 1ULL << 55;  // The offset in bytes wraps around to 0.
  driver->prepare_request(0, 4, VIRTIO_BLK_T_IN, 0, {0, UINT32_MAX - kSectorBytes + 1});
  driver->prepare_request(0, 5, VIRTIO_BLK_T_SCSI_CMD, 0, {});
  driver->prepare_request(0, 6, VIRTIO_BLK_T_DISCARD, 0, {0, 32});
  driver->prepare_request(0, 7, VIRTIO_BLK_T_WRITE_ZEROES, 0, {0, 15});
  for (uint16_t slot = 0; slot < 8; ++slot) publish(slot);
  submit_write(8, 'a', kBlockBytes);
  EXPECT_THAT(collect_completions(),
              UnorderedElementsAre("0:1", "1:1", "2:1", "3:1", "4:1", "5:2", "6:2", "7:1", "8"));
  EXPECT_EQ(cluster.request_count, 2U);
}

TEST_F(VhostUserTest, MalformedChainStopsOnlyItsQueueUntilTheNextStart) {
  auto& descriptors = get_slot(0).descriptors;
  const std::vector<std::function<void()>> corruptions = {
      [&] { descriptors[1].next = 1; },
      [&] { descriptors[1].next = 3; },
      [&] { descriptors[1].flags = VRING_DESC_F_INDIRECT; },
      [&] { descriptors[1].addr = UINT64_MAX - 1; },
      [&] { descriptors[0].flags |= VRING_DESC_F_WRITE; },
      [&] { descriptors[2].flags = 0; },
      [&] { descriptors[2].addr = driver->get_memory().size(); },
      [&] { driver->get_queue_memory(0).descriptors[0].addr = driver->get_memory().size(); }};
  for (const auto& corrupt : corruptions) {
    driver->prepare_request(0, 0, VIRTIO_BLK_T_OUT, 0, get_buffer(0));
    corrupt();
    publish(0);
    submit(1, VIRTIO_BLK_T_IN, 0, /*queue=*/1);
    ASSERT_THAT(collect_completions(), IsEmpty());
    ASSERT_THAT(collect_completions(1), ElementsAre("1"));
    for (const uint32_t queue : {0, 1}) {
      ASSERT_TRUE(driver->call(kGetRingBase, encode_struct(RingState{queue})));
    }
    driver->prepare_request(0, 0, VIRTIO_BLK_T_FLUSH, 0, {});
    ASSERT_TRUE(driver->start_queues());
    ASSERT_THAT(collect_completions(), ElementsAre("0"));
  }
  EXPECT_EQ(get_metric("written_bytes_total"), 0);
}

TEST_F(VhostUserTest, HeadThatIsInFlightIsNotTakenAgain) {
  cluster.stalled_name = "disk";
  submit_write(0, 'a');
  publish(0);
  run_for(10ms);
  cluster.stalled_name.clear();
  EXPECT_THAT(collect_completions(), ElementsAre("0"));
}

TEST_F(VhostUserTest, HostileSettingsCloseOnlyTheirConnection) {
  const uint64_t size_bytes = driver->get_memory().size();
  const int memory_file = driver->get_memory_file();
  const FileDescriptor device(open("/dev/zero", O_RDWR | O_CLOEXEC));
  const std::vector<std::function<Result<>()>> violations = {
      [&] { return send_memory_table({{.size_bytes = size_bytes + 1}}, memory_file); },
      [&] {
        return send_memory_table({{0, size_bytes, 0, UINT64_MAX}}, memory_file);
      },
      [&] {
        return send_memory_table({{UINT64_MAX, size_bytes, 0, 0}}, memory_file);
      },
      [&] {
        return send_memory_table({{0, size_bytes, 1, 0}}, memory_file);
      },
      [&] { return send_memory_table({{.size_bytes = size_bytes}}, device.get()); },
      [&] { return send_memory_table({}, memory_file); },
      [&] { return driver->send(kSetMemoryTable, encode_struct(MemoryTableHeader{1})); },
      [&] {
        return driver->send(kSetRingSize, encode_struct(RingState{0, 1024}));
      },
      [&] {
        return driver->send(kSetRingSize, encode_struct(RingState{2, 3}));
      },
      [&] { return driver->send(kGetRingBase, encode_struct(RingState{kMaxQueueCount})); },
      [&] { return driver->send(kSetRingKick, encode_struct(0UL), std::array{device.get()}); },
      [&] {
        return driver->send(kSetRingKick, encode_struct(2UL), std::array{driver->get_kick(0)});
      },
      [&] {
        return driver->send(kGetConfig, encode_struct(ConfigHeader{1, UINT32_MAX}));
      },
      [&] { return driver->send(kGetFeatures, std::vector<std::byte>(kKiB)); }};
  for (const auto& violate : violations) {
    ASSERT_TRUE(violate());
    ASSERT_TRUE(is_closed()) << &violate - violations.data();
    connect();
    submit_write(0, 'a');
    ASSERT_THAT(collect_completions(), ElementsAre("0"));
  }
}

TEST_F(VhostUserTest, TruncatedMemoryCompletesNothingAndStoresNoZeros) {
  submit_write(0, 'a');
  ASSERT_THAT(collect_completions(), ElementsAre("0"));
  // The rings are in a mapping of their own, which stays intact.
  const uint64_t data_address = driver->get_data_address();
  ASSERT_TRUE(send_memory_table(
      {{.size_bytes = data_address}, {data_address, kDataBytes, data_address, data_address}},
      driver->get_memory_file()));
  run_for(1ms);
  submit_write(0, 'b');
  ASSERT_EQ(ftruncate(driver->get_memory_file(), static_cast<off_t>(data_address)), 0);
  EXPECT_TRUE(is_closed());
  EXPECT_THAT(collect_completions(), IsEmpty());
  EXPECT_EQ(get_stored_letter(), 'a');
}

TEST_F(VhostUserTest, ReadCompletesIntoTheCurrentMemoryTable) {
  std::ranges::fill(cluster.data, std::byte{'a'});
  cluster.stalled_name = "disk";
  submit(0, VIRTIO_BLK_T_IN);
  run_for(10ms);
  const uint64_t boundary = get_buffer(0).address + 100;
  ASSERT_TRUE(
      send_memory_table({{boundary, kBlockBytes, boundary, boundary}, {.size_bytes = boundary}},
                        driver->get_memory_file()));
  run_for(1ms);
  cluster.stalled_name.clear();
  EXPECT_THAT(collect_completions(), ElementsAre("0"));
  EXPECT_EQ(std::ranges::count(get_bytes(get_buffer(0)), std::byte{'a'}), kBlockBytes);
}

TEST_F(VhostUserTest, NextGatewayRepeatsExactlyTheRequestsInFlightInOrderAndInANewGeneration) {
  cluster.stalled_name = "disk";
  submit_write(7, 'a');
  submit_write(3, 'b');
  submit(5, VIRTIO_BLK_T_FLUSH);
  ASSERT_THAT(collect_completions(), ElementsAre("5"));
  const uint64_t generation = get_generation();
  restart_gateway();
  submit(6, VIRTIO_BLK_T_IN);
  cluster.stalled_name.clear();
  cluster.change_errors[proto::AttachmentChange::kOpenToken] = {ErrorCode::kTimeout};
  connect();
  EXPECT_THAT(collect_completions(0, 3s), IsEmpty());
  EXPECT_EQ(get_stored_letter(), 0);

  cluster.change_errors.clear();
  EXPECT_THAT(collect_completions(0, 2s), ElementsAre("7", "3", "6"));
  EXPECT_GT(get_generation(), generation);
  EXPECT_EQ(get_bytes(get_buffer(6)).front(), std::byte{'b'});
}

TEST_F(VhostUserTest, DestinationRepeatsExactlyTheRequestsThatADeadSourceHasLeft) {
  cluster.stalled_name = "disk";
  submit_write(7, 'a');
  submit_write(3, 'b', kBlockBytes);
  submit(5, VIRTIO_BLK_T_FLUSH);
  submit_write(4, 'c', 2 * kBlockBytes);
  ASSERT_THAT(collect_completions(), ElementsAre("5"));
  restart_gateway();
  // The state within a completion of head 4, after head 3 has replaced it in the record.
  auto& entries = driver->get_queue_memory(0).used_elements;
  ASSERT_EQ(entries[3].id, 4U);
  entries[3] = {.id = entries[1].id, .len = 4};
  submit(6, VIRTIO_BLK_T_FLUSH);
  driver->discard_inflight_region();
  connect();
  ASSERT_THAT(collect_completions(), ElementsAre("6"));

  restart_gateway();
  cluster.stalled_name.clear();
  connect();
  EXPECT_THAT(collect_completions(), UnorderedElementsAre("7", "3", "4"));
}

TEST_F(VhostUserTest, CompletionThatACrashHasInterruptedIsNotRepeated) {
  submit_write(2, 'a');
  ASSERT_THAT(collect_completions(), ElementsAre("2"));
  restart_gateway();
  // The state directly after the used index has been raised.
  const auto write_region = [&](auto value, size_t offset_bytes) {
    ASSERT_GT(pwrite(driver->get_inflight_file(), &value, sizeof(value), offset_bytes), 0);
  };
  write_region(uint16_t{0}, offsetof(InflightQueue::Header, used_index));
  write_region(uint8_t{1}, sizeof(InflightQueue::Header) + 2 * sizeof(InflightQueue::Entry));
  connect();
  submit_write(4, 'b');
  EXPECT_THAT(collect_completions(), ElementsAre("4"));
}

TEST_F(VhostUserTest, HoldsRequestsThroughErrorsThatMayPass) {
  for (const ErrorCode code : {ErrorCode::kTimeout, ErrorCode::kNoSpace}) {
    const uint64_t generation = get_generation();
    cluster.request_error = {code};
    submit_write(0, 'a');
    EXPECT_THAT(collect_completions(0, 10s), IsEmpty());
    cluster.request_error.reset();
    EXPECT_THAT(collect_completions(0, 2s), ElementsAre("0"));
    EXPECT_EQ(get_generation() > generation, code == ErrorCode::kTimeout);
  }
  cluster.request_error = {ErrorCode::kDamaged};
  submit(1, VIRTIO_BLK_T_IN);
  EXPECT_THAT(collect_completions(), ElementsAre("1:1"));
  EXPECT_EQ(get_metric("buffer_bytes"), 0);
}

TEST_F(VhostUserTest, RequestsThatOverlapAHeldWriteFollowIt) {
  cluster.request_error = {ErrorCode::kNoSpace};
  submit_write(0, 'a');
  run_for(100ms);
  cluster.request_error.reset();
  submit(1, VIRTIO_BLK_T_IN);
  submit_write(2, 'b');
  submit_write(3, 'c', kBlockBytes);
  submit(4, VIRTIO_BLK_T_FLUSH);
  EXPECT_THAT(collect_completions(), UnorderedElementsAre("3", "4"));
  EXPECT_THAT(collect_completions(0, 2s), ElementsAre("0", "1", "2"));
  EXPECT_EQ(get_bytes(get_buffer(1)).front(), std::byte{'a'});
  EXPECT_EQ(get_stored_letter(), 'b');
}

TEST_F(VhostUserTest, SocketKeepsItsPathIfTheGatewaysDirectoryChanges) {
  const std::string directory = std::exchange(options.socket_directory, "/nonexistent");
  restart_gateway();
  options.socket_directory = directory;
  connect();
  submit_write(0, 'a');
  EXPECT_THAT(collect_completions(), ElementsAre("0"));
}

TEST_F(VhostUserTest, AnswersGetRingBaseOnlyOnceItsRequestsHaveCompleted) {
  cluster.stalled_name = "disk";
  submit_write(0, 'a');
  run_for(10ms);
  ASSERT_TRUE(driver->send(kGetRingBase, encode_struct(RingState{0})));
  run_for(10ms);
  submit_write(1, 'b');
  run_for(10s);
  EXPECT_FALSE(has_input(driver->get_socket()));

  cluster.stalled_name.clear();
  EXPECT_THAT(driver->receive().value().payload,
              testing::ElementsAreArray(encode_struct(RingState{0, 1})));
  EXPECT_THAT(collect_completions(), ElementsAre("0"));
  EXPECT_EQ(get_stored_letter(), 'a');
}

TEST_F(VhostUserTest, AnswersTheHandshakeAndStopsAnIdleQueueWithoutTheCluster) {
  cluster.change_errors[proto::AttachmentChange::kInspect] = {ErrorCode::kTimeout};
  restart_gateway();
  connect();
  EXPECT_EQ(driver->read_config().value().capacity, kVolumeBytes / kSectorBytes);
  submit_write(0, 'a');
  EXPECT_THAT(collect_completions(0, 10s), IsEmpty());
  EXPECT_THAT(driver->call(kGetRingBase, encode_struct(RingState{0})).value().payload,
              testing::ElementsAreArray(encode_struct(RingState{0, 0})));
}

TEST_F(VhostUserTest, LogsEveryPageThatItChanges) {
  const uint64_t page_count = driver->get_memory().size() / kLogPageBytes;
  std::vector<uint8_t> log(divide_rounding_up(page_count, 8));
  const FileDescriptor file = create_memory_file("log", log.size()).value();
  std::ranges::fill(cluster.data, std::byte{'a'});
  ASSERT_TRUE(driver->send(kSetFeatures, encode_struct(GuestDriver::kFeatures | kLogAllFeature)));
  ASSERT_TRUE(driver->set_ring_addresses(0, kRingLogFlag));
  run_for(1ms);
  driver->prepare_request(0, 200, VIRTIO_BLK_T_IN, 0, {get_buffer(9).address - 1, kBlockBytes});
  publish(200);
  EXPECT_THAT(collect_completions(), IsEmpty()) << "there is no log yet";

  const std::vector before(driver->get_memory().begin(), driver->get_memory().end());
  cluster.stalled_name = "disk";
  ASSERT_TRUE(
      driver->call(kSetLogBase, encode_struct(FileRange{log.size()}), std::array{file.get()}));
  run_for(1ms);
  ASSERT_GT(pwrite(file.get(), log.data(), log.size(), 0), 0);
  cluster.stalled_name.clear();
  run_for(100ms);
  ASSERT_GT(pread(file.get(), log.data(), log.size(), 0), 0);
  std::set<uint64_t> changed_pages;
  std::set<uint64_t> logged_pages;
  for (uint64_t address = 0; address < before.size(); ++address) {
    const uint64_t page = address / kLogPageBytes;
    if (before[address] != driver->get_memory()[address]) changed_pages.insert(page);
    if ((log[page / 8] >> page % 8 & 1) != 0) logged_pages.insert(page);
  }
  EXPECT_EQ(changed_pages.size(), 4U) << "two of data, the status and the used ring";
  EXPECT_EQ(logged_pages, changed_pages);
}

TEST_F(VhostUserTest, GatewayThatReturnsDuringAMigrationLogsEveryPage) {
  start_migration();
  ASSERT_TRUE(try_read());
  EXPECT_LT(count_logged_pages(), 10U);
  restart_gateway();
  reconnect_during_migration();
  EXPECT_EQ(count_logged_pages(), driver->get_memory().size() / kLogPageBytes);
  EXPECT_TRUE(try_read());
  stop_queues();
  connect_destination();
  EXPECT_TRUE(try_read());
}

TEST_F(VhostUserTest, DestinationRefusesAGuestWhoseSourceHasLeftItsLogUnfinished) {
  start_migration();
  ASSERT_TRUE(try_read(/*queue=*/1));
  connect_destination();
  const uint64_t generation = get_generation();
  EXPECT_FALSE(try_read());
  // Neither a restart of the gateway nor a further migration repairs the memory.
  restart_gateway();
  connect();
  EXPECT_FALSE(try_read());
  start_migration();
  stop_queues();
  connect_destination();
  EXPECT_FALSE(try_read());
  EXPECT_EQ(get_generation(), generation);
}

TEST_F(VhostUserTest, DestinationRefusesAGuestWhoseUsedRingIsOutdatedToo) {
  start_migration();
  GuestDriver::QueueMemory& memory = driver->get_queue_memory(1);
  const GuestDriver::QueueMemory sent = memory;
  ASSERT_TRUE(try_read(/*queue=*/1));
  restart_gateway();
  memory.used_flags = sent.used_flags;
  memory.used_index = sent.used_index;
  connect_destination();
  EXPECT_FALSE(try_read());
}

TEST_F(VhostUserTest, DestinationServesAGuestThatHadNoRequestDuringItsMigration) {
  ASSERT_TRUE(try_read());
  start_migration();
  connect_destination();
  EXPECT_TRUE(try_read());
}

TEST_F(VhostUserTest, DestinationServesAGuestWhoseSourceHadReadItsWholeLog) {
  for (const bool has_later_request : {false, true}) {
    start_migration();
    ASSERT_TRUE(try_read());
    const std::vector<uint8_t> zeros(get_log_bytes());
    ASSERT_GT(pwrite(log_file.get(), zeros.data(), zeros.size(), 0), 0);
    run_for(1s);
    if (has_later_request) {
      ASSERT_TRUE(try_read());
      run_for(1s);
    }
    connect_destination();
    EXPECT_EQ(try_read(), !has_later_request);
  }
}

TEST_F(VhostUserTest, GuestLeavesADeadGatewayAfterACancelledMigration) {
  for (const bool is_cancelled_without_gateway : {false, true}) {
    start_migration();
    ASSERT_TRUE(try_read());
    if (is_cancelled_without_gateway) {
      restart_gateway();
      connect();
    } else {
      set_features(GuestDriver::kFeatures);
    }
    connect_destination();
    EXPECT_TRUE(try_read());
  }
}

TEST_F(VhostUserTest, KeepsRequestsInTheQueueAtTheMemoryLimit) {
  options.max_connection_buffer_bytes = kMaxPayloadBytes;
  restart_gateway();
  connect();
  cluster.stalled_name = "disk";
  for (uint16_t slot = 0; slot < 100; ++slot) {
    driver->prepare_request(0, slot, VIRTIO_BLK_T_OUT, 0, {driver->get_data_address(), kDataBytes});
    publish(slot);
  }
  run_for(100ms);
  EXPECT_GT(get_metric("buffer_bytes"), kMaxPayloadBytes / 2);
  EXPECT_LE(get_metric("buffer_bytes"), kMaxPayloadBytes);
  cluster.stalled_name.clear();
  EXPECT_EQ(collect_completions().size(), 100U);
}

TEST_F(VhostUserTest, ShutdownCompletesTheRequestsInFlightAndKeepsTheSocketsRecord) {
  cluster.stalled_name = "disk";
  submit_write(0, 'a');
  run_for(1s);
  bool has_stopped = false;
  gateway->shut_down([&] { has_stopped = true; });
  submit_write(1, 'b');
  run_for(1s);
  EXPECT_FALSE(has_stopped);
  cluster.stalled_name.clear();
  EXPECT_THAT(collect_completions(), ElementsAre("0"));
  EXPECT_TRUE(has_stopped && is_closed());

  restart_gateway();
  connect();
  EXPECT_THAT(collect_completions(), ElementsAre("1"));
}

TEST_F(VhostUserTest, SocketOfAnEndedAttachmentAwaitsItsFrontEndForAMinute) {
  submit_write(0, 'a');
  ASSERT_THAT(collect_completions(), ElementsAre("0"));
  cluster.get_volume("disk")->table.clear_attachments();
  for (int count = 0; count < 2; ++count) {
    restart_gateway();
    run_for(40s);
    connect();
    submit_write(0, 'b');
    EXPECT_THAT(collect_completions(), ElementsAre("0:1"));
    EXPECT_FALSE(std::filesystem::exists(socket_path));
  }
  restart_gateway();
  run_for(61s);
  EXPECT_FALSE(std::filesystem::exists(socket_path));
  cluster.stalled_name = "disk";
  restart_gateway();
  EXPECT_EQ(get_metric("vhost_user_sockets"), 0);
}

TEST_F(VhostUserTest, SocketOfAnEndedAttachmentAwaitsAVisibleFrontEndWhileThatRuns) {
  const ProcessId process = inspect_process(getpid()).value().process.value();
  host.set_process_state(process, ProcessState::kRunning);
  ASSERT_TRUE(try_read());
  restart_gateway();
  run_for(5min);
  cluster.get_volume("disk")->table.clear_attachments();
  run_for(5min);
  restart_gateway();
  run_for(5min);
  connect();
  EXPECT_FALSE(try_read());

  restart_gateway();
  run_for(5min);
  host.set_process_state(process, ProcessState::kEnded);
  run_for(61s);
  EXPECT_FALSE(std::filesystem::exists(socket_path));
}

TEST_F(VhostUserTest, ReportsAFrontEndThatConnectsAndSendsNothing) {
  size_t report_count = 0;
  set_log_sink(LogLevel::kWarning, [&](LogLevel, std::string_view event, std::string_view) {
    report_count += event == "vhost_user_front_end_silent" ? 1 : 0;
  });
  run_for(10s);
  EXPECT_EQ(report_count, 0U);
  const SocketAddress address = resolve_address("unix:" + socket_path).value().front();
  const FileDescriptor silent(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  EXPECT_EQ(::connect(silent.get(), address.get(), address.size), 0);
  run_for(1min);
  EXPECT_EQ(report_count, 1U);
  set_log_sink(LogLevel::kWarning, nullptr);
}

TEST_F(VhostUserTest, UnknownVolumeRemovesTheSocketOnlyWithoutAGuest) {
  cluster.change_errors[proto::AttachmentChange::kInspect] = {ErrorCode::kNotFound};
  restart_gateway();
  connect();
  run_for(5min);
  EXPECT_TRUE(std::filesystem::exists(socket_path));
  driver->disconnect();
  run_for(2min);
  EXPECT_FALSE(std::filesystem::exists(socket_path));
  restart_gateway();
  EXPECT_EQ(get_metric("vhost_user_sockets"), 0);
}

}  // namespace
}  // namespace buddy::vhost_user
