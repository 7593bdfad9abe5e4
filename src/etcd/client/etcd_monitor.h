#pragma once

#include <memory>
#include <vector>

#include "control/log/log_member.h"
#include "etcd/client/etcd_log.h"

namespace buddy {

// Polls every etcd member on a thread of its own, logs changes of their health, and gives members
// that are known by host name a numeric peer URL too.
class EtcdMonitor {
 public:
  static Result<std::unique_ptr<EtcdMonitor>> create(const EtcdLogOptions& options);
  virtual ~EtcdMonitor() = default;

  // Thread-safe. In the order of the endpoints, followed by etcd's members that are not among them.
  // Empty until each endpoint has been polled.
  virtual std::vector<LogMember> get_members() const = 0;
  // Thread-safe. The polls of the next seconds set LogMember::linked_members.
  virtual void request_links() = 0;
  // Thread-safe. Tells the member that waits with `incarnation` that its disk is not an old copy.
  virtual void vouch_for_member(uint64_t incarnation) = 0;
};

}  // namespace buddy
