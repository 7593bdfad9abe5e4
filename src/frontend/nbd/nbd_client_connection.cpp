#include "frontend/nbd/nbd_client_connection.h"

#include "common/check.h"

namespace buddy {

NbdClientConnection::NbdClientConnection(std::unique_ptr<Stream> stream,
                                         const std::string& export_name, Handlers handlers)
    : stream_(std::move(stream)), handlers_(std::move(handlers)) {
  stream_->set_handlers({.on_data = [this](ByteSpan bytes) { handle_data(bytes); },
                         .on_closed = handlers_.on_closed});
  stream_->send_copy(encode_struct(nbd::Big32(nbd::kFixedNewstyleFlag | nbd::kNoZeroesFlag)));
  stream_->send_copy(encode_struct(nbd::OptionHeader{
      .option = nbd::kOptionGo,
      .length_bytes = sizeof(nbd::Big32) + export_name.size() + sizeof(nbd::Big16)}));
  stream_->send_copy(encode_struct(nbd::Big32(export_name.size())));
  stream_->send_copy(std::as_bytes(std::span(export_name)));
  stream_->send_copy(encode_struct(nbd::Big16(0)));
}

void NbdClientConnection::send_command(const nbd::RequestHeader& header, Buffer data) {
  stream_->send_copy(encode_struct(header));
  stream_->send(std::move(data));
}

void NbdClientConnection::handle_data(ByteSpan bytes) {
  received_.insert(received_.end(), bytes.begin(), bytes.end());
  for (ByteSpan unread = received_; refusal_;) {
    ByteSpan input = unread;
    const bool is_complete = state_ == State::kGreeting ? consume_greeting(input)
                             : state_ == State::kOption ? consume_option_reply(input)
                                                        : consume_reply(input);
    if (!is_complete) {
      received_.erase(received_.begin(), received_.end() - std::ssize(unread));
      return;
    }
    unread = input;
  }
  const auto on_closed = handlers_.on_closed;
  on_closed(Error(refusal_.error()));
}

bool NbdClientConnection::consume_greeting(ByteSpan& input) {
  nbd::Greeting greeting;
  if (!consume_struct(input, greeting)) return false;
  if (greeting.magic != nbd::kGreetingMagic) {
    refusal_ = make_error(ErrorCode::kProtocolViolation,
                          "the greeting starts with {:#x}, expected an NBD server's {:#x}",
                          greeting.magic.value(), nbd::kGreetingMagic);
  }
  state_ = State::kOption;
  return true;
}

bool NbdClientConnection::consume_option_reply(ByteSpan& input) {
  nbd::OptionReplyHeader header;
  if (!consume_struct(input, header) || input.size() < header.length_bytes) return false;
  CHECK_EQ(header.magic.value(), nbd::kOptionReplyMagic);
  ByteSpan data = input.first(header.length_bytes);
  input = input.subspan(data.size());
  if (header.type == nbd::kReplyAck) {
    state_ = State::kTransmission;
    handlers_.on_opened(info_.description);
  } else if (header.type != nbd::kReplyInfo) {
    refusal_ = make_error(
        header.type == nbd::kReplyPolicy ? ErrorCode::kAttachedElsewhere : ErrorCode::kUnavailable,
        "{}", std::string_view(reinterpret_cast<const char*>(data.data()), data.size()));
  } else if (nbd::ExportInfo info; consume_struct(data, info) && info.type == nbd::kInfoExport) {
    info_ = info;
  }
  return true;
}

bool NbdClientConnection::consume_reply(ByteSpan& input) {
  nbd::SimpleReply reply;
  if (!consume_struct(input, reply)) return false;
  CHECK_EQ(reply.magic.value(), nbd::kSimpleReplyMagic);
  const uint64_t data_bytes = reply.error == 0 ? handlers_.get_data_bytes(reply.cookie) : 0;
  if (input.size() < data_bytes) return false;
  handlers_.on_reply(reply, input.first(data_bytes));
  input = input.subspan(data_bytes);
  return true;
}

}  // namespace buddy
