#include "frontend/nbd/nbd_socket.h"

#include <algorithm>

#include "common/log.h"

namespace buddy {

NbdSocket::NbdSocket(std::unique_ptr<Stream> stream, const std::vector<std::string>& direct_clients,
                     Handlers handlers)
    : stream_(std::move(stream)), handlers_(std::move(handlers)), direct_clients_(direct_clients) {
  stream_->tolerate_paused_peer();
  stream_->set_handlers({.on_data = [this](ByteSpan bytes) { handle_data(bytes); },
                         .on_drained = [this] { handle_drained(); },
                         .on_closed = [this](const Error&) { close(); },
                         .get_destination = [this] { return get_destination(); }});
}

void NbdSocket::send(Buffer buffer) {
  queued_bytes_ += buffer.size();
  if (is_open() && !buffer.empty()) stream_->send(std::move(buffer));
}

void NbdSocket::send_copy(ByteSpan bytes) {
  queued_bytes_ += bytes.size();
  if (is_open() && !bytes.empty()) stream_->send_copy(bytes);
}

void NbdSocket::resume_input() {
  if (is_input_stopped_) return;
  ByteSpan input = ByteSpan(backlog_).subspan(consumed_backlog_bytes_);
  handlers_.consume_input(input);
  consumed_backlog_bytes_ = backlog_.size() - input.size();
  if (is_input_stopped_ || backlog_.empty() || !input.empty()) return;
  backlog_ = std::vector<std::byte>();
  consumed_backlog_bytes_ = 0;
  stream_->set_receive_paused(is_input_paused_);
}

bool NbdSocket::try_move_stream(const std::function<bool(Stream&, ByteSpan)>& try_move) {
  stream_->set_receive_paused(true);
  if (!try_move(*stream_, ByteSpan(backlog_).subspan(consumed_backlog_bytes_))) return false;
  close();
  return true;
}

void NbdSocket::pause_input() {
  is_input_paused_ = true;
  if (is_open()) stream_->set_receive_paused(true);
}

void NbdSocket::stop_input() {
  is_input_stopped_ = true;
  pause_input();
}

void NbdSocket::close_after_sending() {
  stop_input();
  is_closing_ = true;
  if (get_unsent_bytes() == 0) close();
}

void NbdSocket::close() {
  if (!is_open()) return;
  is_input_stopped_ = true;
  stream_.reset();
  handlers_.on_closed();
}

void NbdSocket::close_with_error(std::string_view reason) {
  if (!is_open()) return;
  log_event(LogLevel::kWarning, "nbd_connection_closed", "reason=\"{}\"", reason);
  close();
}

void NbdSocket::handle_data(ByteSpan bytes) {
  received_bytes_ += bytes.size();
  if (!std::exchange(has_received_, true)) {
    const Result<PeerIdentity> identity = stream_->identify_peer();
    if (!identity)
      return close_with_error("cannot identify the client: " + identity.error().message);
    peer_ = classify_peer(*identity, direct_clients_);
  }
  if (backlog_.empty() && !is_input_stopped_) handlers_.consume_input(bytes);
  if (bytes.empty() || is_input_stopped_) return;
  backlog_.insert(backlog_.end(), bytes.begin(), bytes.end());
  stream_->set_receive_paused(true);
}

void NbdSocket::handle_drained() {
  if (is_closing_) return close();
  handlers_.on_drained();
}

Buffer NbdSocket::get_destination() const {
  return backlog_.empty() ? handlers_.get_destination() : Buffer();
}

bool PartialRead::fill(std::span<std::byte> destination, ByteSpan& input) {
  const size_t copied_bytes = std::min(destination.size() - filled_bytes_, input.size());
  copy_bytes(input.first(copied_bytes), destination.data() + filled_bytes_);
  input = input.subspan(copied_bytes);
  filled_bytes_ += copied_bytes;
  if (filled_bytes_ < destination.size()) return false;
  filled_bytes_ = 0;
  return true;
}

}  // namespace buddy
