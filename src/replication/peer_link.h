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

  // Whether the peer's lease to this server is valid now. If not, asks for a renewal, and the
  // replicas are polled when it arrives. It covers only the volumes joined in this session.
  virtual bool check_lease() = 0;
  // When every lease that this server has granted to the peer so far will have expired.
  virtual MonotonicTime get_granted_lease_end() const = 0;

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
