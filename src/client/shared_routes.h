#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "client/client.h"
#include "client/route_source.h"

namespace buddy {

// Lets clients on several event loops share one connection to each controller. It belongs to the
// thread of `runtime`, and outlives those clients.
class SharedRoutes {
 public:
  // Runs the callbacks in order on the thread of the given runtime. Any thread may call it.
  using PostFunction = std::function<void(Runtime&, std::function<void()>)>;

  SharedRoutes(Runtime& runtime, PostFunction post);
  ~SharedRoutes();

  // Call it on the thread of `client_runtime`. A session has one zone, so the clients of each
  // `options.zone` share a CellRoutes, which has the options of the first of them.
  std::unique_ptr<RouteSource> create_source(Runtime& client_runtime, const ClientOptions& options,
                                             RouteSource::Handlers handlers);
  void collect_metrics(MetricList& metrics) const;

 private:
  class Proxy;
  class Subscriber;
  class Multiplexer;

  Runtime& runtime_;
  const PostFunction post_;
  std::map<std::string, std::unique_ptr<Multiplexer>> multiplexers_;  // By zone.
};

}  // namespace buddy
