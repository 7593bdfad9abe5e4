#pragma once

#include <algorithm>
#include <bit>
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

// Fixed headers are append-only: a field that the sender's release lacks reads as zero, and one
// that this release lacks is ignored. So zero must mean what releases without the field do.
template <PackedStruct Header>
Header decode_fields(ByteSpan bytes) {
  std::array<std::byte, sizeof(Header)> fields{};
  copy_bytes(bytes.first(std::min(bytes.size(), fields.size())), fields.data());
  return std::bit_cast<Header>(fields);
}

struct Frame {
  FrameType type{};
  ByteSpan header;  // Valid only during on_frame.
  Buffer payload;

  // See decode_fields. Returns false if the frame has no header, as with a protobuf message.
  template <PackedStruct Header>
  [[nodiscard]] bool decode_header(Header& value) const {
    value = decode_fields<Header>(header);
    return !header.empty();
  }

  // Parses the payload. Returns false if it is malformed.
  [[nodiscard]] bool decode_message(google::protobuf::MessageLite& message) const;
};

// Frames of one priority arrive in order. An urgent frame overtakes queued normal frames, so that
// heartbeats never wait behind bulk data.
enum class Priority { kNormal, kUrgent };

// What a handshake has settled.
struct Authentication {
  Principal principal;  // The connector's, on both sides.
  ClusterKeyId cluster_key_id{};
  uint16_t version = 0;  // The highest that both sides speak.
  VersionRange peer_versions;
};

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
    // Optional, for a listener. An error refuses the handshake, and the connector gets its message.
    std::function<Result<>(const Authentication&)> admit_peer;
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
  // kMaxFramePayloadBytes it travels in fragments, which a listener accepts only from servers
  // and controllers.
  virtual void send_message(FrameType type, const google::protobuf::MessageLite& message) = 0;

  virtual bool is_ready() const = 0;
  // These three are valid from on_ready.
  virtual const Authentication& get_authentication() const = 0;
  // For a listener.
  const Principal& get_peer() const { return get_authentication().principal; }
  uint16_t get_version() const { return get_authentication().version; }
  // Makes the connector of a ready channel repeat the handshake with its current key file, while
  // frames keep flowing. The channel closes unless that succeeds for the same principal.
  virtual void reauthenticate_peer() = 0;
  // When bytes last arrived, even part of a frame; the creation time before that.
  virtual MonotonicTime get_last_receive_time() const = 0;
  // Senders bound their queues with this.
  virtual size_t get_unsent_bytes() const = 0;
  // Whether a sender that cannot bound its queue must close the channel. The reports or views of
  // one disk can exceed any small limit, so the channel of a server or a controller may lag while
  // the peer keeps reading.
  virtual bool is_send_queue_full() const = 0;
  // See Stream::set_send_deadline. It covers the handshake too.
  virtual void set_send_deadline(MonotonicTime deadline) = 0;
  // See Stream::set_low_priority.
  virtual void set_low_priority() = 0;
  // See Stream::measure_traffic. Once the channel is closed, returns the final values.
  virtual std::optional<StreamTraffic> measure_traffic() const = 0;
  // See Stream::count_segments. Empty once the channel is closed.
  virtual std::optional<SegmentCounts> count_segments() const = 0;
  virtual void set_receive_paused(bool is_paused) = 0;
};

// `service` is what the listener is. Both close the channel if the handshake takes longer than 5 s.
std::unique_ptr<Channel> connect_channel(Runtime& runtime, const std::string& address,
                                         const Credential& credential, Service service,
                                         Channel::Handlers handlers);
std::unique_ptr<Channel> accept_channel(Runtime& runtime, std::unique_ptr<Stream> stream,
                                        const Credential& credential, Service service,
                                        Channel::Handlers handlers);

}  // namespace buddy
