#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "runtime/runtime.h"
#include "simulator/world/event_queue.h"

namespace buddy {

class SimulatedHost;
class SimulatedConnection;

inline constexpr Duration kMinRetransmissionTimeout = 200ms;

// One direction between two hosts.
struct LinkConditions {
  Duration minimum_delay = 50us;
  Duration maximum_delay = 200us;
  // The link delivers in batches, at exponentially distributed intervals with this mean, like a
  // virtual machine whose network shares its busy processors.
  Duration mean_batch_interval{};
  uint64_t bytes_per_second = 0;  // 0 means unlimited.
  // All links with this flag pass through one queue, like hosts behind one uplink.
  bool is_queue_shared = false;
  // Of each segment. A lost segment delays its connection by one retransmission timeout.
  double loss_probability = 0;
  // A larger segment is lost each time that it is sent, as behind a port with a small MTU.
  size_t max_segment_bytes = SIZE_MAX;
  // That a segment reaches the receiver in two calls, cut at a random byte.
  double split_probability = 0.1;
};

// Round trips have a p50 of 4.8 ms and a p99 of 17 ms, as on the machines of the reference run.
inline constexpr LinkConditions kLoadedMachineConditions{
    .minimum_delay = 300us, .maximum_delay = 500us, .mean_batch_interval = 2400us};

// A rate limit with an unbounded FIFO queue, such as a host's interface or a zone's uplink.
struct NetworkQueue {
  // Returns when the bytes will have passed.
  Duration enqueue_bytes(Duration now, uint64_t size_bytes) {
    busy_until =
        std::max(now, busy_until) + Duration(size_bytes * 1'000'000'000 / bytes_per_second);
    total_bytes += size_bytes;
    return busy_until;
  }

  uint64_t bytes_per_second = 0;  // Positive. It may be changed.
  Duration busy_until{};
  uint64_t total_bytes = 0;
};

// The processor time that one machine spends on the packets of all its processes, in both
// directions. It serves them in order, and drops those that would wait for over kMaxDelay.
struct PacketProcessor {
  static constexpr Duration kMaxDelay = 1s;
  // The cost of TCP's handshake and of the two sockets, as a number of segments.
  static constexpr int64_t kHandshakeSegmentCount = 6;

  // Returns when the work will have finished.
  Duration enqueue_work(Duration now, Duration duration) {
    return busy_until = std::max(now, busy_until) + duration;
  }

  Duration segment_time{};  // It may be changed.
  Duration busy_until{};
  int64_t segment_count = 0;
};

// One direction of one connection.
struct StreamIdentity {
  uint64_t connection_number;
  SimulatedHost& source;
  SimulatedHost& destination;
  const std::string& port;  // The listener's.
};

// TCP between simulated hosts. A partition drops packets and closes nothing: bytes that the
// sender's kernel accepted are retransmitted with backoff, and arrive after the heal even if the
// sender has closed the stream since.
class SimulatedNetwork {
 public:
  using StreamObserver = std::function<void(const StreamIdentity&, ByteSpan)>;

  struct Link {
    LinkConditions conditions;
    // Partitions may overlap, so they are counted.
    int block_count = 0;
    Duration next_batch_time{};
    NetworkQueue own_queue;
    // A segment enters all of these at once, and arrives when it has passed the slowest.
    std::vector<NetworkQueue*> shared_queues;
    std::vector<PacketProcessor*> processors;
    std::map<std::string, uint64_t> bytes_by_port;
  };

  explicit SimulatedNetwork(EventQueue& queue) : queue_(queue) {}

  const LinkConditions& get_conditions() const { return default_conditions_; }
  // See LinkConditions::is_queue_shared.
  const NetworkQueue& get_shared_queue() const { return shared_queue_; }
  // Applies to every link, present and future.
  void set_conditions(const LinkConditions& conditions);
  void set_max_retransmission_timeout(Duration timeout) { max_retransmission_timeout_ = timeout; }
  // These see bytes when a process of `cell` sends them, and when they enter the link.
  void set_send_observer(StreamObserver observer, CellId cell = kRootCell) {
    send_observers_[cell] = std::move(observer);
  }
  void set_link_observer(StreamObserver observer, CellId cell = kRootCell) {
    link_observers_[cell] = std::move(observer);
  }
  Link& get_link(const SimulatedHost& source, const SimulatedHost& destination);

  struct Uplink {
    NetworkQueue outbound;
    NetworkQueue inbound;
  };
  // Limits the traffic between `hosts` and all other existing hosts, in each direction. The result
  // lives as long as the network.
  Uplink& add_uplink(const std::vector<const SimulatedHost*>& hosts, uint64_t bytes_per_second);
  // `hosts` share one machine, which handles their packets to and from all other existing hosts.
  // The result lives as long as the network.
  PacketProcessor& add_packet_processor(const std::vector<const SimulatedHost*>& hosts,
                                        Duration segment_time);
  uint64_t get_connection_count() const { return connection_count_; }

  // Drops the packets of one direction, until a matching unblock_link or heal_partitions.
  void block_link(const SimulatedHost& source, const SimulatedHost& destination);
  void unblock_link(const SimulatedHost& source, const SimulatedHost& destination);
  // Blocks both directions.
  void partition_hosts(const SimulatedHost& first, const SimulatedHost& second);
  // Blocks both directions between `host` and every other existing host.
  void isolate_host(const SimulatedHost& host);
  void heal_partitions();
  // Whether a packet from `source` reaches `destination` now.
  bool is_reachable(const SimulatedHost& source, const SimulatedHost& destination);
  // Whether a connection between the two still waits for a retransmission, as after a heal.
  bool is_backing_off(const SimulatedHost& first, const SimulatedHost& second) const;

  // `client` has closed a connection that it opened, and the close is still in flight.
  bool has_undelivered_close(const SimulatedHost& client) const;

  // Both ends get on_closed, and bytes in flight are lost. A null `second` matches every host.
  void reset_connections(const SimulatedHost& first, const SimulatedHost* second = nullptr);
  // The current connections lose all further packets, as behind a firewall that has lost its state.
  void block_connections(const SimulatedHost& first, const SimulatedHost& second);

 private:
  friend class SimulatedConnection;
  friend class SimulatedHost;
  class OpenListener;
  using ListenerKey = std::pair<size_t, std::string>;  // The host's index and the port.

  // Returns the host's index.
  size_t add_host(SimulatedHost& host);
  Result<std::unique_ptr<Listener>> listen(SimulatedHost& host, const std::string& address,
                                           Runtime::AcceptHandler on_accept);
  std::unique_ptr<Stream> connect(SimulatedHost& host, const std::string& address);
  // Makes `host` forget its connections without telling their peers.
  void drop_connections(const SimulatedHost& host);
  std::vector<std::shared_ptr<SimulatedConnection>> list_connections();

  EventQueue& queue_;
  LinkConditions default_conditions_;
  NetworkQueue shared_queue_;
  std::deque<Uplink> uplinks_;
  std::deque<PacketProcessor> processors_;
  Duration max_retransmission_timeout_ = 400ms;
  std::map<CellId, StreamObserver> send_observers_;
  std::map<CellId, StreamObserver> link_observers_;
  std::map<std::string, SimulatedHost*, std::less<>> hosts_;
  std::map<std::pair<size_t, size_t>, Link> links_;
  std::map<ListenerKey, Runtime::AcceptHandler> listeners_;
  // A connection lives here until both ends are closed.
  std::map<uint64_t, std::shared_ptr<SimulatedConnection>> connections_;
  uint64_t connection_count_ = 0;
};

}  // namespace buddy
