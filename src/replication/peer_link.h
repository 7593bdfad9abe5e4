#pragma once

#include <cstdint>
#include <utility>

#include "common/identifiers.h"
#include "health/health.h"
#include "replication/space_shortage.h"
#include "replication/unreserved_window.h"
#include "rpc/channel.h"
#include "rpc/control.pb.h"
#include "rpc/peer_messages.h"

namespace buddy {

// The connection to one other server, shared by all volumes. Holding a reference keeps it open.
class PeerLink {
 public:
  virtual ~PeerLink() = default;

  virtual DiskId get_peer() const = 0;
  // Identifies the current channel; 0 without one. A frame is lost only if its session ends.
  virtual uint64_t get_session() const = 0;
  // Of the link and the peer's disk together. A new link starts as healthy.
  virtual Health get_health() const = 0;
  // Of the link alone.
  virtual bool is_reachable() const = 0;
  // It is unreachable, and since its last frame most controllers have found its zone silent.
  virtual bool is_zone_lost() const = 0;
  // One controller has found that zone silent, and until then the others may be about to.
  virtual MonotonicTime get_zone_notice_deadline() const = 0;
  // When bytes last arrived. A peer that is receiving a long frame keeps sending some, although the
  // pings that wait behind that frame make the link unreachable.
  virtual MonotonicTime get_last_receive_time() const = 0;
  // See ChannelMonitor::get_detection_time.
  virtual Duration get_detection_time() const = 0;
  virtual bool is_lagging() const = 0;
  virtual Duration get_round_trip() const = 0;
  // The link is too new for a measurement.
  virtual bool is_connecting() const = 0;
  virtual proto::ServerCondition get_condition() const = 0;
  // Of the peer's disk.
  virtual SpaceShortage get_space_shortage() const = 0;
  virtual UnreservedWindow& get_unreserved_window() = 0;
  // Counts the frames of any volume that show a moving queue of blocks: those that carry a block,
  // answer a prepare, or acknowledge a change of blocks. A peer may answer all others although its
  // store admits no write.
  virtual uint64_t get_block_progress_count() const = 0;
  // The peer has acknowledged an entry that changes blocks.
  virtual void record_block_progress() = 0;

  // Sends a heartbeat at the end of this loop iteration, and notifies the replica of `volume` when
  // get_echoed_number() has reached the result. Every Leave that the peer has sent in the current
  // session before this call has then arrived.
  virtual uint64_t request_echo(VolumeId volume) = 0;
  virtual uint64_t get_echoed_number() const = 0;
  // Makes the peer call Runtime::start_polling.
  virtual void request_polling() {}
  // See ChannelMonitor::record_reply.
  virtual void record_reply(MonotonicTime send_time, Duration round_trip) = 0;

  // Sends it with this session's next frame, which is at the latest a ping. Requires a session.
  virtual void queue_watermark(const Watermark& watermark) = 0;

  // Requires a session.
  virtual void send_prepare(const Prepare& prepare, Buffer payload) = 0;
  // A prepare of `volume` with a tail has not yet left this process.
  virtual bool has_queued_prepare(VolumeId volume) const = 0;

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
  friend class LinkWait;

  virtual void send_frame(FrameType type, ByteSpan header, Buffer payload, Priority priority) = 0;
  virtual void add_wait_count(int count) = 0;
};

// While it is active, the link expects progress from the peer.
class LinkWait {
 public:
  // `link` outlives this object.
  explicit LinkWait(PeerLink& link) : link_(link) {}
  LinkWait(const LinkWait&) = delete;
  LinkWait& operator=(const LinkWait&) = delete;
  ~LinkWait() { set_active(false); }

  void set_active(bool is_active) {
    if (std::exchange(is_active_, is_active) != is_active) link_.add_wait_count(is_active ? 1 : -1);
  }

 private:
  PeerLink& link_;
  bool is_active_ = false;
};

}  // namespace buddy
