#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulator/world/simulated_network.h"

namespace buddy {

// Both kernels' view of one TCP connection. Internal to SimulatedNetwork.
class SimulatedConnection : public std::enable_shared_from_this<SimulatedConnection> {
 public:
  SimulatedConnection(SimulatedNetwork& network, uint64_t number, SimulatedHost& client,
                      SimulatedHost& server, std::string port);

  // Starts the handshake and returns the client's stream.
  std::unique_ptr<Stream> open();

  bool is_between(const SimulatedHost& first, const SimulatedHost* second) const;
  // See SimulatedNetwork::is_backing_off.
  bool is_backing_off() const;
  // See SimulatedNetwork::has_undelivered_close.
  bool has_undelivered_close(const SimulatedHost& client) const;
  void reset();
  void block_packets() { is_blocked_ = true; }
  void drop_ends_on(const SimulatedHost& host);

 private:
  class OpenStream;

  // A segment of zero bytes closes the direction.
  struct Segment {
    Duration arrival_time;
    size_t size_bytes;
  };

  // One end, with the bytes that travel from it to its peer.
  struct End {
    End(SimulatedConnection& connection, SimulatedHost& host, SimulatedHost& peer_host, End& peer);

    size_t get_unsent_bytes() const { return bytes.size() - accepted_offset; }

    SimulatedHost& host;
    End& peer;
    SimulatedNetwork::Link& link;
    uint64_t& link_byte_count;

    std::shared_ptr<Stream::Handlers> handlers;
    // False once the stream is destroyed, has reported an error or has lost power.
    bool is_open = true;
    bool is_receive_paused = false;
    std::optional<Error> pending_error;

    // [0, delivered_offset) is garbage, then come the segments, then the unsent bytes.
    std::vector<std::byte> bytes;
    size_t delivered_offset = 0;
    size_t accepted_offset = 0;
    std::deque<Segment> segments;
    // How many of the first segments have reached the peer's kernel.
    size_t arrived_count = 0;
    Duration retransmission_timeout{};
    SegmentCounts segment_counts;
    Duration close_time{};
    MonotonicTime send_deadline = MonotonicTime::max();

    EventQueue::Event send_event;     // On this host: hands unsent bytes to the kernel.
    EventQueue::Event arrival_event;  // On the network.
    EventQueue::Event receive_event;  // On this host: runs the handlers.
  };

  void attempt_handshake();
  void accept();
  StreamIdentity identify_stream(const End& end) const;
  void queue_bytes(End& end, ByteSpan bytes);
  void send_unsent_bytes(End& end);
  void probe_zero_window(End& end);
  bool is_processor_full(const End& end) const;
  // Returns when the segments will have passed the link's processors.
  Duration process_segments(End& end, int64_t segment_count);
  void push_segment(End& end, size_t size_bytes);
  void handle_arrival(End& end);
  void run_handlers(End& end);
  void deliver_segment(End& receiver);
  void close(End& end);
  void fail(End& end, const char* reason);
  void discard_bytes(End& end);
  void remove_if_finished();
  Duration back_off(End& end) const;
  Duration generate_delay(End& end);

  SimulatedNetwork& network_;
  EventQueue& queue_;
  uint64_t number_;
  std::string port_;
  Result<PeerIdentity> client_identity_;
  End client_;
  End server_;
  bool is_established_ = false;
  bool is_blocked_ = false;
  EventQueue::Event handshake_event_;
  EventQueue::Event accept_event_;
};

}  // namespace buddy
