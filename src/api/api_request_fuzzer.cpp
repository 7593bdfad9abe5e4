// The lines of the input are a method, a target, an Authorization header and the body.

#include <absl/strings/str_split.h>

#include "api/api_description.h"
#include "api/token.h"
#include "common/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  using namespace buddy;
  static const ApiDescription description;
  std::vector<std::string> lines = absl::StrSplit(
      absl::string_view(reinterpret_cast<const char*>(data), size_bytes), absl::MaxSplits('\n', 3));
  lines.resize(4);
  const auto request = description.parse_request({lines[0], lines[1], lines[2], lines[3]});
  CHECK(request || ApiJson::accept(request.error().body));
  if (const Result<Key> key = parse_authorization(lines[2]))
    CHECK(parse_authorization("Bearer " + encode_token(*key)).value() == *key);
  return 0;
}
