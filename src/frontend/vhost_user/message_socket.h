#pragma once

// vhost-user messages, with the descriptors that they carry, on a Unix socket. Nothing blocks.

#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "frontend/vhost_user/vhost_user_protocol.h"
#include "runtime/file_descriptor.h"

namespace buddy::vhost_user {

struct Message {
  Header header;
  std::vector<std::byte> payload;
  std::vector<FileDescriptor> descriptors;
};

template <PackedStruct Value>
Result<Value> decode_payload(ByteSpan payload) {
  Value value{};
  if (consume_struct(payload, value)) return value;
  return make_error(ErrorCode::kProtocolViolation, "the payload has {} bytes, expected {}",
                    payload.size(), sizeof(Value));
}

template <PackedStruct Value>
std::vector<std::byte> encode_payload(const Value& value) {
  const ByteSpan bytes = encode_struct(value);
  return {bytes.begin(), bytes.end()};
}

class MessageReader {
 public:
  // Empty while the next message is incomplete. Fails with kConnectionClosed at the end of the
  // input, and with kProtocolViolation for a message beyond the protocol's limits.
  Result<std::optional<Message>> receive_message(int socket);
  bool has_partial_message() const { return filled_bytes_ > 0; }

 private:
  // Returns whether bytes have arrived.
  Result<bool> receive_bytes(int socket, std::span<std::byte> destination);

  Message message_;
  size_t filled_bytes_ = 0;  // Of the header and the payload.
};

// Fails unless the socket accepts the whole message at once.
Result<> send_message(int socket, uint32_t request, uint32_t flags, ByteSpan payload,
                      std::span<const int> descriptors = {});

bool has_peer_closed(int socket);

}  // namespace buddy::vhost_user
