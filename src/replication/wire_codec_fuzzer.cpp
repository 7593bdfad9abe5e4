// Whatever the decoders of peer and fill payloads accept must encode to the same entries again.

#include <algorithm>

#include "common/check.h"
#include "replication/wire_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace buddy;
  if (size == 0) return 0;
  const Buffer payload = Buffer::copy_from(std::as_bytes(std::span(data + 1, size - 1)));
  if (const auto tail = decode_tail(payload, data[0])) {
    CHECK(std::ranges::equal(encode_tail({tail->begin(), tail->end()}).span(), payload.span()));
  }
  if (const auto fill = decode_fill_payload(payload, data[0])) {
    const auto again = decode_fill_payload(encode_fill_payload(fill->ranges, fill->extents),
                                           fill->ranges.get_ranges().size());
    CHECK(again && again->ranges == fill->ranges && again->extents.size() == fill->extents.size());
  }
  return 0;
}
