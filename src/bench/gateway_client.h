#pragma once

#include <map>
#include <memory>
#include <string>

#include "bench/bench_options.h"
#include "client/client.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// Opens volumes over NBD or vhost-user-blk, as guests do. They support read, write and detach. They
// do not reconnect, so a closed connection fails all further requests.
class GatewayClient {
 public:
  using Callback = Client::Callback<std::shared_ptr<AttachedVolume>>;

  // The arguments must outlive it.
  GatewayClient(EventLoop& loop, const GatewayTarget& target) : loop_(loop), target_(target) {}

  // The target must have an endpoint of `name`. Call it once for each name.
  void open_volume(const std::string& name, Callback callback);

 private:
  EventLoop& loop_;
  const GatewayTarget& target_;
  std::map<std::string, std::shared_ptr<AttachedVolume>> opening_volumes_;
};

}  // namespace buddy
