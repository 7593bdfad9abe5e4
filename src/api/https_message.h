#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace buddy {

struct HttpsRequest {
  std::string method;
  std::string target;
  std::string authorization;
  std::string body;
  std::string peer_host;
  // Any thread may call it until the handler returns.
  std::function<bool()> has_peer_closed = [] { return false; };
};

struct HttpsResponse {
  int status = 200;
  std::string body;  // JSON, or empty.
};

// `code` is one of the stable codes in openapi.json.
HttpsResponse make_error_response(int status, std::string_view code, const std::string& message);
HttpsResponse make_error_response(const Error& error);

}  // namespace buddy
