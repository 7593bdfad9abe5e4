// The first byte selects the size of the pieces in which the rest arrives.

#include "api/http_request_parser.h"
#include "common/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  using namespace buddy;
  if (size_bytes == 0) return 0;
  const size_t piece_bytes = 1 + size_t{data[0]} * data[0];
  const std::string_view text(reinterpret_cast<const char*>(data) + 1, size_bytes - 1);
  HttpRequestParser parser;
  std::string input;
  for (size_t offset = 0; offset < text.size(); offset += piece_bytes) {
    input += text.substr(offset, piece_bytes);
    if (parser.consume_input(input) || parser.is_complete()) break;
    CHECK(input.size() < kMaxHttpHeaderBytes);
  }
  CHECK(parser.get_request().body().size() <= kMaxHttpBodyBytes);
  return 0;
}
