#pragma once

#include <cstdint>

#include "common/identifiers.h"
#include "rpc/channel.h"
#include "rpc/control.pb.h"

namespace buddy {

// The connection to one other server, shared by all volumes. Holding a reference keeps it open.
class PeerLink {
 public:
  virtual ~PeerLink() = default;

  virtual DiskId get_peer() const = 0;
  // Identifies the current channel; 0 without one. A frame is lost only if its session ends.
  virtual uint64_t get_session() const = 0;
  // False after kFailureTimeout of silence. A new link starts as reachable.
  virtual bool is_reachable() const = 0;
  bool is_connecting() const { return get_session() == 0 && is_reachable(); }
  virtual proto::ServerCondition get_condition() const = 0;

  // Sends a heartbeat at the end of this loop iteration, and notifies the replica of `volume` when
  // get_echoed_number() has reached the result. Every Leave that the peer has sent in the current
  // session before this call has then arrived.
  virtual uint64_t request_echo(VolumeId volume) = 0;
  virtual uint64_t get_echoed_number() const = 0;

  // Discards the frame if there is no session.
  template <PackedStruct Header>
  void send(const Header& header, Buffer payload = {}) {
    send_frame(Header::kType, encode_struct(header), std::move(payload), Priority::kNormal);
  }

  template <PackedStruct Header>
  void send_urgent(const Header& header) {
    send_frame(Header::kType, encode_struct(header), {}, Priority::kUrgent);
  }

 private:
  virtual void send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) = 0;
};

}  // namespace buddy
