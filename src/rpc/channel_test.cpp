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
using testing::HasSubstr;

const Credential kCredential(make_shared_cluster_key({std::byte{1}}));

const Principal kGateway{.name = "gateway-1", .role = KeyRole::kGateway, .serial = 5};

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
            .on_closed =
                [this](const Error& error) {
                  error_code = error.code;
                  error_message = error.message;
                },
            .admit_peer = [this](const Authentication&) { return admission; }};
  }

  std::unique_ptr<Channel> channel;
  std::vector<uint32_t> numbers;
  proto::Leadership message;
  std::optional<ErrorCode> error_code;
  std::string error_message;
  Result<> admission;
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
    client_.channel = connect_channel(client_host_, "server:1", credential, Service::kServer,
                                      client_.make_handlers());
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

  // Returns whether a frame arrives on a new connection.
  bool deliver_frame(const Credential& credential) {
    server_.numbers.clear();
    connect(credential);
    client_.channel->send(NumberHeader{1});
    world_.run_for(1s);
    return !server_.numbers.empty();
  }

  SimulatedWorld world_;
  SimulatedHost& server_host_ = world_.add_host("server");
  SimulatedHost& client_host_ = world_.add_host("client");
  Credential server_credential_ = kCredential;
  Endpoint server_;
  Endpoint client_;
  const std::unique_ptr<Listener> listener_ =
      server_host_
          .listen("server:1",
                  [this](std::unique_ptr<Stream> stream) {
                    server_.channel =
                        accept_channel(server_host_, std::move(stream), server_credential_,
                                       Service::kServer, server_.make_handlers());
                  })
          .value();
};

TEST_F(ChannelTest, DeliversEarlyFramesAndReportsThePrincipal) {
  for (const Credential& credential : {kCredential, derive_client_credential(kCredential),
                                       derive_credential(kCredential, kGateway)}) {
    server_ = {};
    connect(credential);
    client_.channel->send(NumberHeader{1}, Buffer::allocate_zeroed(kMiB));
    client_.channel->send(NumberHeader{2});
    world_.run_for(10s);
    EXPECT_THAT(server_.numbers, ElementsAre(1, 2));
    EXPECT_EQ(server_.channel->get_peer(), credential.get_key()->principal);
    EXPECT_EQ(client_.channel->get_unsent_bytes(), 0U);
  }
}

TEST_F(ChannelTest, HolderCannotChangeItsPrincipal) {
  const Key key = derive_key(*kCredential.get_key(), kGateway);
  for (const Principal& principal :
       {Principal{"gateway-2", KeyRole::kGateway, false, 5},
        Principal{"gateway-1", KeyRole::kServer, false, 5},
        Principal{"gateway-1", KeyRole::kGateway, true, 5},
        Principal{"gateway-1", KeyRole::kGateway, false, 6}, make_shared_client_principal()}) {
    EXPECT_FALSE(deliver_frame(Credential(Key{principal, key.secrets})));
    EXPECT_EQ(client_.error_code, ErrorCode::kUnauthenticated);
  }
}

TEST_F(ChannelTest, ServerKeyVerifiesEveryPrincipalButOnlyAsAServer) {
  server_credential_ = derive_credential(kCredential, {"server-1", KeyRole::kServer});
  EXPECT_TRUE(deliver_frame(kCredential));
  EXPECT_TRUE(deliver_frame(derive_client_credential(kCredential)));
  EXPECT_TRUE(deliver_frame(derive_credential(kCredential, kGateway)));
  EXPECT_FALSE(
      find_peer_secret(server_credential_.get_key()->secrets[0], Service::kController, kGateway));

  client_.channel = connect_channel(client_host_, "server:1", kCredential, Service::kController,
                                    client_.make_handlers());
  world_.run_for(1s);
  EXPECT_THAT(client_.error_message, HasSubstr("belongs to a server"));
}

TEST_F(ChannelTest, BothSidesLearnWhyTheListenerRefusesAKey) {
  server_.admission = make_error(ErrorCode::kUnauthenticated, "revoked");
  EXPECT_FALSE(deliver_frame(kCredential));
  EXPECT_EQ(client_.error_message, "server:1: revoked");
  EXPECT_EQ(server_.error_message, "incoming connection: revoked");
}

TEST_F(ChannelTest, OpenChannelMovesToANewClusterKey) {
  auto key = std::make_shared<Key>(*kCredential.get_key());
  const Credential credential([&] { return std::make_shared<const Key>(*key); });
  Key rotated = *key;
  rotated.secrets.push_back(derive_secrets(key->principal, ClusterKeyId{9}, {std::byte{2}}));
  server_credential_ = Credential(rotated);
  ASSERT_TRUE(deliver_frame(credential));
  EXPECT_EQ(server_.channel->get_authentication().cluster_key_id, kVersion1ClusterKeyId);

  *key = rotated;
  server_.channel->reauthenticate_peer();
  client_.channel->send(NumberHeader{2}, Buffer::allocate_zeroed(kMiB));
  world_.run_for(10s);
  EXPECT_THAT(server_.numbers, ElementsAre(1, 2));
  EXPECT_EQ(server_.channel->get_authentication().cluster_key_id, ClusterKeyId{9});
  EXPECT_FALSE(server_.error_code || client_.error_code);

  *key = derive_key(rotated, kGateway);
  server_.channel->reauthenticate_peer();
  world_.run_for(1s);
  EXPECT_TRUE(server_.error_code && client_.error_code);
}

TEST_F(ChannelTest, UsesTheHighestCommonVersionOrNamesBothRanges) {
  server_host_.set_versions({.max = 9, .min = 8});
  client_host_.set_versions({.max = 8, .min = 7});
  ASSERT_TRUE(deliver_frame(kCredential));
  EXPECT_EQ(server_.channel->get_version(), 8);
  EXPECT_EQ(client_.channel->get_version(), 8);
  EXPECT_EQ(client_.channel->get_authentication().peer_versions.max, 9);

  client_host_.set_versions({.max = 7, .min = 7});
  EXPECT_FALSE(deliver_frame(kCredential));
  EXPECT_EQ(client_.error_code, kVersionMismatchCode);
  EXPECT_THAT(client_.error_message, HasSubstr("protocol versions 8 to 9"));
  EXPECT_THAT(server_.error_message, HasSubstr("protocol version 7"));
}

TEST_F(ChannelTest, NamesTheVersionOfAPeerWithProtocol6) {
  const std::array<uint8_t, 20> hello{6, 0, 2};
  EXPECT_EQ(send_raw(EncodedFrameHead(HandshakeHello::kType, encode_struct(hello), {}).get_bytes()),
            kVersionMismatchCode);
  EXPECT_THAT(server_.error_message, HasSubstr("protocol version 6,"));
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
  const HandshakeHello hello{.versions = kReleaseVersions,
                             .service = Service::kServer,
                             .principal = pack_principal(make_shared_cluster_principal())};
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
  const HandshakeHello hello{
      .versions = {8, 7}, .service = Service::kServer, .principal = pack_principal(kGateway)};
  const HandshakeProofs proofs =
      compute_proofs(derive_key(*kCredential.get_key(), kGateway).secrets[0].server_secret,
                     encode_struct(hello), encode_struct(HandshakeChallenge{.versions = {7, 7}}));
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_struct(proofs), "")),
            "5a633171d75352264cb000740d75cc1206333fc3313fb54e2b7c53adca3baf17");
}

TEST(FrameCodecTest, MissingFieldIsZeroAndUnknownFieldIsIgnored) {
  struct LaterHeader {
    uint32_t number = 7;
    uint32_t added_number = 8;
  };
  const auto later = decode_fields<LaterHeader>(encode_struct(NumberHeader{1}));
  EXPECT_EQ(later.number, 1);
  EXPECT_EQ(later.added_number, 0);
  EXPECT_EQ(decode_fields<NumberHeader>(encode_struct(LaterHeader{})).number, 7);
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
