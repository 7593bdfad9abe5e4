#pragma once

// HTTP/1.1 over TLS. One thread handles all sockets, so a slow client occupies only its connection.

#include <functional>
#include <memory>

#include "api/https_message.h"
#include "common/units.h"

namespace buddy {

struct HttpsServerOptions {
  std::string listen_address;
  std::string certificate_path;  // PEM, with any intermediate certificates.
  std::string private_key_path;
};

class HttpsServer {
 public:
  // Runs on a thread of its own for each request, and may block.
  using Handler = std::function<HttpsResponse(const HttpsRequest&)>;

  // Stops like shut_down, and waits for that.
  virtual ~HttpsServer() = default;

  // Connections wait until this is called.
  virtual void start_serving() = 0;
  // Accepts no further request, and runs `on_stopped` on the server's thread once the running ones
  // are answered.
  virtual void shut_down(std::function<void()> on_stopped) = 0;
};

Result<std::unique_ptr<HttpsServer>> open_https_server(const HttpsServerOptions& options,
                                                       HttpsServer::Handler handler);

}  // namespace buddy
