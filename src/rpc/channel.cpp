#include "rpc/channel.h"

#include <list>

#include "common/check.h"
#include "common/lifetime.h"
#include "common/log.h"
#include "common/version.h"
#include "rpc/frame_codec.h"
#include "rpc/handshake.h"
#include "rpc/message_fragments.h"

namespace buddy {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// Normal frames go to the stream only while it holds less than this, which bounds what an urgent
// frame waits behind.
constexpr size_t kMaxStreamBacklogBytes = 512 * kKiB;
// Below this size, a copy is cheaper than another I/O vector.
constexpr size_t kMinSharedPayloadBytes = 512;
constexpr size_t kMaxUnsentBytes = 64 * kMiB;
constexpr Duration kSendStallTimeout = 3s;

class StreamChannel final : public Channel {
 public:
  StreamChannel(Runtime& runtime, std::unique_ptr<Stream> stream, std::string peer_name,
                const Credential& credential, Handlers handlers)
      : runtime_(runtime),
        stream_(std::move(stream)),
        peer_name_(std::move(peer_name)),
        credential_(credential),
        shared_(std::make_shared<SharedState>(SharedState{.handlers = std::move(handlers)})),
        handshake_timer_(runtime.create_timer([this] { handle_handshake_timeout(); })),
        last_receive_time_(runtime.get_time()) {
    handshake_timer_->start(kHandshakeTimeout);
    stream_->set_handlers(
        {.on_data = [this](ByteSpan bytes) { handle_data(bytes); },
         .on_drained = [this] { send_queued_frames(); },
         .on_closed = [this](const Error& error) { close(error); },
         .get_destination = [this] { return shared_->decoder.get_missing_payload(); },
         .may_defer_drained = [this] { return queued_bytes_ == 0; }});
  }

  void send_hello() {
    state_ = State::kAwaitingChallenge;
    is_connector_ = true;
    hello_.level = credential_.level;
    runtime_.generate_secret(hello_.nonce);
    send_handshake(hello_);
  }

  void send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) override {
    if (state_ == State::kClosed) return;
    const EncodedFrameHead head(type, header, payload.span());
    const bool is_urgent = priority == Priority::kUrgent;
    if (is_ready() && (is_urgent || (normal_frames_.empty() && has_stream_capacity()))) {
      return write_frame(head.get_bytes(), std::move(payload));
    }
    if (queued_bytes_ == 0) queue_progress_time_ = runtime_.get_time();
    queued_bytes_ += head.get_bytes().size() + payload.size();
    (is_urgent ? urgent_frames_ : normal_frames_)
        .push_back({Buffer::copy_from(head.get_bytes()), std::move(payload)});
  }

  void send_message(FrameType type, const google::protobuf::MessageLite& message) override {
    const size_t size_bytes = message.ByteSizeLong();
    if (size_bytes > kMaxMessageBytes) {
      // The first fragment makes the peer close the channel, so both sides learn of the loss.
      log_event(LogLevel::kError, "message_too_large", "type={} size_bytes={}", type, size_bytes);
      return send(MessageFragment{.total_bytes = size_bytes, .type = type});
    }
    Buffer payload = Buffer::allocate(size_bytes);
    if (!payload.empty()) {
      message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(payload.data()));
    }
    if (size_bytes <= kMaxFramePayloadBytes) {
      return send_frame(type, {}, std::move(payload), Priority::kNormal);
    }
    for (size_t offset = 0; offset < size_bytes; offset += kFragmentBytes) {
      send(MessageFragment{.total_bytes = size_bytes, .type = type},
           payload.slice(offset, std::min(kFragmentBytes, size_bytes - offset)));
    }
  }

  bool is_ready() const override { return state_ == State::kReady; }
  AccessLevel get_peer_access() const override { return peer_access_; }
  MonotonicTime get_last_receive_time() const override { return last_receive_time_; }

  size_t get_unsent_bytes() const override {
    return stream_ ? queued_bytes_ + stream_->get_unsent_bytes() : 0;
  }

  bool is_send_queue_full() const override {
    const size_t unsent_bytes = get_unsent_bytes();
    return unsent_bytes > kMaxUnsentBytes &&
           (peer_access_ != AccessLevel::kCluster || unsent_bytes > 2 * kMaxMessageBytes ||
            runtime_.get_time() - queue_progress_time_ > kSendStallTimeout);
  }

  void set_send_deadline(MonotonicTime deadline) override {
    if (stream_) stream_->set_send_deadline(deadline);
  }

  std::optional<StreamTraffic> measure_traffic() const override {
    return stream_ ? stream_->measure_traffic() : final_traffic_;
  }

  void set_low_priority() override {
    if (stream_) stream_->set_low_priority();
  }

  void set_receive_paused(bool is_paused) override {
    is_receive_paused_ = is_paused;
    if (is_ready()) stream_->set_receive_paused(is_paused);
  }

 private:
  enum class State { kAwaitingHello, kAwaitingChallenge, kAwaitingResponse, kReady, kClosed };

  // Outlives the channel while a handler, which may destroy the channel, is running.
  struct SharedState {
    Handlers handlers;
    FrameDecoder decoder;
  };

  struct QueuedFrame {
    Buffer head;
    Buffer payload;
  };

  bool has_stream_capacity() const { return stream_->get_unsent_bytes() < kMaxStreamBacklogBytes; }

  void write_frame(ByteSpan head, Buffer payload) {
    stream_->send_copy(head);
    if (payload.size() >= kMinSharedPayloadBytes) {
      stream_->send(std::move(payload));
    } else if (!payload.empty()) {
      stream_->send_copy(payload.span());
    }
  }

  void write_first_frame(std::list<QueuedFrame>& frames) {
    QueuedFrame& frame = frames.front();
    queue_progress_time_ = runtime_.get_time();
    queued_bytes_ -= frame.head.size() + frame.payload.size();
    write_frame(frame.head.span(), std::move(frame.payload));
    frames.pop_front();
  }

  void send_queued_frames() {
    if (!is_ready()) return;
    while (!urgent_frames_.empty()) write_first_frame(urgent_frames_);
    while (!normal_frames_.empty() && has_stream_capacity()) write_first_frame(normal_frames_);
  }

  template <PackedStruct Header>
  void send_handshake(const Header& header) {
    write_frame(EncodedFrameHead(Header::kType, encode_struct(header), {}).get_bytes(), {});
  }

  // The first fragment allocates the whole message.
  bool accepts_fragments() const {
    return is_ready() && (is_connector_ || peer_access_ == AccessLevel::kCluster);
  }

  void handle_data(ByteSpan bytes) {
    last_receive_time_ = runtime_.get_time();
    const std::shared_ptr<SharedState> shared = shared_;
    const Lifetime::Observer lifetime(lifetime_);
    while (!bytes.empty() && !lifetime.has_ended()) {
      Result<std::optional<Frame>> frame = shared->decoder.decode_frame(bytes);
      if (frame && *frame && (*frame)->type == MessageFragment::kType && accepts_fragments()) {
        frame = assembler_.add_fragment(**frame);
        if (frame && !*frame) continue;
      }
      if (!frame) return reject_peer(frame.error());
      if (!*frame) return;
      if (is_ready() && (*frame)->type >= kFirstApplicationFrameType) {
        shared->handlers.on_frame(**frame);
        continue;
      }
      if (const Result<> result = handle_handshake(**frame); !result) {
        return reject_peer(result.error());
      }
      if (is_ready() && shared->handlers.on_ready) shared->handlers.on_ready();
    }
  }

  template <PackedStruct Header>
  bool decode_handshake(State expected_state, const Frame& frame, Header& header) const {
    return state_ == expected_state && frame.type == Header::kType && frame.decode_header(header);
  }

  Result<> handle_handshake(const Frame& frame) {
    if (decode_handshake(State::kAwaitingHello, frame, hello_)) return handle_hello();
    if (HandshakeChallenge header; decode_handshake(State::kAwaitingChallenge, frame, header)) {
      return handle_challenge(header);
    }
    if (HandshakeResponse header; decode_handshake(State::kAwaitingResponse, frame, header)) {
      return handle_response(header);
    }
    return make_error(ErrorCode::kProtocolViolation,
                      "unexpected frame of type {} with header_bytes={}", frame.type,
                      frame.header.size());
  }

  static Result<> check_version(uint16_t version) {
    if (version == kProtocolVersion) return {};
    return make_error(kVersionMismatchCode,
                      "the peer speaks protocol version {}, but this is Buddy {} with version {}: "
                      "install the same release on every host",
                      version, get_product_version(), kProtocolVersion);
  }

  // A connector of another version gets the challenge too, so that it can name both versions.
  Result<> handle_hello() {
    if (hello_.level != AccessLevel::kClient && hello_.level != credential_.level) {
      return make_error(ErrorCode::kUnauthenticated, "unknown access level {}", hello_.level);
    }
    HandshakeChallenge challenge;
    runtime_.generate_secret(challenge.nonce);
    const HandshakeProofs proofs = compute_proofs(
        hello_.level == AccessLevel::kClient ? derive_client_credential(credential_) : credential_,
        hello_, challenge);
    challenge.proof = proofs.listener;
    expected_proof_ = proofs.connector;
    state_ = State::kAwaitingResponse;
    send_handshake(challenge);
    return {};
  }

  Result<> handle_challenge(const HandshakeChallenge& challenge) {
    RETURN_IF_ERROR(check_version(challenge.version));
    const HandshakeProofs proofs = compute_proofs(credential_, hello_, challenge);
    RETURN_IF_ERROR(verify_proof(challenge.proof, proofs.listener));
    send_handshake(HandshakeResponse{proofs.connector});
    finish_handshake();
    return {};
  }

  Result<> handle_response(const HandshakeResponse& response) {
    RETURN_IF_ERROR(check_version(hello_.version));
    RETURN_IF_ERROR(verify_proof(response.proof, expected_proof_));
    finish_handshake();
    return {};
  }

  static Result<> verify_proof(const Proof& received, const Proof& expected) {
    if (are_proofs_equal(received, expected)) return {};
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication failed: the two sides have different keys");
  }

  void finish_handshake() {
    state_ = State::kReady;
    peer_access_ = hello_.level;
    handshake_timer_.reset();
    shared_->decoder.allow_payloads();
    if (is_receive_paused_) stream_->set_receive_paused(true);
    send_queued_frames();
  }

  void handle_handshake_timeout() {
    reject_peer({ErrorCode::kTimeout,
                 fmt::format("no handshake within {} s", to_seconds(kHandshakeTimeout))});
  }

  void reject_peer(const Error& error) {
    close({error.code, fmt::format("{}: {}", peer_name_, error.message)});
  }

  // Takes a copy, because the stream may own the original.
  void close(Error error) {
    if (const Result<> result = check_version(hello_.version); !result) {
      error = {kVersionMismatchCode, fmt::format("{}: {}", peer_name_, result.error().message)};
    }
    if (error.code == kVersionMismatchCode) {
      log_event(LogLevel::kError, "peer_incompatible", "error=\"{}\"", error.message);
    }
    const std::shared_ptr<SharedState> shared = shared_;
    state_ = State::kClosed;
    urgent_frames_.clear();
    normal_frames_.clear();
    handshake_timer_.reset();
    final_traffic_ = measure_traffic();
    stream_.reset();
    if (shared->handlers.on_closed) shared->handlers.on_closed(error);
  }

  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;  // Null once closed.
  std::optional<StreamTraffic> final_traffic_;
  const std::string peer_name_;
  const Credential credential_;
  const std::shared_ptr<SharedState> shared_;
  State state_ = State::kAwaitingHello;
  bool is_connector_ = false;
  MessageAssembler assembler_;

  std::unique_ptr<Timer> handshake_timer_;
  HandshakeHello hello_;
  Proof expected_proof_{};
  AccessLevel peer_access_ = AccessLevel::kClient;

  MonotonicTime last_receive_time_;
  bool is_receive_paused_ = false;

  // Lists, because an empty deque allocates.
  std::list<QueuedFrame> urgent_frames_;  // Only before the handshake has finished.
  std::list<QueuedFrame> normal_frames_;
  size_t queued_bytes_ = 0;
  MonotonicTime queue_progress_time_{};
  Lifetime lifetime_;
};

}  // namespace

bool Frame::decode_message(google::protobuf::MessageLite& message) const {
  return message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

std::unique_ptr<Channel> connect_channel(Runtime& runtime, const std::string& address,
                                         const Credential& credential, Channel::Handlers handlers) {
  auto channel = std::make_unique<StreamChannel>(runtime, runtime.connect(address), address,
                                                 credential, std::move(handlers));
  channel->send_hello();
  return channel;
}

std::unique_ptr<Channel> accept_channel(Runtime& runtime, std::unique_ptr<Stream> stream,
                                        const Credential& credential, Channel::Handlers handlers) {
  CHECK(credential.level == AccessLevel::kCluster);
  return std::make_unique<StreamChannel>(runtime, std::move(stream), "incoming connection",
                                         credential, std::move(handlers));
}

}  // namespace buddy
