#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/log/durable_log.h"
#include "etcd/launcher/tls_files.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

struct EtcdLogOptions {
  // The members' client addresses as "host:port", the nearest member first.
  std::vector<std::string> endpoints;
  TlsFiles tls;
};

// Fails on invalid options, but not if etcd is unreachable. Destroy the log before `loop`.
Result<std::unique_ptr<DurableLog>> create_etcd_log(EventLoop& loop, const EtcdLogOptions& options);

}  // namespace buddy
