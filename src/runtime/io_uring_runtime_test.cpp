#include "runtime/io_uring_runtime.h"

#include <sys/stat.h>

#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/event_loop_fixture.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Buffer make_pattern(size_t size, uint8_t seed) {
  Buffer buffer = Buffer::allocate_aligned(size);
  for (size_t index = 0; index < size; ++index)
    buffer.data()[index] = std::byte(seed + index % 251);
  return buffer;
}

struct Endpoint {
  explicit Endpoint(std::unique_ptr<Stream> connected) : stream(std::move(connected)) {
    stream->set_handlers(
        {.on_data =
             [this](ByteSpan data) { received.insert(received.end(), data.begin(), data.end()); },
         .on_drained = [this] { ++drained_count; },
         .on_closed = [this](const Error& reason) { error = reason; }});
  }

  std::unique_ptr<Stream> stream;
  std::vector<std::byte> received;
  int drained_count = 0;
  std::optional<Error> error;
};

class EventLoopTest : public EventLoopFixture {
 protected:
  void listen(const std::string& address) {
    listener_ = loop_
                    ->listen(address,
                             [this](std::unique_ptr<Stream> stream) {
                               accepted_.emplace_back(std::move(stream));
                             })
                    .value();
  }

  // Runs the File call that `start` makes with the given callback.
  Result<> await_file(const std::function<void(File::Callback)>& start) {
    std::optional<Result<>> result;
    start([&](Result<> outcome) { result = std::move(outcome); });
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value_or(make_error(ErrorCode::kTimeout, "no callback"));
  }

  const std::string address_ = reserve_address();
  std::unique_ptr<Listener> listener_;
  std::deque<Endpoint> accepted_;
};

TEST_F(EventLoopTest, RunsTimersInDeadlineOrder) {
  std::vector<int> order;
  const auto late = loop_->create_timer([&] { order.push_back(3); });
  const auto early = loop_->create_timer([&] { order.push_back(2); });
  const auto stopped = loop_->create_timer([&] { order.push_back(0); });
  early->start(1h);
  early->start(1ms);
  late->start(2ms);
  stopped->start(0ms);
  stopped->stop();
  ASSERT_TRUE(run_until([&] { return !late->is_started(); }));
  EXPECT_THAT(order, ElementsAre(2, 3));
}

TEST_F(EventLoopTest, TimerMayDestroyItself) {
  std::string observed;
  std::unique_ptr<Timer> timer;
  timer = loop_->create_timer([&, captured = std::string(100, 'x')] {
    timer.reset();
    observed = captured;
  });
  timer->start(0ms);
  EXPECT_TRUE(run_until([&] { return observed.size() == 100; }));
}

TEST_F(EventLoopTest, RepeatingZeroDelayTimerStarvesNothing) {
  std::unique_ptr<Timer> timer;
  timer = loop_->create_timer([&] { timer->start(0ms); });
  timer->start(0ms);
  listen(address_);
  const Endpoint client(loop_->connect(address_));
  EXPECT_TRUE(run_until([&] { return !accepted_.empty(); }));
}

TEST_F(EventLoopTest, PostAndStopWakeAnIdleLoop) {
  int posted_count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 1000; ++index) loop_->post([&] { ++posted_count; });
    loop_->post([&] { loop_->stop(); });
  });
  loop_->run();
  EXPECT_EQ(posted_count, 1000);
}

TEST_F(EventLoopTest, HandlesTerminationSignal) {
  bool is_handled = false;
  loop_->set_termination_handler([&] { is_handled = true; });
  raise(SIGTERM);
  EXPECT_TRUE(run_until([&] { return is_handled; }));
  for (const int signal_number : {SIGTERM, SIGINT}) signal(signal_number, SIG_DFL);
}

TEST_F(EventLoopTest, ReceivesIntoDestinationsInOrder) {
  // Large and small messages alternate, so the stream leaves and resumes its multishot receive.
  const Buffer expected = make_pattern(32 * kMiB, 1);
  const Buffer actual = Buffer::allocate_zeroed(expected.size());
  size_t received_bytes = 0;
  size_t direct_bytes = 0;
  std::unique_ptr<Stream> receiver;
  const auto resume_timer = loop_->create_timer([&] { receiver->set_receive_paused(false); });
  const auto store_bytes = [&](ByteSpan bytes) {
    if (bytes.data() == actual.data() + received_bytes) direct_bytes += bytes.size();
    copy_bytes(bytes, actual.data() + received_bytes);
    received_bytes += bytes.size();
    if (loop_->generate_random() % 16 != 0) return;
    receiver->set_receive_paused(true);
    resume_timer->start(0ms);
  };
  const auto get_destination = [&] {
    const size_t missing_bytes = 2 * kMiB - received_bytes % (2 * kMiB);
    if (missing_bytes <= kMiB / 2 || received_bytes == actual.size()) return Buffer();
    return actual.slice(received_bytes, missing_bytes - kMiB / 2);
  };
  const auto listener = loop_->listen(address_, [&](std::unique_ptr<Stream> stream) {
    receiver = std::move(stream);
    receiver->set_handlers({.on_data = store_bytes, .get_destination = get_destination});
  });
  const Endpoint sender(loop_->connect(address_));
  sender.stream->send(expected);
  ASSERT_TRUE(run_until([&] { return received_bytes == expected.size(); }));
  EXPECT_TRUE(std::ranges::equal(actual.span(), expected.span()));
  EXPECT_GT(direct_bytes, 0U);
}

TEST_F(EventLoopTest, DeliversMixedSendsInOrder) {
  listen(address_);
  Endpoint client(loop_->connect("localhost" + address_.substr(address_.find(':'))));
  std::vector<std::byte> expected;
  for (int index = 0; index < 3000; ++index) {
    const Buffer buffer = make_pattern(index % 100 == 0 ? 300'000 : index % 700, index);
    expected.insert(expected.end(), buffer.data(), buffer.data() + buffer.size());
    index % 3 == 0 ? client.stream->send_copy(buffer.span()) : client.stream->send(buffer);
  }
  ASSERT_TRUE(run_until([&] {
    return client.drained_count == 1 && !accepted_.empty() &&
           accepted_[0].received.size() == expected.size();
  }));
  EXPECT_TRUE(accepted_[0].received == expected);

  client.stream.reset();
  ASSERT_TRUE(run_until([&] { return accepted_[0].error.has_value(); }));
}

TEST_F(EventLoopTest, PausedReceiverAppliesBackPressure) {
  listen(address_);
  const Endpoint client(loop_->connect(address_));
  ASSERT_TRUE(run_until([&] { return !accepted_.empty(); }));
  accepted_[0].stream->set_receive_paused(true);
  client.stream->send(make_pattern(64 * kMiB, 1));
  EXPECT_FALSE(run_until([&] { return accepted_[0].received.size() > 2 * kMiB; }, 100ms));
  EXPECT_GT(client.stream->get_unsent_bytes(), 0U);
  accepted_[0].stream->set_receive_paused(false);
  EXPECT_TRUE(run_until([&] { return accepted_[0].received.size() == 64 * kMiB; }));
}

TEST_F(EventLoopTest, SmallSendsSurviveAFullSocket) {
  for (const std::string& address : {address_, "unix:" + get_path("test.sock")}) {
    listen(address);
    accepted_.clear();
    Endpoint client(loop_->connect(address));
    ASSERT_TRUE(run_until([&] { return !accepted_.empty(); }));
    accepted_[0].stream->set_receive_paused(true);
    std::vector<std::byte> expected;
    do {
      const Buffer buffer = make_pattern(30'001, expected.size());
      expected.insert(expected.end(), buffer.data(), buffer.data() + buffer.size());
      client.stream->send(buffer);
    } while (run_until([&] { return client.stream->get_unsent_bytes() == 0; }, 100ms));
    accepted_[0].stream->set_receive_paused(false);
    ASSERT_TRUE(run_until([&] { return accepted_[0].received.size() >= expected.size(); }));
    EXPECT_TRUE(accepted_[0].received == expected);
  }
}

TEST_F(EventLoopTest, ReadsAllSocketsBeforeTimersAfterAPause) {
  constexpr size_t kClientCount = 300;  // More than the ring has receive buffers or entries.
  listen(address_);
  std::deque<Endpoint> clients;
  while (clients.size() < kClientCount) clients.emplace_back(loop_->connect(address_));
  ASSERT_TRUE(run_until([&] { return accepted_.size() == kClientCount; }));

  std::optional<size_t> silent_count;
  const auto failure_timer = loop_->create_timer([&] {
    silent_count =
        std::ranges::count_if(accepted_, [](auto& peer) { return peer.received.empty(); });
  });
  for (const Endpoint& client : clients) client.stream->send(make_pattern(10, 1));
  loop_->stop();
  loop_->run();
  failure_timer->start(1ms);
  std::this_thread::sleep_for(30ms);  // The pause.
  ASSERT_TRUE(run_until([&] { return silent_count.has_value(); }));
  EXPECT_EQ(silent_count, 0U);
}

TEST_F(EventLoopTest, ReadsABacklogOfSocketsInOneIteration) {
  constexpr size_t kClientCount = 70;  // More than one system call collects.
  const std::string address = "unix:" + get_path("test.sock");
  listen(address);
  std::deque<Endpoint> clients;
  while (clients.size() < kClientCount) clients.emplace_back(loop_->connect(address));
  const auto send_to_all = [&] {
    for (const Endpoint& client : clients) client.stream->send(make_pattern(1, 1));
  };
  const auto have_all_received = [&](size_t size_bytes) {
    const auto has_received = [&](auto& peer) { return peer.received.size() == size_bytes; };
    return std::ranges::count_if(accepted_, has_received) == kClientCount;
  };
  send_to_all();
  ASSERT_TRUE(run_until([&] { return have_all_received(1); }));

  send_to_all();
  // The first iteration sends.
  for (int iteration = 0; iteration < 2; ++iteration) {
    loop_->stop();
    loop_->run();
  }
  EXPECT_TRUE(have_all_received(2));
}

TEST_F(EventLoopTest, SendsNothingAfterTheSendDeadline) {
  listen(address_);
  const Endpoint client(loop_->connect(address_));
  client.stream->set_send_deadline(loop_->get_time() + 1h);
  client.stream->send(make_pattern(10, 0));
  ASSERT_TRUE(run_until([&] { return client.drained_count == 1 && !accepted_.empty(); }));
  client.stream->send(make_pattern(10, 0));
  client.stream->set_send_deadline(loop_->get_time() - 1ms);
  ASSERT_TRUE(run_until([&] { return client.error && accepted_[0].error; }));
  EXPECT_THAT(client.error, testing::Optional(testing::Field(&Error::code, ErrorCode::kTimeout)));
  EXPECT_EQ(accepted_[0].received.size(), 10U);
}

TEST_F(EventLoopTest, StreamMayDestroyItselfWhileReceiving) {
  std::unique_ptr<Stream> server;
  const auto listener = loop_->listen(address_, [&](std::unique_ptr<Stream> stream) {
    server = std::move(stream);
    server->set_handlers(
        {.on_data = [&](ByteSpan) { ASSERT_NE(std::exchange(server, {}), nullptr); }});
  });
  Endpoint client(loop_->connect(address_));
  client.stream->send(make_pattern(16 * kMiB, 1));
  EXPECT_TRUE(run_until([&] { return client.error.has_value(); }));
}

TEST_F(EventLoopTest, ReportsConnectFailuresThroughTheHandler) {
  for (const std::string& address :
       {address_, std::string("no-port"), "unix:" + get_path("none")}) {
    const Endpoint client(loop_->connect(address));
    EXPECT_FALSE(client.error);
    ASSERT_TRUE(run_until([&] { return client.error.has_value(); }));
    EXPECT_THAT(client.error.value_or(Error{}).message, HasSubstr(address));
  }
}

TEST_F(EventLoopTest, ReplacesOnlyAStaleUnixSocket) {
  const std::string path = get_path("test.sock");
  const SocketAddress address = resolve_address("unix:" + path).value()[0];
  const FileDescriptor stale(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(bind(stale.get(), address.get(), address.size), 0);

  listen("unix:" + path);
  EXPECT_EQ(static_cast<int>(std::filesystem::status(path).permissions()), 0600);
  EXPECT_EQ(loop_->listen("unix:" + path, {}).error().code, ErrorCode::kAlreadyExists);
  listener_.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(EventLoopTest, FileReadsWrittenBytesAndZeroElsewhere) {
  constexpr size_t kBlockCount = 1500;  // More than IOV_MAX.
  const auto file = loop_->open_file(get_path("store")).value();
  const Buffer data = make_pattern(kBlockCount * kBlockBytes, 7);
  std::vector<Buffer> blocks;
  while (blocks.size() < kBlockCount) {
    blocks.push_back(data.slice(blocks.size() * kBlockBytes, kBlockBytes));
  }
  ASSERT_TRUE(await_file([&](auto done) { file->allocate(0, kMiB, done); }));
  ASSERT_TRUE(await_file([&](auto done) { file->write(kBlockBytes, blocks, true, done); }));
  ASSERT_TRUE(await_file([&](auto done) { file->deallocate(kBlockBytes, kBlockBytes, done); }));
  ASSERT_TRUE(await_file([&](auto done) { file->sync(done); }));

  const Buffer actual = make_pattern(data.size() + 3 * kBlockBytes, 9);
  ASSERT_TRUE(await_file([&](auto done) { file->read(0, actual, done); }));
  const Buffer expected = Buffer::allocate_zeroed(actual.size());
  std::ranges::copy(data.span().subspan(kBlockBytes), expected.data() + 2 * kBlockBytes);
  EXPECT_TRUE(std::ranges::equal(actual.span(), expected.span()));
}

// Bursts of this size move the reads to a ReadThread, and exceed its queue.
constexpr size_t kBurstReadCount = 3000;

TEST_F(EventLoopTest, FileCompletesABurstOfReadsWithoutAnotherEvent) {
  constexpr size_t kBlockCount = 61;
  const auto file = loop_->open_file(get_path("store")).value();
  const Buffer data = Buffer::allocate_aligned(kBlockCount * kBlockBytes);
  loop_->generate_secret(data.span());
  ASSERT_TRUE(await_file([&](auto done) { file->write(0, {data}, true, done); }));
  const auto timeout = loop_->create_timer([&] { loop_->stop(); });
  // The single reads find the loop asleep, and at first the rate still counts as high.
  for (const size_t read_count : {kBurstReadCount, size_t{1}, size_t{1}, kBurstReadCount}) {
    size_t completed_count = 0;
    for (size_t index = 0; index < read_count; ++index) {
      const Buffer expected = data.slice(index % kBlockCount * kBlockBytes, kBlockBytes);
      const Buffer actual = Buffer::allocate_aligned(kBlockBytes);
      file->read(expected.data() - data.data(), actual, [&, expected, actual](Result<> result) {
        EXPECT_TRUE(result && std::ranges::equal(actual.span(), expected.span()));
        if (++completed_count == read_count) loop_->stop();
      });
    }
    timeout->start(60s);
    loop_->run();
    ASSERT_TRUE(timeout->is_started());
    ASSERT_EQ(completed_count, read_count);
  }
}

// The second file gets the first one's descriptor, and the loop is destroyed with reads in flight.
TEST_F(EventLoopTest, BurstOfReadsOutlivesItsFileAndItsLoop) {
  std::ofstream(get_path("first")) << std::string(kBlockBytes, 'a');
  std::ofstream(get_path("second")) << std::string(kBlockBytes, 'b');
  std::vector<Buffer> destinations;
  std::thread([&] {
    const auto loop = create_event_loop().value();
    auto file = loop->open_file(get_path("first")).value();
    while (destinations.size() < kBurstReadCount) {
      destinations.push_back(Buffer::allocate_aligned(kBlockBytes));
      destinations.back().data()[0] = {};
      file->read(0, destinations.back(), [](const Result<>&) { FAIL(); });
    }
    file.reset();
    file = loop->open_file(get_path("second")).value();
  }).join();
  for (const Buffer& destination : destinations) ASSERT_NE(destination.data()[0], std::byte{'b'});
}

TEST_F(EventLoopTest, FileIsLockedUntilDestroyedAndThenCallsNothing) {
  auto file = loop_->open_file(get_path("store")).value();
  EXPECT_THAT(loop_->open_file(get_path("store")).error().message, HasSubstr("another process"));
  file->read(0, Buffer::allocate_aligned(kBlockBytes), [](const Result<>&) { FAIL(); });
  file.reset();
  file = loop_->open_file(get_path("store")).value();
  EXPECT_TRUE(await_file([&](auto done) { file->sync(done); }));
}

TEST_F(EventLoopTest, FileFailsWritesOnceItsPathChanges) {
  const std::string path = get_path("store");
  const std::map<std::string, std::function<void()>> changes = {
      {"removed", [&] { std::filesystem::remove(path); }},
      {"truncated", [&] { std::filesystem::resize_file(path, 0); }},
      {"replaced", [&] {
         ASSERT_TRUE(loop_->open_file(get_path("other")));
         std::filesystem::rename(get_path("other"), path);
       }}};
  for (const auto& [name, change_path] : changes) {
    const auto file = loop_->open_file(path).value();
    const auto write_block = [&](uint64_t offset_bytes) {
      return await_file([&](auto done) {
        file->write(offset_bytes, {make_pattern(kBlockBytes, 1)}, true, done);
      });
    };
    ASSERT_TRUE(write_block(kMiB));
    change_path();
    for (const uint64_t offset_bytes : {uint64_t{0}, kMiB}) {
      const Result<> result = write_block(offset_bytes);
      ASSERT_FALSE(result) << name;
      EXPECT_THAT(result.error().message, HasSubstr(name));
    }
  }
}

TEST_F(EventLoopTest, FileNoticesTruncationBeforeRequestThatRestoresItsSize) {
  const std::string path = get_path("store");
  const Buffer block = make_pattern(kBlockBytes, 1);
  const std::map<std::string, std::function<void(File&, File::Callback)>> requests = {
      {"allocation", [](File& file, auto done) { file.allocate(4 * kMiB, 4 * kMiB, done); }},
      {"last block",
       [&](File& file, auto done) { file.write(4 * kMiB - kBlockBytes, {block}, true, done); }},
      {"beyond the end",
       [&](File& file, auto done) { file.write(8 * kMiB, {block}, true, done); }}};
  for (const auto& [name, start_request] : requests) {
    std::filesystem::remove(path);
    const auto file = loop_->open_file(path).value();
    ASSERT_TRUE(await_file([&](auto done) { file->allocate(0, 4 * kMiB, done); }));
    const Result<> result = await_file([&](auto done) {
      start_request(*file, done);
      // The request reaches the kernel only when the loop runs.
      std::filesystem::resize_file(path, kMiB);
    });
    ASSERT_FALSE(result) << name;
    EXPECT_THAT(result.error().message, HasSubstr("truncated"));
  }
}

TEST_F(EventLoopTest, FileGrowsByConcurrentRequests) {
  constexpr size_t kRequestCount = 64;
  const auto file = loop_->open_file(get_path("store")).value();
  const Buffer block = make_pattern(kBlockBytes, 1);
  const Buffer expected = Buffer::allocate_zeroed(2 * kRequestCount * kBlockBytes);
  size_t completed_count = 0;
  const auto count_completion = [&](const Result<>& result) { completed_count += result ? 1 : 0; };
  for (uint64_t offset_bytes = 0; offset_bytes < expected.size(); offset_bytes += 2 * kBlockBytes) {
    file->allocate(offset_bytes, kBlockBytes, count_completion);
    file->write(offset_bytes + kBlockBytes, {block}, false, count_completion);
    copy_bytes(block.span(), expected.data() + offset_bytes + kBlockBytes);
  }
  ASSERT_TRUE(run_until([&] { return completed_count == 2 * kRequestCount; }));
  const Buffer actual = make_pattern(expected.size(), 9);
  ASSERT_TRUE(await_file([&](auto done) { file->read(0, actual, done); }));
  EXPECT_TRUE(std::ranges::equal(actual.span(), expected.span()));
}

TEST(SocketAddressTest, ParsesHostAndPort) {
  EXPECT_EQ(parse_host_and_port("[::1]:80").value().host, "::1");
  EXPECT_EQ(parse_host_and_port("example.org:65535").value().port, 65535);
  for (const char* address : {"", "host", "host:", ":80", "host:65536", "host:8x", "::1:80"}) {
    EXPECT_FALSE(parse_host_and_port(address)) << address;
  }
}

}  // namespace
}  // namespace buddy
