#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "simulator/world/simulated_host.h"

namespace buddy {

inline constexpr auto kNbdPort = "10809";
// Ends the error of an unidentified guest without a token whose reconnect is refused after its own
// write, which may have locked the name.
inline constexpr auto kUncertainGuestSuffix = " (after an uncertain reconnect)";

struct GuestOptions {
  // Each attach opens its export on one of these. A gateway has its host's name.
  std::vector<SimulatedHost*> gateway_hosts;
  // Returns the client with which the operator creates and detaches tokens.
  std::function<Client&()> get_operator;
  // Each attachment is a process that the gateway identifies. Otherwise the gateway sees only the
  // host, and the guest also abandons a connection that does not answer.
  bool is_local = true;
  // Some attachments connect through a relay. Like remote ones, they sometimes lose their path to
  // the gateway, also with a reply unread.
  bool has_proxy = false;
  // For a scenario that counts the breaks of an unidentified guest.
  bool is_path_reliable = false;
  // With `is_forced`, a new token replaces the writer.
  bool may_force = false;
  // The guest accepts a read-only export.
  bool is_reader = false;
  // The process is the destination of a migration.
  bool is_incoming = false;
  // Some attachments use a token, and some readers VOLUME+ro.
  bool may_use_token = true;
};

// The gateway cannot tell the guest from another client of the bare name. A guest with a token
// treats that as a violation.
bool is_identity_refusal(const Error& error);

// Reaches volumes through a gateway as QEMU does: after a close it reconnects by name and resends
// its unanswered requests, until the gateway's policy has refused it several times. An export that
// is read-only counts as attached elsewhere.
std::unique_ptr<Client> create_nbd_guest(SimulatedHost& host, GuestOptions options);

struct GuestConnection {
  std::string gateway_address;
  // The guest waits before it reconnects.
  bool is_closed = false;
  // The gateway has answered the latest handshake with a final error.
  bool is_refused = false;
};

// `volume` was attached by a guest.
GuestConnection describe_guest_connection(const AttachedVolume& volume);

}  // namespace buddy
