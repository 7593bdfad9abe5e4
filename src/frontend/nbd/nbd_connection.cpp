#include "frontend/nbd/nbd_connection.h"

namespace buddy {

NbdConnection::NbdConnection(GatewayContext& context, std::unique_ptr<Stream> stream,
                             std::function<void()> on_finished)
    : context_(context),
      socket_(
          std::move(stream), context.options.direct_clients,
          {.consume_input = [this](ByteSpan& input) { consume_input(input); },
           .on_drained = [this] { handle_drained(); },
           .on_closed = [this] { handle_close(); },
           .get_destination =
               [this] { return transmission_ ? transmission_->get_missing_payload() : Buffer(); }}),
      handshake_(socket_, context),
      handshake_timer_(context.runtime.create_timer(
          [this] { socket_.close_with_error("the handshake timed out"); })),
      move_timer_(context.runtime.create_timer([this] { try_move(); })),
      finish_timer_(context.runtime.create_timer(std::move(on_finished))) {
  socket_.transferable = this;
  handshake_timer_->start(context.options.handshake_timeout);
}

void NbdConnection::continue_handshake(const MovedConnection& moved) {
  handshake_.restore_options(moved.options);
  socket_.inject_input(moved.input, moved.peer);
}

void NbdConnection::continue_transferred(const proto::TransferredConnection& transferred) {
  const proto::NbdConnectionState& state = transferred.nbd();
  socket_.send_text(state.output());
  if (transmission_) {
    // An idle connection would otherwise hold back its group's deliveries until its next notice.
    transmission_->check_deliveries();
  } else {
    // The first bytes identify the peer.
    if (state.input().empty()) return;
    handshake_.restore_options({state.has_structured_replies(),
                                {state.context_names().begin(), state.context_names().end()},
                                state.context_export_name()});
  }
  socket_.inject_input(std::as_bytes(std::span(state.input())), decode_peer(transferred.peer()));
}

void NbdConnection::join_group(std::shared_ptr<ConnectionGroup> group,
                               const proto::NbdConnectionState& state) {
  start_transmission(
      {.handle = std::make_shared<ExportHandle>(context_.runtime, context_.groups, std::move(group),
                                                socket_),
       .size_bytes = state.size_bytes(),
       .is_read_only = state.is_read_only(),
       .has_structured_replies = state.has_structured_replies(),
       .meta_contexts = {state.meta_contexts().begin(), state.meta_contexts().end()}});
  transmission_.value().inherit_replies();
}

bool NbdConnection::is_quiescent() const {
  return socket_.is_accepting_input() &&
         (transmission_ ? transmission_->is_quiescent() : !handshake_.is_waiting_for_cluster());
}

std::optional<ReplacementRecord> NbdConnection::try_transfer(EventLoop& loop) {
  if (transmission_) transmission_->freeze_input();
  ReplacementRecord record;
  proto::TransferredConnection& transferred = *record.message.mutable_connection();
  proto::NbdConnectionState& state = *transferred.mutable_nbd();
  const bool has_moved = socket_.try_move_stream([&](Stream& stream, ByteSpan input) {
    FileDescriptor socket = loop.try_seize_socket(stream, *state.mutable_output());
    if (!socket.is_open()) return false;
    record.descriptors.push_back(std::move(socket));
    *transferred.mutable_peer() = encode_peer(socket_.get_peer());
    transmission_ ? transmission_->transfer_state(state) : handshake_.save_state(state);
    append_input(state, input);
    return true;
  });
  return has_moved ? std::optional(std::move(record)) : std::nullopt;
}

void NbdConnection::shut_down() {
  if (!transmission_) return socket_.close();
  socket_.stop_input();
  finish_if_idle();
}

void NbdConnection::consume_input(ByteSpan& input) {
  if (!transmission_) {
    if (!context_.is_being_replaced) handshake_.consume_input(input);
    if (handshake_.get_move()) move_timer_->start(Duration::zero());
    if (auto negotiated = handshake_.take_result()) start_transmission(std::move(*negotiated));
  }
  if (transmission_) transmission_->consume_input(input);
}

void NbdConnection::start_transmission(NegotiatedExport negotiated) {
  handshake_timer_->stop();
  transmission_.emplace(socket_, std::move(negotiated), context_, [this] { finish_if_idle(); });
}

// Repeats until the stream's receive is cancelled. Unsent replies end in handle_drained.
void NbdConnection::try_move() {
  const std::optional<MovedConnection>& move = handshake_.get_move();
  if (!move || !socket_.is_open() || socket_.get_unsent_bytes() > 0 || context_.is_being_replaced)
    return;
  const bool has_moved = socket_.try_move_stream([&](Stream& stream, ByteSpan input) {
    MovedConnection moved = *move;
    moved.peer = socket_.get_peer();
    moved.input.insert(moved.input.end(), input.begin(), input.end());
    return context_.options.loop_group->try_move_connection(context_.options.loop_index, stream,
                                                            moved);
  });
  if (!has_moved) move_timer_->start(100us);
}

void NbdConnection::handle_drained() {
  if (transmission_) return transmission_->release_sent_replies();
  socket_.resume_input();
}

void NbdConnection::handle_close() {
  if (transmission_) transmission_->handle_close();
  finish_if_idle();
}

void NbdConnection::finish_if_idle() {
  if (socket_.is_accepting_input() || (transmission_ && !transmission_->is_idle())) return;
  if (socket_.is_open()) return socket_.close_after_sending();
  finish_timer_->start(Duration::zero());
}

}  // namespace buddy
