#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/runtime.h"

namespace buddy {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// Call it once, on the event loop. It does nothing if the connection has closed meanwhile.
using HttpResponder = std::function<void(HttpResponse)>;
// `query` is the undecoded text after the '?', and is valid during the call.
using HttpHandler = std::function<void(std::string_view query, HttpResponder)>;
// By exact path.
using HttpRoutes = std::map<std::string, HttpHandler>;

inline constexpr size_t kMaxHttpConnections = 64;
inline constexpr Duration kHttpConnectionTimeout = 10s;

// Answers one GET or HEAD request per connection, until the result is destroyed. At the connection
// limit, a new connection replaces the oldest.
Result<std::unique_ptr<Listener>> start_http_server(Runtime& runtime, const std::string& address,
                                                    HttpRoutes routes);

}  // namespace buddy
