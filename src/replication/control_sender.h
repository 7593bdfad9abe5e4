#pragma once

#include "rpc/control.pb.h"
#include "runtime/runtime.h"

namespace buddy {

// A server's means of sending requests to the control leader.
class ControlSender {
 public:
  virtual ~ControlSender() = default;

  virtual Runtime& get_runtime() = 0;
  // The batch that leaves for the control leader at the end of this loop iteration. It is lost if
  // the session ends.
  virtual proto::ServerMessage& get_control_batch() = 0;
  // Identifies the current session with the control leader; 0 without one.
  virtual uint64_t get_control_session() const = 0;
  // The leader has just reported one.
  virtual bool is_mass_failover() const = 0;
};

}  // namespace buddy
