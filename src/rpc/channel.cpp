#include "rpc/channel.h"

#include <list>

#include "common/lifetime.h"
#include "common/log.h"
#include "rpc/frame_codec.h"
#include "rpc/handshake.h"
#include "rpc/message_fragments.h"
#include "rpc/rights.h"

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
                const Credential& credential, Service service, Handlers handlers)
      : runtime_(runtime),
        stream_(std::move(stream)),
        peer_name_(std::move(peer_name)),
        credential_(credential),
        service_(service),
        shared_(std::make_shared<SharedState>(SharedState{.handlers = std::move(handlers)})),
        last_receive_time_(runtime.get_time()) {
    start_handshake();
    stream_->set_handlers(
        {.on_data = [this](ByteSpan bytes) { handle_data(bytes); },
         .on_drained = [this] { send_queued_frames(); },
         .on_closed = [this](const Error& error) { close(error); },
         .get_destination = [this] { return shared_->decoder.get_missing_payload(); }});
  }

  void send_hello() {
    is_connector_ = true;
    handshake_->send_hello();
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
  const Authentication& get_authentication() const override { return authentication_; }

  void reauthenticate_peer() override {
    if (!is_ready() || handshake_) return;
    start_handshake();
    send_handshake_frame(kHandshakeRestartType, {});
  }

  MonotonicTime get_last_receive_time() const override { return last_receive_time_; }

  size_t get_unsent_bytes() const override {
    return stream_ ? queued_bytes_ + stream_->get_unsent_bytes() : 0;
  }

  bool is_send_queue_full() const override {
    const size_t unsent_bytes = get_unsent_bytes();
    return unsent_bytes > kMaxUnsentBytes &&
           (!is_between_daemons() || unsent_bytes > 2 * kMaxMessageBytes ||
            runtime_.get_time() - queue_progress_time_ > kSendStallTimeout);
  }

  void set_send_deadline(MonotonicTime deadline) override {
    if (stream_) stream_->set_send_deadline(deadline);
  }

  std::optional<StreamTraffic> measure_traffic() const override {
    return stream_ ? stream_->measure_traffic() : final_traffic_;
  }

  std::optional<SegmentCounts> count_segments() const override {
    return stream_ ? std::optional(stream_->count_segments()) : std::nullopt;
  }

  void set_low_priority() override {
    if (stream_) stream_->set_low_priority();
  }

  void set_receive_paused(bool is_paused) override {
    is_receive_paused_ = is_paused;
    if (is_ready()) stream_->set_receive_paused(is_paused);
  }

 private:
  // kRefusing waits for the peer to close, because closing first could discard the refusal.
  enum class State { kAuthenticating, kRefusing, kReady, kClosed };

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

  void send_handshake_frame(FrameType type, ByteSpan header) {
    write_frame(EncodedFrameHead(type, header, {}).get_bytes(), {});
  }

  bool is_between_daemons() const { return has_right(get_peer(), Right::kActAsServer); }

  // The first fragment allocates the whole message.
  bool accepts_fragments() const { return is_ready() && (is_connector_ || is_between_daemons()); }

  void handle_data(ByteSpan bytes) {
    if (state_ == State::kRefusing) return;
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
      const bool was_ready = is_ready();
      if (const Result<> result = handle_handshake(**frame); !result) {
        return reject_peer(result.error());
      }
      if (!was_ready && is_ready() && shared->handlers.on_ready) shared->handlers.on_ready();
    }
  }

  void start_handshake() {
    handshake_ = std::make_unique<Handshake>(
        runtime_, credential_, service_,
        Handshake::Handlers{std::bind_front(&StreamChannel::send_handshake_frame, this),
                            shared_->handlers.admit_peer});
    handshake_timer_ = runtime_.create_timer([this] { handle_handshake_timeout(); });
    handshake_timer_->start(kHandshakeTimeout);
  }

  Result<> handle_handshake(const Frame& frame) {
    if (!handshake_) {
      if (!is_connector_ || frame.type != kHandshakeRestartType) {
        return make_error(ErrorCode::kProtocolViolation, "unexpected frame of type {}", frame.type);
      }
      start_handshake();
      handshake_->send_hello();
      return {};
    }
    RETURN_IF_ERROR(handshake_->handle_frame(frame));
    return handshake_->is_finished() ? finish_handshake() : Result<>();
  }

  Result<> finish_handshake() {
    // The owner has granted rights to the first principal. A new connection gets the new one's.
    if (is_ready() && handshake_->get_authentication().principal != get_peer()) {
      return make_error(ErrorCode::kConnectionClosed, "key '{}' has been replaced",
                        get_peer().name);
    }
    authentication_ = handshake_->get_authentication();
    handshake_.reset();
    handshake_timer_.reset();
    state_ = State::kReady;
    shared_->decoder.allow_payloads();
    if (is_receive_paused_) stream_->set_receive_paused(true);
    send_queued_frames();
    return {};
  }

  void handle_handshake_timeout() {
    reject_peer({ErrorCode::kTimeout,
                 fmt::format("no handshake within {} s", to_seconds(kHandshakeTimeout))});
  }

  void reject_peer(const Error& cause) {
    Error error{cause.code, fmt::format("{}: {}", peer_name_, cause.message)};
    if (state_ == State::kAuthenticating && handshake_->has_sent_refusal()) {
      state_ = State::kRefusing;
      refusal_ = std::move(error);
    } else {
      close(std::move(error));
    }
  }

  // Takes a copy, because the stream may own the original.
  void close(Error error) {
    if (refusal_) error = *refusal_;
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
  const Service service_;
  const std::shared_ptr<SharedState> shared_;
  State state_ = State::kAuthenticating;
  bool is_connector_ = false;
  MessageAssembler assembler_;

  std::unique_ptr<Timer> handshake_timer_;
  std::unique_ptr<Handshake> handshake_;  // Null unless one is in progress.
  std::optional<Error> refusal_;          // Set in kRefusing.
  Authentication authentication_;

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
                                         const Credential& credential, Service service,
                                         Channel::Handlers handlers) {
  auto channel = std::make_unique<StreamChannel>(runtime, runtime.connect(address), address,
                                                 credential, service, std::move(handlers));
  channel->send_hello();
  return channel;
}

std::unique_ptr<Channel> accept_channel(Runtime& runtime, std::unique_ptr<Stream> stream,
                                        const Credential& credential, Service service,
                                        Channel::Handlers handlers) {
  return std::make_unique<StreamChannel>(runtime, std::move(stream), "incoming connection",
                                         credential, service, std::move(handlers));
}

}  // namespace buddy
