#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "frontend/commands/block_command.h"

namespace buddy {

// A stream whose reader may stop in the middle of the received bytes. The rest is kept, and the
// stream is not read until the reader has consumed it.
class NbdSocket final : public CommandConnection {
 public:
  // None of these may destroy the socket.
  struct Handlers {
    // Removes what it consumes from the front of the bytes. If it leaves any, call resume_input.
    std::function<void(ByteSpan&)> consume_input;
    std::function<void()> on_drained;
    // Runs once, also inside close(). Unconsumed input has been discarded.
    std::function<void()> on_closed;
    // As in Stream::Handlers.
    std::function<Buffer()> get_destination;
  };

  // `direct_clients` outlives the socket.
  NbdSocket(std::unique_ptr<Stream> stream, const std::vector<std::string>& direct_clients,
            Handlers handlers);

  // Both do nothing once the socket is closed.
  void send(Buffer buffer);
  void send_copy(ByteSpan bytes);

  template <PackedStruct Value>
  void send_struct(const Value& value) {
    send_copy(encode_struct(value));
  }
  void send_text(std::string_view text) { send_copy(std::as_bytes(std::span(text))); }

  // Not from inside consume_input.
  void resume_input() override;
  // As if the bytes had arrived from `peer`. Call it before any have.
  void inject_input(ByteSpan bytes, const Peer& peer) {
    peer_ = peer;
    has_received_ = true;
    handle_data(bytes);
  }
  // Calls try_move(stream, unconsumed input) with the stream paused, and closes if it returns true.
  bool try_move_stream(const std::function<bool(Stream&, ByteSpan)>& try_move);
  // Receives nothing more, not even the peer's close. resume_input does not undo that.
  void pause_input();
  // Discards all further input.
  void stop_input();
  // Stops the input, and closes once everything has been sent.
  void close_after_sending();
  void close();
  void close_with_error(std::string_view reason) override;

  bool is_open() const override { return stream_ != nullptr; }
  bool is_accepting_input() const override { return !is_input_stopped_; }
  // The sender of the first bytes.
  const Peer& get_peer() const override { return peer_; }
  Duration probe_peer() override { return is_open() ? stream_->probe_peer() : Duration::max(); }
  bool has_peer_closed() const override { return !is_open() || stream_->has_peer_closed(); }
  bool has_peer_hung_up() const override { return !is_open() || stream_->has_peer_hung_up(); }
  bool is_disconnecting() const override { return is_input_paused_; }
  uint64_t get_queued_bytes() const override { return queued_bytes_; }
  size_t get_unsent_bytes() const override { return is_open() ? stream_->get_unsent_bytes() : 0; }
  size_t get_kernel_queue_bytes() const override {
    return is_open() ? stream_->get_kernel_queue_bytes() : 0;
  }
  // The bytes that have arrived, and those that the operating system has accepted for sending.
  uint64_t get_transferred_bytes() const {
    return received_bytes_ + queued_bytes_ - get_unsent_bytes();
  }

 private:
  void handle_data(ByteSpan bytes);
  void handle_drained();
  Buffer get_destination() const;

  std::unique_ptr<Stream> stream_;
  const Handlers handlers_;
  const std::vector<std::string>& direct_clients_;
  Peer peer_;
  bool has_received_ = false;
  std::vector<std::byte> backlog_;
  size_t consumed_backlog_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t queued_bytes_ = 0;
  bool is_input_paused_ = false;
  bool is_input_stopped_ = false;
  bool is_closing_ = false;
};

// Fills a fixed-size destination from input that arrives in pieces.
class PartialRead {
 public:
  // Returns true when `destination` is full, and is then ready for the next one.
  bool fill(std::span<std::byte> destination, ByteSpan& input);

  template <PackedStruct Value>
  bool fill_struct(Value& value, ByteSpan& input) {
    return fill(std::as_writable_bytes(std::span(&value, 1)), input);
  }

  size_t get_filled_bytes() const { return filled_bytes_; }

 private:
  size_t filled_bytes_ = 0;
};

}  // namespace buddy
