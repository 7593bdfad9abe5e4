#include "server/fill_receiver.h"

#include <deque>
#include <map>

#include "common/log.h"
#include "common/seeded_bug.h"
#include "replication/disk_scheduler.h"
#include "replication/fill/fill_target.h"

namespace buddy {
namespace {

// Twice a source's largest window.
constexpr uint64_t kMaxWaitingBytes = 16 * kMiB;
constexpr uint64_t kMaxHeldResultBytes = kMiB;
constexpr Duration kSilentSourceTimeout = 1min;

}  // namespace

class FillReceiver::Source final : private Connection::Handler {
 public:
  Source(FillReceiver& owner, std::unique_ptr<Connection> connection)
      : owner_(owner), store_(owner.host_.get_store()), connection_(std::move(connection)) {
    connection_->set_handler(*this);
  }

  // Durable chunks are still reported after the channel has closed.
  bool is_finished() const { return !connection_ && replies_.empty() && results_.empty(); }

  void close_connection() {
    connection_.reset();
    requests_.clear();
  }

  void close_if_silent(MonotonicTime now) {
    if (connection_ &&
        now > connection_->get_channel().get_last_receive_time() + kSilentSourceTimeout) {
      close_connection();
    }
  }

  void receive_frame(Frame& frame) {
    std::optional<Request> request = decode_request(frame);
    if (!request || waiting_bytes_ > kMaxWaitingBytes) {
      log_event(LogLevel::kWarning, "fill_frame_invalid", "type={}", frame.type);
      return close_connection();
    }
    owner_.has_received_data_ = true;
    waiting_bytes_ += request->size_bytes;
    requests_.push_back(std::move(*request));
    advance();
  }

  void advance() {
    while (!requests_.empty() && try_apply(requests_.front())) {
      waiting_bytes_ -= requests_.front().size_bytes;
      requests_.pop_front();
    }
    send_durable_replies();
  }

  void send_durable_replies() {
    if (replies_.empty()) return;
    while (!replies_.empty() && replies_.front().position <= store_.get_durable_position()) {
      send_reply(replies_.front());
      replies_.pop_front();
    }
    if ((replies_.empty() && open_fills_.empty()) || result_bytes_ >= kMaxHeldResultBytes)
      send_results();
  }

  void send_results() {
    for (proto::FillResult& result : std::exchange(results_, {}))
      owner_.results_.add_result(std::move(result));
    result_bytes_ = 0;
  }

 private:
  struct Request {
    bool is_open = false;
    RestorePoint restore_point;  // Only with is_open.
    FillData header;
    FillPayload payload;
    uint64_t size_bytes = 0;
    MonotonicTime arrival_time{};
  };

  // A frame that splits the versions of a block does not show whether its predecessor was stored.
  // So the first refusal ends a fill, which must be opened again.
  struct OpenFill {
    Epoch number{};
    bool has_stored_chunk = false;
    uint64_t received_bytes = 0;
  };

  struct Reply {
    VolumeId volume{};
    FillReply header;
    MonotonicTime arrival_time{};
    StorePosition position = 0;
    bool finishes_fill = false;
    uint64_t received_bytes = 0;
    std::optional<DiskScheduler::Permit> permit;
  };

  void handle_frame(Connection& /*connection*/, Frame& frame) override { receive_frame(frame); }
  void handle_close(Connection& /*connection*/, const Error& /*error*/) override {
    close_connection();
  }

  std::optional<Request> decode_request(const Frame& frame) const {
    Request request{.is_open = frame.type == FrameType::kFillOpen,
                    .size_bytes = frame.header.size() + frame.payload.size(),
                    .arrival_time = owner_.host_.get_runtime().get_time()};
    if (request.is_open) {
      FillOpen open;
      if (!frame.decode_header(open) || open.target != store_.get_disk_id()) return std::nullopt;
      request.restore_point = open.restore_point;
      request.header = {
          .volume = open.volume,
          .number = open.number,
          .range_count = static_cast<uint32_t>(frame.payload.size() / sizeof(SequenceRange))};
    } else if (frame.type != FrameType::kFillData || !frame.decode_header(request.header)) {
      return std::nullopt;
    }
    auto payload = decode_fill_payload(frame.payload, request.header.range_count);
    if (!payload) return std::nullopt;
    request.payload = std::move(*payload);
    owner_.statistics_.record_received_fill(request.size_bytes);
    return request;
  }

  // A member's log has every committed entry, unless its disk is old or its copy is truncated.
  bool exceeds_restarted_log(const FillData& header) const {
    const auto& replicas = owner_.replicas_.get_replicas();
    const auto replica = replicas.find(header.volume);
    const CopyState* copy = store_.find_copy(header.volume);
    return replica != replicas.end() && replica->second.is_member() &&
           replica->second.is_restarted() && copy != nullptr &&
           copy->get_last_sequence() < header.source_watermark;
  }

  // Returns false if the disk cannot take the data yet.
  bool try_apply(Request& request) {
    const FillData& header = request.header;
    const uint64_t data_bytes = count_data_bytes(request.payload.extents);
    const proto::ServerCondition condition = owner_.host_.get_condition();
    Reply reply{
        header.volume, {header.number, header.next_block, /*is_refused=*/1}, request.arrival_time};
    const auto fill = open_fills_.find(header.volume);
    const bool is_fill_open = fill != open_fills_.end() && fill->second.number == header.number;
    flow_.set_class(get_fill_class(header.is_rebuild != 0));
    if (condition == proto::CONDITION_FULL_DISK || condition == proto::CONDITION_FAILED_DISK ||
        (!request.is_open && !is_fill_open) || exceeds_restarted_log(header) ||
        !owner_.replicas_.clear_unrecorded_copy(header.volume, request.restore_point)) {
      // The controller plans the fill again.
    } else if (request.is_open) {
      const auto block =
          find_resume_block(store_, header.volume, header.number, request.payload.ranges);
      reply.header = {header.number, block.value_or(0), static_cast<uint16_t>(!block)};
      if (block) open_fills_[header.volume] = {header.number};
    } else if (!flow_.check_turn(data_bytes)) {
      return false;
    } else if (!store_.can_write(data_bytes)) {
      flow_.wait_for_store(data_bytes);
      return false;
    } else if (owner_.host_.try_claim_fill_space(header.volume, data_bytes) &&
               store_fill_chunk(owner_.host_, header, std::move(request.payload),
                                fill->second.has_stored_chunk)) {
      reply.permit.emplace(flow_.start_operation(data_bytes));
      reply.header.is_refused = 0;
      if (!is_bug_seeded("fill_is_reported_before_durable")) reply.position = store_.get_position();
      reply.finishes_fill = header.next_block == kMaxVolumeBlocks;
      fill->second.has_stored_chunk = true;
      reply.received_bytes = fill->second.received_bytes += data_bytes;
    }
    if (is_fill_open && (reply.header.is_refused != 0 || reply.finishes_fill))
      open_fills_.erase(fill);
    replies_.push_back(std::move(reply));
    return true;
  }

  void send_reply(Reply& reply) {
    if (reply.permit) reply.permit->record_completion();
    if (!owner_.is_gate_open()) close_connection();
    const MonotonicTime now = owner_.host_.get_runtime().get_time();
    reply.header.is_idle = owner_.statistics_.is_idle(now) ? 1 : 0;
    reply.header.hold_microseconds = static_cast<uint32_t>((now - reply.arrival_time) / 1us);
    reply.header.target_time = now.time_since_epoch().count();
    if (connection_) connection_->get_channel().send(reply.header);
    if (!reply.finishes_fill) return;
    proto::FillResult result;
    result.set_volume(to_integer(reply.volume));
    result.set_number(to_integer(reply.header.number));
    result.set_durable_position(store_.get_durable_position());
    result.set_received_bytes(reply.received_bytes);
    results_.push_back(std::move(result));
    result_bytes_ += reply.received_bytes;
  }

  FillReceiver& owner_;
  Store& store_;
  std::unique_ptr<Connection> connection_;
  std::deque<Request> requests_;
  uint64_t waiting_bytes_ = 0;
  std::deque<Reply> replies_;
  std::map<VolumeId, OpenFill> open_fills_;
  // The results of small fills wait for the source's other fills, for up to a second. Their volumes
  // have the same members, so they then share the views and the return of the primary's role.
  std::vector<proto::FillResult> results_;
  uint64_t result_bytes_ = 0;
  DiskScheduler::Flow flow_{owner_.host_.get_disk_scheduler(), VolumeId{},
                            DiskScheduler::Direction::kWrite, [this] { advance(); }};
};

FillReceiver::FillReceiver(ReplicaHost& host, ReplicaTable& replicas, TrafficStatistics& statistics)
    : host_(host),
      replicas_(replicas),
      statistics_(statistics),
      results_(
          host.get_runtime(), [&host]() -> auto& { return host.get_control_batch(); }) {}

FillReceiver::~FillReceiver() = default;

void FillReceiver::accept_connection(std::unique_ptr<Connection> connection, Frame& first_frame) {
  sources_.emplace_back(*this, std::move(connection)).receive_frame(first_frame);
}

void FillReceiver::handle_store_progress() {
  for (Source& source : sources_) source.send_durable_replies();
}

void FillReceiver::update_gate(bool is_budget_available) {
  gate_.update(is_budget_available, host_.get_runtime().get_time());
  if (is_gate_open()) return;
  for (Source& source : sources_) source.close_connection();
}

bool FillReceiver::update_sources() {
  for (Source& source : sources_) {
    source.close_if_silent(host_.get_runtime().get_time());
    source.advance();
    source.send_results();
  }
  sources_.remove_if([](const Source& source) { return source.is_finished(); });
  return std::exchange(has_received_data_, false);
}

}  // namespace buddy
