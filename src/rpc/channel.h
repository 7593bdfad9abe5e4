#pragma once

#include <functional>
#include <memory>
#include <string>

#include <google/protobuf/message_lite.h>

#include "common/buffer.h"
#include "common/result.h"
#include "rpc/credentials.h"
#include "rpc/frame_type.h"
#include "runtime/runtime.h"

namespace buddy {

inline constexpr size_t kMaxFrameHeaderBytes = 1024;
inline constexpr size_t kMaxFramePayloadBytes = 16 * kMiB;

struct Frame {
  FrameType type{};
  ByteSpan header;  // Valid only during on_frame.
  Buffer payload;

  // Returns false unless the header has exactly the size of `value`.
  template <PackedStruct Header>
  [[nodiscard]] bool decode_header(Header& value) const {
    ByteSpan bytes = header;
    return consume_struct(bytes, value) && bytes.empty();
  }

  // Parses the payload. Returns false if it is malformed.
  [[nodiscard]] bool decode_message(google::protobuf::MessageLite& message) const;
};

// Frames of one priority arrive in order. An urgent frame overtakes queued normal frames, so that
// heartbeats never wait behind bulk data.
enum class Priority { kNormal, kUrgent };

// A mutually authenticated connection that carries checksummed frames. The runtime's rules on
// callbacks apply. All frames sent in one loop iteration leave together.
class Channel {
 public:
  struct Handlers {
    // Optional. The peer has proved its credential. No frame arrives earlier.
    std::function<void()> on_ready;
    std::function<void(Frame&)> on_frame;
    // Called at most once: the stream closed, or the handshake or a frame was invalid.
    std::function<void(const Error&)> on_closed;
  };

  virtual ~Channel() = default;

  // Frames sent before on_ready are queued; frames sent after on_closed are discarded.
  virtual void send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) = 0;

  // Sends a fixed-layout header that names its own frame type in Header::kType.
  template <PackedStruct Header>
  void send(const Header& header, Buffer payload = {}, Priority priority = Priority::kNormal) {
    send_frame(Header::kType, encode_struct(header), std::move(payload), priority);
  }

  // The peer receives `message` as the payload of one frame with an empty header. Above
  // kMaxFramePayloadBytes it travels in fragments, which a listener accepts only with the cluster
  // key.
  virtual void send_message(FrameType type, const google::protobuf::MessageLite& message) = 0;

  virtual bool is_ready() const = 0;
  virtual AccessLevel get_peer_access() const = 0;
  // When bytes last arrived, even part of a frame; the creation time before that.
  virtual MonotonicTime get_last_receive_time() const = 0;
  // Senders bound their queues with this.
  virtual size_t get_unsent_bytes() const = 0;
  // Whether a sender that cannot bound its queue must close the channel. The reports or views of
  // one disk can exceed any small limit, so a peer with the cluster key may lag while it keeps
  // reading.
  virtual bool is_send_queue_full() const = 0;
  // See Stream::set_send_deadline. It covers the handshake too.
  virtual void set_send_deadline(MonotonicTime deadline) = 0;
  // See Stream::set_low_priority.
  virtual void set_low_priority() = 0;
  // See Stream::measure_traffic. Once the channel is closed, returns the final values.
  virtual std::optional<StreamTraffic> measure_traffic() const = 0;
  virtual void set_receive_paused(bool is_paused) = 0;
};

// Both close the channel if the handshake takes longer than 5 s.
std::unique_ptr<Channel> connect_channel(Runtime& runtime, const std::string& address,
                                         const Credential& credential, Channel::Handlers handlers);
// `credential` has the level kCluster.
std::unique_ptr<Channel> accept_channel(Runtime& runtime, std::unique_ptr<Stream> stream,
                                        const Credential& credential, Channel::Handlers handlers);

}  // namespace buddy
