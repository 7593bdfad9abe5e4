#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "replication/fill/fill_source.h"
#include "server/address_book.h"
#include "server/connection.h"
#include "server/fill_pacer.h"
#include "server/foreground_baseline.h"
#include "server/repair_reply_queue.h"
#include "server/traffic_statistics.h"

namespace buddy {

// What all flows of a server share.
struct FlowContext {
  ReplicaHost& host;
  Credential credential;
  const AddressBook& addresses;
  TrafficStatistics& statistics;
  const ForegroundBaseline& baseline;
  bool is_feedback_enabled = true;
  size_t leased_flow_count = 0;
};

// Sends this server's fills to one target, in priority order as fast as the lease and the
// window allow. The first few are open at once, so that small fills do not each wait for a round
// trip. The blocks for the target's background repairs alternate with the fills' frames.
class FillFlow : private Connection::Handler {
 public:
  FillFlow(FlowContext& context, DiskId target);

  bool has_orders() const { return !fills_.empty(); }
  // It has no orders, repairs, lease or connection. The connection outlasts its last fill by a few
  // seconds, because paced rejoins bring the small fills one at a time.
  bool is_idle() const;

  // Replaces the volume's lower-numbered order.
  void add_order(const proto::FillOrder& order);
  void cancel_order(Epoch number);
  // Drops the volume's orders numbered up to `number`.
  void cancel_orders_through(VolumeId volume, Epoch number);
  void add_repair_reply(const std::shared_ptr<PeerLink>& link,
                        const BackgroundBlockRequest& message, Buffer data);
  // The lease ends at `expiry`, or when a reply shows `target_expiry` on the target's clock.
  void set_lease(const proto::FlowRate& rate, MonotonicTime expiry, MonotonicTime target_expiry);

  // Call about once a second. Reports progress, and closes a silent channel.
  void report_progress();

 private:
  using FillKey = std::pair<uint32_t, Epoch>;  // Priority, then number.

  struct SentChunk {
    uint64_t first_block = 0;
    uint64_t payload_bytes = 0;
  };

  struct Fill {
    proto::FillOrder order;
    bool is_opened = false;
    std::unique_ptr<FillSource> source;  // Set once the target has answered FillOpen.
    // The payload that the target has stored. The controller takes this for the progress, so frames
    // without block data count too.
    uint64_t delivered_bytes = 0;
    // Of a closed connection. The next reply to FillOpen shows which of them were stored.
    std::vector<SentChunk> unanswered_chunks;
    // Of the latest chunk.
    MonotonicTime read_start_time{};
    Duration read_delay{};
  };

  struct SentFrame {
    FillKey key;
    bool is_open = false;
    uint64_t window_bytes = 0;
    MonotonicTime send_time{};
    Duration read_delay{};
    FillCost cost;
    SentChunk chunk;  // Unless is_open.
  };

  void handle_ready(Connection& connection) override;
  void handle_frame(Connection& connection, Frame& frame) override;
  void handle_close(Connection& connection, const Error& error) override;
  void close_connection();
  // Passes the connection's packets since the last call to the pacer.
  void charge_traffic();
  void check_target_expiry();
  void schedule_advance(Duration delay = Duration::zero());
  void record_delay(const SentFrame& sent, const FillReply& reply);
  uint64_t get_chunk_bytes() const;
  void request_repair_rate();
  void advance_flow();
  void advance_fills();
  // Returns false if the flow must wait before it sends anything else.
  bool advance_fill(const FillKey& key, Fill& fill);
  // Returns false, and schedules another attempt, if the pacer cannot pay `cost` yet.
  bool try_pay(FillCost cost, bool is_repair = false);
  template <typename Header>
  bool try_send(const FillKey& key, const Fill& fill, const Header& header, const Buffer& payload);
  void report_fill(const Fill& fill, bool has_failed);

  FlowContext& context_;
  Runtime& runtime_;
  const DiskId target_;
  std::map<FillKey, Fill> fills_;
  RepairReplyQueue repairs_;
  MonotonicTime next_rate_request_time_ = MonotonicTime::min();
  // A repair has paid last, and a fill's frame is waiting for the pacer.
  bool is_fill_turn_ = false;
  bool has_repair_paid_last_ = false;
  FillPacer pacer_;
  MonotonicTime target_expiry_{};
  // From the connection's latest reply.
  MonotonicTime target_time_ = MonotonicTime::min();
  std::unique_ptr<Timer> advance_timer_;
  std::unique_ptr<Connection> connection_;
  StreamTraffic charged_traffic_;
  uint32_t retransmitted_count_ = 0;  // Of the connection, at its latest reply.
  MonotonicTime next_connect_time_ = MonotonicTime::min();
  std::deque<SentFrame> unanswered_frames_;
  uint64_t unanswered_bytes_ = 0;
  FillCost unanswered_cost_;
  BackgroundWindow window_;
  proto::FlowRate lease_;
  uint64_t min_chunk_bytes_ = 0;
  bool is_urgent_ = false;
};

}  // namespace buddy
