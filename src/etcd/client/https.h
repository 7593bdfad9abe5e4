#pragma once

// HTTP over mutual TLS, on Boost.Beast. Each side accepts any certificate of the cluster's own
// authority, whatever host it names.

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "etcd/launcher/tls_files.h"

namespace buddy {

struct HttpRequest {
  std::string target;
  std::string body;  // A POST if it is not empty, otherwise a GET.
  Duration timeout{};
  // While there is no answer, the request is repeated at the next address at this interval, or at
  // a longer one if recent answers were slow.
  Duration hedge_interval{};
  // Treats every other status as a failed attempt.
  bool requires_status_ok = true;
  std::map<std::string, std::string> headers;
  // Addresses that must not receive the request. If there are any, the request prefers the address
  // that last answered such a request, and leaves the preference of other requests unchanged.
  std::set<size_t> excluded_indexes;
  uint64_t max_response_bytes = 256 * kMiB;
};

struct HttpsResponse {
  unsigned status = 0;
  std::string body;
  // Only a client sets these. Header names are in lower case.
  size_t address_index = 0;
  std::map<std::string, std::string> headers;
};

// A blocking client of several equivalent servers, with persistent connections. It prefers the
// first address, and otherwise the one that answered last. A request may be delivered several
// times.
class HttpsClient {
 public:
  static Result<std::unique_ptr<HttpsClient>> create(const TlsFiles& tls,
                                                     const std::vector<std::string>& addresses);
  virtual ~HttpsClient() = default;

  // Returns the first answer. Fails at the timeout, or as soon as every address has failed.
  virtual Result<HttpsResponse> send_request(const HttpRequest& request) = 0;
  virtual size_t get_address_count() const = 0;
  // Prefers the next address for a while.
  virtual void switch_address() = 0;
  // Thread-safe. Prefers the address at `index` for a while, and repeats the current or the next
  // request there at once.
  virtual void redirect_requests(size_t index) = 0;
  // Thread-safe. Fails the current request and all later ones.
  virtual void cancel() = 0;
};

// Answers requests on its own thread, until it is destroyed.
class HttpsResponder {
 public:
  // Receives the request's target and body.
  using Handler = std::function<HttpsResponse(const HttpRequest&)>;

  static Result<std::unique_ptr<HttpsResponder>> create(const TlsFiles& tls,
                                                        const std::string& listen_address,
                                                        const Handler& handler);
  virtual ~HttpsResponder() = default;
};

}  // namespace buddy
