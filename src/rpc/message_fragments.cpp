#include "rpc/message_fragments.h"

#include <utility>

#include "common/identifiers.h"

namespace buddy {

Result<std::optional<Frame>> MessageAssembler::add_fragment(const Frame& fragment) {
  MessageFragment header;
  if (!fragment.decode_header(header) || header.total_bytes > kMaxMessageBytes) {
    return make_error(ErrorCode::kProtocolViolation,
                      "fragment has header_bytes={} total_bytes={}, expected {} and at most {}",
                      fragment.header.size(), header.total_bytes, sizeof(header), kMaxMessageBytes);
  }
  if (received_bytes_ == 0) message_ = {header.type, {}, Buffer::allocate(header.total_bytes)};
  if (header.type != message_.type || header.total_bytes != message_.payload.size() ||
      fragment.payload.size() > header.total_bytes - received_bytes_) {
    return make_error(ErrorCode::kProtocolViolation,
                      "fragment with type={} total_bytes={} payload_bytes={} does not continue "
                      "the message at offset {}",
                      header.type, header.total_bytes, fragment.payload.size(), received_bytes_);
  }
  copy_bytes(fragment.payload.span(), message_.payload.data() + received_bytes_);
  received_bytes_ += fragment.payload.size();
  if (received_bytes_ < header.total_bytes) return std::nullopt;
  received_bytes_ = 0;
  return std::exchange(message_, {});
}

}  // namespace buddy
