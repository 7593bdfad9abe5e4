#include "rpc/channel.h"

#include <gmock/gmock.h>

#include "rpc/control.pb.h"
#include "rpc/frame_codec.h"
#include "rpc/handshake.h"
#include "rpc/message_fragments.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

using testing::ElementsAre;

constexpr Credential kCredential{.key = {std::byte{1}}};

struct NumberHeader {
  static constexpr FrameType kType = FrameType::kAppend;
  uint32_t number = 0;
};

struct Endpoint {
  Channel::Handlers make_handlers() {
    return {.on_frame =
                [this](Frame& frame) {
                  if (frame.type == FrameType::kLeadership) {
                    ASSERT_TRUE(frame.decode_message(message));
                    return numbers.push_back(static_cast<uint32_t>(message.term()));
                  }
                  NumberHeader header;
                  ASSERT_TRUE(frame.decode_header(header));
                  numbers.push_back(header.number);
                  if (is_destroyed_by_frame) channel.reset();
                },
            .on_closed = [this](const Error& error) { error_code = error.code; }};
  }

  std::unique_ptr<Channel> channel;
  std::vector<uint32_t> numbers;
  proto::Leadership message;
  std::optional<ErrorCode> error_code;
  bool is_destroyed_by_frame = false;
};

proto::Leadership make_large_message(uint64_t term, size_t size_bytes) {
  proto::Leadership message;
  message.set_term(term);
  for (size_t index = 0; index < size_bytes / 1000; ++index) {
    message.mutable_log_error()->append(1000, static_cast<char>('a' + index % 26));
  }
  return message;
}

class ChannelTest : public testing::Test {
 protected:
  void connect(const Credential& credential) {
    client_.channel =
        connect_channel(client_host_, "server:1", credential, client_.make_handlers());
  }

  // Sends `bytes` on a new connection, and returns why the server closed it.
  std::optional<ErrorCode> send_raw(ByteSpan bytes) {
    server_ = {};
    const auto stream = client_host_.connect("server:1");
    stream->set_handlers({.on_data = [](ByteSpan) {}, .on_closed = [](const Error&) {}});
    stream->send_copy(bytes);
    world_.run_for(6s);
    EXPECT_TRUE(server_.numbers.empty());
    return server_.error_code;
  }

  SimulatedWorld world_;
  SimulatedHost& server_host_ = world_.add_host("server");
  SimulatedHost& client_host_ = world_.add_host("client");
  Endpoint server_;
  Endpoint client_;
  const std::unique_ptr<Listener> listener_ =
      server_host_
          .listen("server:1",
                  [this](std::unique_ptr<Stream> stream) {
                    server_.channel = accept_channel(server_host_, std::move(stream), kCredential,
                                                     server_.make_handlers());
                  })
          .value();
};

TEST_F(ChannelTest, DeliversEarlyFramesAndReportsTheAccessLevel) {
  for (const Credential& credential : {kCredential, derive_client_credential(kCredential)}) {
    server_ = {};
    connect(credential);
    client_.channel->send(NumberHeader{1}, Buffer::allocate_zeroed(kMiB));
    client_.channel->send(NumberHeader{2});
    world_.run_for(10s);
    EXPECT_THAT(server_.numbers, ElementsAre(1, 2));
    EXPECT_EQ(server_.channel->get_peer_access(), credential.level);
    EXPECT_EQ(client_.channel->get_unsent_bytes(), 0U);
  }
}

TEST_F(ChannelTest, ClientKeyDoesNotGiveClusterAccess) {
  connect({AccessLevel::kCluster, derive_client_credential(kCredential).key});
  client_.channel->send(NumberHeader{1});
  world_.run_for(1s);
  EXPECT_EQ(client_.error_code, ErrorCode::kUnauthenticated);
  EXPECT_TRUE(server_.numbers.empty());
}

TEST_F(ChannelTest, BothSidesRefuseAnotherProtocolVersion) {
  const HandshakeHello hello{.version = 1};
  EXPECT_EQ(send_raw(EncodedFrameHead(HandshakeHello::kType, encode_struct(hello), {}).get_bytes()),
            kVersionMismatchCode);

  std::unique_ptr<Stream> accepted;
  const auto listener = server_host_.listen("server:2", [&](std::unique_ptr<Stream> stream) {
    const HandshakeChallenge challenge{.version = 1};
    accepted = std::move(stream);
    accepted->set_handlers({.on_data = [](ByteSpan) {}, .on_closed = [](const Error&) {}});
    accepted->send_copy(
        EncodedFrameHead(HandshakeChallenge::kType, encode_struct(challenge), {}).get_bytes());
  });
  client_.channel = connect_channel(client_host_, "server:2", kCredential, client_.make_handlers());
  world_.run_for(1s);
  EXPECT_EQ(client_.error_code, kVersionMismatchCode);
}

TEST_F(ChannelTest, RefusesAReplayedSession) {
  std::vector<std::byte> recorded;
  world_.get_network().set_link_observer([&](const StreamIdentity& stream, ByteSpan bytes) {
    if (&stream.source == &client_host_)
      recorded.insert(recorded.end(), bytes.begin(), bytes.end());
  });
  connect(kCredential);
  client_.channel->send(NumberHeader{1});
  world_.run_for(1s);
  ASSERT_THAT(server_.numbers, ElementsAre(1));
  world_.get_network().set_link_observer({});
  EXPECT_EQ(send_raw(recorded), ErrorCode::kUnauthenticated);
}

TEST_F(ChannelTest, RefusesEverythingButAHandshakeAtFirst) {
  const NumberHeader header;
  const HandshakeHello hello;
  const Buffer payload = Buffer::allocate_zeroed(1);
  EXPECT_EQ(send_raw(EncodedFrameHead(header.kType, encode_struct(header), {}).get_bytes()),
            ErrorCode::kProtocolViolation);
  EXPECT_EQ(
      send_raw(EncodedFrameHead(hello.kType, encode_struct(hello), payload.span()).get_bytes()),
      ErrorCode::kProtocolViolation);
  EXPECT_EQ(send_raw(EncodedFrameHead(hello.kType, encode_struct(hello), {}).get_bytes()),
            ErrorCode::kTimeout);
}

TEST_F(ChannelTest, UrgentFrameOvertakesBulkData) {
  connect(kCredential);
  world_.run_for(1s);
  for (uint32_t number = 1; number <= 100; ++number) {
    client_.channel->send(NumberHeader{number}, Buffer::allocate_zeroed(256 * kKiB));
  }
  client_.channel->send(NumberHeader{0}, {}, Priority::kUrgent);
  ASSERT_TRUE(world_.run_until([&] { return server_.numbers.size() == 101; }, 10s));
  EXPECT_LE(std::ranges::find(server_.numbers, 0U) - server_.numbers.begin(), 2);
  std::erase(server_.numbers, 0U);
  EXPECT_TRUE(std::ranges::is_sorted(server_.numbers));
}

TEST_F(ChannelTest, MessageAboveTheFrameLimitArrivesWholeAndInOrder) {
  connect(kCredential);
  world_.run_for(1s);
  const proto::Leadership message = make_large_message(2, kMaxFramePayloadBytes + kMiB);
  for (auto [sender, receiver] : {std::pair(&client_, &server_), std::pair(&server_, &client_)}) {
    sender->channel->send_message(FrameType::kLeadership, message);
    sender->channel->send(NumberHeader{3});
    sender->channel->send(NumberHeader{1}, {}, Priority::kUrgent);
    world_.run_for(10s);
    EXPECT_THAT(receiver->numbers, ElementsAre(1, 2, 3));
    EXPECT_TRUE(receiver->message.log_error() == message.log_error());
  }
}

TEST_F(ChannelTest, ClientKeyReceivesFragmentsButSendsNone) {
  connect(derive_client_credential(kCredential));
  world_.run_for(1s);
  const proto::Leadership message = make_large_message(1, kMaxFramePayloadBytes + kMiB);
  server_.channel->send_message(FrameType::kLeadership, message);
  world_.run_for(10s);
  EXPECT_THAT(client_.numbers, ElementsAre(1));
  client_.channel->send_message(FrameType::kLeadership, message);
  world_.run_for(10s);
  EXPECT_EQ(server_.error_code, ErrorCode::kProtocolViolation);
  EXPECT_TRUE(server_.numbers.empty());
}

TEST_F(ChannelTest, RefusesAFragmentThatDoesNotContinueItsMessage) {
  constexpr FrameType kType = FrameType::kLeadership;
  for (const MessageFragment& second :
       {MessageFragment{10, kType}, MessageFragment{100, kType},
        MessageFragment{10, FrameType::kAppend}, MessageFragment{kMaxMessageBytes + 1, kType}}) {
    server_ = {};
    connect(kCredential);
    client_.channel->send(MessageFragment{10, kType}, Buffer::allocate_zeroed(6));
    client_.channel->send(second, Buffer::allocate_zeroed(6));
    world_.run_for(1s);
    EXPECT_EQ(server_.error_code, ErrorCode::kProtocolViolation);
  }
}

TEST_F(ChannelTest, SendQueueIsFullOnlyOnceAClusterPeerStopsReading) {
  connect(kCredential);
  world_.run_for(1s);
  server_.channel->set_receive_paused(true);
  client_.channel->send_message(FrameType::kLeadership, make_large_message(1, 96 * kMiB));
  EXPECT_FALSE(client_.channel->is_send_queue_full());
  world_.run_for(5s);
  EXPECT_TRUE(client_.channel->is_send_queue_full());
}

TEST_F(ChannelTest, HandlerMayDestroyTheChannel) {
  server_.is_destroyed_by_frame = true;
  connect(kCredential);
  client_.channel->send(NumberHeader{1});
  client_.channel->send(NumberHeader{2});
  world_.run_for(1s);
  EXPECT_THAT(server_.numbers, ElementsAre(1));
  EXPECT_EQ(client_.error_code, ErrorCode::kConnectionClosed);
}

std::vector<std::byte> encode_example_frame() {
  const ByteSpan payload = std::as_bytes(std::span("data", 4));
  const EncodedFrameHead head(FrameType::kAppend, encode_struct(NumberHeader{7}), payload);
  std::vector<std::byte> bytes(head.get_bytes().begin(), head.get_bytes().end());
  std::ranges::copy(payload, std::back_inserter(bytes));
  return bytes;
}

TEST(FrameCodecTest, MatchesGoldenBytes) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_example_frame(), "")),
            "adda5be403e76aeb1e5d7dd53f94b7e404000000040026000700000064617461");
  const HandshakeProofs proofs = compute_proofs(kCredential, {.version = 1}, {.version = 1});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_struct(proofs), "")),
            "3d2f052e4526fd1684b02d18ed8b0b2e64436f31d1a78891c7cc82e38d0de1bc");
}

TEST(FrameCodecTest, DecodesAFrameSplitAtAnyByte) {
  const std::vector<std::byte> bytes = encode_example_frame();
  FrameDecoder decoder;
  decoder.allow_payloads();
  for (size_t split = 1; split < bytes.size(); ++split) {
    ASSERT_FALSE([&] {
      const Buffer temporary = Buffer::copy_from(std::span(bytes).first(split));
      ByteSpan input = temporary.span();
      return decoder.decode_frame(input).value();
    }());
    ByteSpan input = std::span(bytes).subspan(split);
    const Frame frame = decoder.decode_frame(input).value().value();
    NumberHeader header;
    EXPECT_TRUE(frame.decode_header(header) && header.number == 7 && input.empty());
    EXPECT_TRUE(std::ranges::equal(frame.payload.span(), std::span(bytes).last(4)));
  }
}

TEST(FrameCodecTest, DetectsEveryFlippedBit) {
  for (size_t bit = 0; bit < 8 * encode_example_frame().size(); ++bit) {
    std::vector<std::byte> bytes = encode_example_frame();
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    bytes.resize(bytes.size() + kMaxFrameHeaderBytes);
    FrameDecoder decoder;
    decoder.allow_payloads();
    ByteSpan input = bytes;
    EXPECT_FALSE(decoder.decode_frame(input)) << bit;
  }
}

}  // namespace
}  // namespace buddy
