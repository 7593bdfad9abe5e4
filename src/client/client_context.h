#pragma once

#include <map>
#include <memory>

#include "client/client.h"
#include "client/flow_control.h"
#include "client/rate_limiter.h"
#include "client/route_source.h"
#include "client/server_link.h"

namespace buddy {

struct ClientCounters {
  uint64_t refusal_count = 0;
  uint64_t abandoned_attempt_count = 0;
  uint64_t timeout_count = 0;
  uint64_t handover_request_count = 0;
};

// What the volume sessions of one client share.
struct ClientContext {
  static constexpr uint64_t kMaxIdleTrafficPerSecond = 20;

  ClientContext(Runtime& client_runtime, ClientOptions client_options)
      : runtime(client_runtime),
        options(std::move(client_options)),
        id(ClientId{runtime.generate_random() | 1}) {
    idle_traffic_limiter.set_rate(kMaxIdleTrafficPerSecond);
  }

  // Whether a ping or a handshake that no request waits for may begin now. See VolumeRoute.
  bool try_admit_idle_traffic() {
    if (idle_traffic_limiter.get_delay(runtime.get_time()) > 0s) return false;
    idle_traffic_limiter.consume(runtime.get_time(), 1);
    return true;
  }

  // Creates the link if there is none.
  ServerLink& get_link(DiskId disk) {
    const ClientHello hello{.client = id, .server = disk};
    return links
        .try_emplace(disk, runtime, *link_timer, shared_delay, addresses[disk], options, hello)
        .first->second;
  }

  // Request identifiers and connection numbers. One counter serves all sessions, so a new
  // session's numbers exceed those of every earlier session of the same volume.
  uint64_t allocate_number() { return ++last_number; }

  Runtime& runtime;
  const ClientOptions options;
  const ClientId id;
  std::unique_ptr<RouteSource> directory;
  // They call handle_tick() of the links, and of the active sessions.
  std::unique_ptr<Timer> link_timer;
  std::unique_ptr<Timer> session_timer;
  SharedDelay shared_delay{runtime};
  // Entries are never removed, because links refer to them.
  std::map<DiskId, std::string> addresses;
  std::map<DiskId, ServerLink> links;
  // Of the ended sessions whose writer may reconnect.
  AcknowledgementMap acknowledgements;
  RateLimiter idle_traffic_limiter;
  ClientCounters counters;
  FlowControl::SharedState flow_control{runtime};
  uint64_t last_number = 0;
};

}  // namespace buddy
