#pragma once

#include <functional>
#include <memory>
#include <string>

#include "rpc/timing.h"
#include "server/control_session.h"

namespace buddy {

// Registers a store that needs a conversion, and neither serves nor changes it. A conversion cannot
// be undone, so it awaits the leader's proof that this process can join.
class StoreAdmission {
 public:
  // `on_decided` gets StoreDisposal::kConvert once the leader has admitted the server.
  StoreAdmission(Runtime& runtime, const ServerOptions& options, Store& store,
                 std::function<void(StoreDisposal, const std::string& reason)> on_decided)
      : control_(runtime, options, store,
                 {.on_session_started = [] {},
                  .on_silent_zone_disk = [](DiskId, size_t) {},
                  .on_rejected = std::move(on_decided),
                  // The converted store registers as another process.
                  .complete_heartbeat =
                      [](proto::Heartbeat& heartbeat) {
                        heartbeat.set_condition(proto::CONDITION_STOPPING);
                      }}),
        heartbeat_timer_(runtime.create_timer([this] {
          heartbeat_timer_->start(kHeartbeatInterval);
          control_.send_heartbeat();
        })) {
    heartbeat_timer_->start(kHeartbeatInterval);
  }

 private:
  ControlSession control_;
  std::unique_ptr<Timer> heartbeat_timer_;
};

}  // namespace buddy
