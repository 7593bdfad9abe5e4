#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "frontend/nbd/nbd_protocol.h"
#include "runtime/runtime.h"

namespace buddy {

// The client's side of one NBD connection, with simple replies.
class NbdClientConnection {
 public:
  // Only on_closed may destroy the connection.
  struct Handlers {
    std::function<void(const nbd::ExportDescription&)> on_opened;
    // The length of the data that follows a successful reply.
    std::function<uint64_t(uint64_t cookie)> get_data_bytes;
    std::function<void(const nbd::SimpleReply&, ByteSpan data)> on_reply;
    // With kAttachedElsewhere, the gateway's policy has refused the export.
    std::function<void(const Error&)> on_closed;
  };

  NbdClientConnection(std::unique_ptr<Stream> stream, const std::string& export_name,
                      Handlers handlers);

  bool is_open() const { return state_ == State::kTransmission; }
  void send_command(const nbd::RequestHeader& header, Buffer data = {});

 private:
  enum class State { kGreeting, kOption, kTransmission };

  void handle_data(ByteSpan bytes);
  // These return false, and leave `input` undefined, if the message is incomplete.
  bool consume_greeting(ByteSpan& input);
  bool consume_option_reply(ByteSpan& input);
  bool consume_reply(ByteSpan& input);

  const std::unique_ptr<Stream> stream_;
  const Handlers handlers_;
  State state_ = State::kGreeting;
  std::vector<std::byte> received_;
  nbd::ExportInfo info_;
  Result<> refusal_;
};

}  // namespace buddy
