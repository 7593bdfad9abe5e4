#include "simulator/world/simulated_connection.h"

#include <algorithm>
#include <utility>

#include "simulator/world/simulated_host.h"

namespace buddy {
namespace {

// Both kernels' buffers together.
constexpr size_t kWindowBytes = 256 * kKiB;
constexpr size_t kMaxSegmentBytes = 64 * kKiB;
// How long a kernel retransmits the bytes of a stream that was closed.
constexpr Duration kOrphanTimeout = 60s;

}  // namespace

class SimulatedConnection::OpenStream final : public Stream {
 public:
  OpenStream(std::shared_ptr<SimulatedConnection> connection, End& end)
      : connection_(std::move(connection)), end_(end) {}
  ~OpenStream() override { connection_->close(end_); }

  void set_handlers(Handlers handlers) override {
    end_.handlers = std::make_shared<Handlers>(std::move(handlers));
  }
  void send(Buffer buffer) override { send_copy(buffer.span()); }
  void send_copy(ByteSpan bytes) override { connection_->queue_bytes(end_, bytes); }
  size_t get_unsent_bytes() const override { return end_.get_unsent_bytes(); }
  bool has_peer_closed() const override {
    const End& sender = end_.peer;
    return !end_.is_open || end_.pending_error ||
           (sender.arrived_count > 0 && sender.segments[sender.arrived_count - 1].size_bytes == 0);
  }
  Result<PeerIdentity> identify_peer() const override { return connection_->client_identity_; }
  Duration probe_peer() override {
    const bool is_answering =
        end_.peer.is_open && end_.link.block_count == 0 && end_.peer.link.block_count == 0;
    return is_answering ? 0s : Duration::max();
  }
  SegmentCounts count_segments() const override { return end_.segment_counts; }
  void set_send_deadline(MonotonicTime deadline) override { end_.send_deadline = deadline; }
  void set_receive_paused(bool is_paused) override {
    if (std::exchange(end_.is_receive_paused, is_paused) && !is_paused) {
      end_.receive_event.start(0s);
    }
  }

 private:
  std::shared_ptr<SimulatedConnection> connection_;
  End& end_;
};

SimulatedConnection::End::End(SimulatedConnection& connection, SimulatedHost& host,
                              SimulatedHost& peer_host, End& peer)
    : host(host),
      peer(peer),
      link(connection.network_.get_link(host, peer_host)),
      link_byte_count(link.bytes_by_port[connection.port_]),
      send_event(connection.queue_, &host.get_event_group(),
                 [this, &connection] { connection.send_unsent_bytes(*this); }),
      arrival_event(connection.queue_, nullptr,
                    [this, &connection] { connection.handle_arrival(*this); }),
      receive_event(connection.queue_, &host.get_event_group(),
                    [this, &connection] { connection.run_handlers(*this); }) {}

SimulatedConnection::SimulatedConnection(SimulatedNetwork& network, uint64_t number,
                                         SimulatedHost& client, SimulatedHost& server,
                                         std::string port)
    : network_(network),
      queue_(network.queue_),
      number_(number),
      port_(std::move(port)),
      client_identity_(client.get_identity()),
      client_(*this, client, server, server_),
      server_(*this, server, client, client_),
      handshake_event_(queue_, nullptr, [this] { attempt_handshake(); }),
      accept_event_(queue_, &server.get_event_group(), [this] { accept(); }) {}

std::unique_ptr<Stream> SimulatedConnection::open() {
  server_.is_open = false;
  const Duration processing_time =
      process_segments(client_, is_processor_full(client_) ? 0 : 1) - queue_.get_time();
  handshake_event_.start(2 * processing_time + generate_delay(client_) + generate_delay(server_));
  return std::make_unique<OpenStream>(shared_from_this(), client_);
}

bool SimulatedConnection::is_between(const SimulatedHost& first,
                                     const SimulatedHost* second) const {
  const auto matches = [&](const End& end) {
    return &end.host == &first && (second == nullptr || &end.peer.host == second);
  };
  return matches(client_) || matches(server_);
}

bool SimulatedConnection::is_backing_off() const {
  const bool is_half_open = is_established_ && !server_.is_open && server_.segments.empty();
  return client_.is_open && (is_half_open || std::max(client_.retransmission_timeout,
                                                      server_.retransmission_timeout) > 0s);
}

bool SimulatedConnection::has_undelivered_close(const SimulatedHost& client) const {
  return &client_.host == &client && !client_.is_open && server_.is_open &&
         client_.arrived_count < client_.segments.size();
}

void SimulatedConnection::reset() {
  handshake_event_.stop();
  for (End* end : {&client_, &server_}) {
    discard_bytes(*end);
    fail(*end, "connection reset by peer");
  }
  remove_if_finished();
}

void SimulatedConnection::drop_ends_on(const SimulatedHost& host) {
  for (End* end : {&client_, &server_}) {
    if (&end->host != &host) continue;
    end->is_open = false;
    if (end == &server_) accept_event_.stop();
    if (end == &client_) handshake_event_.stop();
    // Bytes that have not reached the peer's kernel are lost.
    end->segments.resize(end->arrived_count);
    end->arrival_event.stop();
    probe_zero_window(end->peer);
  }
  remove_if_finished();
}

void SimulatedConnection::attempt_handshake() {
  if (!network_.is_reachable(client_.host, server_.host) ||
      !network_.is_reachable(server_.host, client_.host) || is_processor_full(client_)) {
    handshake_event_.start(back_off(client_));
  } else if (!network_.listeners_.contains({server_.host.get_index(), port_})) {
    fail(client_, "connection refused");
  } else {
    process_segments(client_, PacketProcessor::kHandshakeSegmentCount);
    is_established_ = true;
    server_.is_open = true;
    client_.retransmission_timeout = 0s;
    client_.send_event.start(0s);
    accept_event_.start(generate_delay(client_));
  }
}

void SimulatedConnection::accept() {
  const auto self = shared_from_this();
  auto stream = std::make_unique<OpenStream>(self, server_);
  const auto iterator = network_.listeners_.find({server_.host.get_index(), port_});
  if (iterator == network_.listeners_.end()) return;
  server_.receive_event.start(0s);
  // The handler may destroy the listener.
  const Runtime::AcceptHandler on_accept = iterator->second;
  on_accept(std::move(stream));
}

StreamIdentity SimulatedConnection::identify_stream(const End& end) const {
  return {number_, end.host, end.peer.host, port_};
}

void SimulatedConnection::queue_bytes(End& end, ByteSpan bytes) {
  if (!end.is_open || end.pending_error || bytes.empty()) return;
  if (const auto& observer = network_.send_observers_[end.host.get_cell()])
    observer(identify_stream(end), bytes);
  end.bytes.insert(end.bytes.end(), bytes.begin(), bytes.end());
  if (!end.send_event.is_started()) end.send_event.start(0s);
}

void SimulatedConnection::send_unsent_bytes(End& end) {
  if (!is_established_ || !end.is_open || end.get_unsent_bytes() == 0) return;
  if (end.host.get_time() > end.send_deadline) {
    const auto self = shared_from_this();
    const auto handlers = end.handlers;
    close(end);
    if (handlers->on_closed) handlers->on_closed({ErrorCode::kTimeout, "send deadline passed"});
    return;
  }
  // The retransmission carries the bytes that have been added meanwhile.
  if (is_processor_full(end)) return end.send_event.start(back_off(end));
  while (true) {
    const size_t window_bytes = kWindowBytes - (end.accepted_offset - end.delivered_offset);
    const size_t size_bytes = std::min({end.get_unsent_bytes(), window_bytes, kMaxSegmentBytes});
    if (size_bytes == 0) break;
    end.link_byte_count += size_bytes;
    if (const auto& observer = network_.link_observers_[end.host.get_cell()]) {
      observer(identify_stream(end), ByteSpan(end.bytes).subspan(end.accepted_offset, size_bytes));
    }
    end.accepted_offset += size_bytes;
    push_segment(end, size_bytes);
  }
  probe_zero_window(end);
  if (end.get_unsent_bytes() == 0 && end.handlers && end.handlers->on_drained) {
    const auto handlers = end.handlers;
    handlers->on_drained();
  }
}

// A sender whose window is full keeps sending probes. Only those to a closed end have an effect.
void SimulatedConnection::probe_zero_window(End& end) {
  const bool is_window_full = end.accepted_offset - end.delivered_offset == kWindowBytes;
  if (end.is_open && !end.peer.is_open && is_window_full && end.get_unsent_bytes() > 0 &&
      !end.arrival_event.is_started()) {
    end.arrival_event.start(back_off(end));
  }
}

bool SimulatedConnection::is_processor_full(const End& end) const {
  return std::ranges::any_of(end.link.processors, [this](const PacketProcessor* processor) {
    return processor->busy_until > queue_.get_time() + PacketProcessor::kMaxDelay;
  });
}

// The segments enter the processors of both machines at once, and their delays add up.
Duration SimulatedConnection::process_segments(End& end, int64_t segment_count) {
  const Duration now = queue_.get_time();
  Duration end_time = now;
  for (PacketProcessor* processor : end.link.processors) {
    processor->segment_count += segment_count;
    end_time += processor->enqueue_work(now, segment_count * processor->segment_time) - now;
  }
  return end_time;
}

void SimulatedConnection::push_segment(End& end, size_t size_bytes) {
  const LinkConditions& conditions = end.link.conditions;
  Duration arrival_time = process_segments(end, 1);
  if (conditions.bytes_per_second != 0) {
    NetworkQueue& queue = conditions.is_queue_shared ? network_.shared_queue_ : end.link.own_queue;
    queue.bytes_per_second = conditions.bytes_per_second;
    arrival_time = std::max(arrival_time, queue.enqueue_bytes(queue_.get_time(), size_bytes));
  }
  for (NetworkQueue* queue : end.link.shared_queues) {
    arrival_time = std::max(arrival_time, queue->enqueue_bytes(queue_.get_time(), size_bytes));
  }
  if (conditions.mean_batch_interval > 0s) {
    Duration& batch_time = end.link.next_batch_time;
    if (batch_time < arrival_time) {
      batch_time =
          arrival_time + queue_.get_random().generate_exponential(conditions.mean_batch_interval);
    }
    arrival_time = batch_time;
  }
  arrival_time += generate_delay(end);
  end.segments.push_back({arrival_time, size_bytes});
  if (!end.arrival_event.is_started()) end.arrival_event.start(arrival_time - queue_.get_time());
}

void SimulatedConnection::handle_arrival(End& end) {
  const Duration now = queue_.get_time();
  const auto is_next_segment_too_large = [&end] {
    return end.arrived_count < end.segments.size() &&
           end.segments[end.arrived_count].size_bytes > end.link.conditions.max_segment_bytes;
  };
  if (is_blocked_ || end.link.block_count > 0 || !end.peer.host.is_powered() ||
      is_next_segment_too_large()) {
    if (end.is_open || now - end.close_time < kOrphanTimeout) {
      end.arrival_event.start(back_off(end));
      return;
    }
    discard_bytes(end);
  } else if (!end.peer.is_open) {
    // The peer's kernel answers with a reset, which has to cross the reverse link.
    if (end.is_open && (end.peer.link.block_count > 0 || end.peer.arrival_event.is_started())) {
      end.arrival_event.start(end.peer.link.block_count > 0 ? back_off(end) : generate_delay(end));
      return;
    }
    discard_bytes(end);
    fail(end, "connection reset by peer");
  } else {
    end.retransmission_timeout = 0s;
    // Real TCP cannot deliver one direction while the other is in backoff, since acknowledgements
    // share the path.
    if (end.peer.retransmission_timeout > 0s && end.peer.link.block_count == 0 &&
        end.peer.arrival_event.is_started()) {
      end.peer.arrival_event.start(generate_delay(end.peer));
    }
    while (end.arrived_count < end.segments.size() &&
           end.segments[end.arrived_count].arrival_time <= now && !is_next_segment_too_large()) {
      ++end.arrived_count;
    }
    if (end.arrived_count < end.segments.size()) {
      end.arrival_event.start(end.segments[end.arrived_count].arrival_time - now);
    }
    if (!end.peer.receive_event.is_started()) end.peer.receive_event.start(0s);
    return;
  }
  remove_if_finished();
}

void SimulatedConnection::run_handlers(End& end) {
  if (!end.is_open || !end.handlers) return;
  const auto self = shared_from_this();
  End& sender = end.peer;
  if (sender.arrived_count > 0 && sender.segments.front().size_bytes > 0) {
    if (!end.is_receive_paused) deliver_segment(end);
    return;
  }
  if (sender.arrived_count == 0 && !end.pending_error) return;
  const Error error =
      end.pending_error.value_or(Error{ErrorCode::kConnectionClosed, "connection closed by peer"});
  const auto handlers = end.handlers;
  close(end);
  if (handlers->on_closed) handlers->on_closed(error);
}

void SimulatedConnection::deliver_segment(End& receiver) {
  End& sender = receiver.peer;
  Random& random = queue_.get_random();
  Segment& segment = sender.segments.front();
  const size_t size_bytes = random.generate_bool(sender.link.conditions.split_probability)
                                ? random.generate_between(1, segment.size_bytes)
                                : segment.size_bytes;
  // A copy, so that AddressSanitizer reports a receiver that keeps the span.
  const Buffer data =
      Buffer::copy_from(ByteSpan(sender.bytes).subspan(sender.delivered_offset, size_bytes));
  queue_.add_to_trace(size_bytes);
  sender.delivered_offset += size_bytes;
  if (sender.delivered_offset * 2 >= sender.bytes.size()) {
    sender.bytes.erase(sender.bytes.begin(), sender.bytes.begin() + sender.delivered_offset);
    sender.accepted_offset -= std::exchange(sender.delivered_offset, 0);
  }
  segment.size_bytes -= size_bytes;
  if (segment.size_bytes == 0) {
    sender.segments.pop_front();
    --sender.arrived_count;
  }
  if (sender.arrived_count > 0 || receiver.pending_error) receiver.receive_event.start(0s);
  if (sender.get_unsent_bytes() > 0 && !sender.send_event.is_started()) sender.send_event.start(0s);
  const auto handlers = receiver.handlers;
  if (handlers->on_data) handlers->on_data(data.span());
}

void SimulatedConnection::close(End& end) {
  // The handlers may own the stream, so they are destroyed last.
  const auto handlers = std::move(end.handlers);
  if (!std::exchange(end.is_open, false)) return;
  end.close_time = queue_.get_time();
  end.bytes.resize(end.accepted_offset);
  handshake_event_.stop();
  if (is_established_ && !end.pending_error && end.peer.is_open) push_segment(end, 0);
  remove_if_finished();
}

void SimulatedConnection::fail(End& end, const char* reason) {
  if (!end.is_open) return;
  end.pending_error = Error{ErrorCode::kConnectionClosed, reason};
  end.receive_event.start(0s);
}

void SimulatedConnection::discard_bytes(End& end) {
  end.bytes.clear();
  end.segments.clear();
  end.delivered_offset = end.accepted_offset = end.arrived_count = 0;
  end.arrival_event.stop();
}

void SimulatedConnection::remove_if_finished() {
  if (!client_.is_open && !server_.is_open) network_.connections_.erase(number_);
}

Duration SimulatedConnection::back_off(End& end) const {
  ++end.segment_counts.sent;
  ++end.segment_counts.retransmitted;
  end.retransmission_timeout =
      std::min(std::max(end.retransmission_timeout * 2, kMinRetransmissionTimeout),
               network_.max_retransmission_timeout_);
  return end.retransmission_timeout;
}

Duration SimulatedConnection::generate_delay(End& end) {
  Random& random = queue_.get_random();
  const LinkConditions& conditions = end.link.conditions;
  const Duration delay =
      random.generate_between(conditions.minimum_delay, conditions.maximum_delay);
  ++end.segment_counts.sent;
  if (!random.generate_bool(conditions.loss_probability)) return delay;
  ++end.segment_counts.retransmitted;
  return delay + kMinRetransmissionTimeout;
}

}  // namespace buddy
