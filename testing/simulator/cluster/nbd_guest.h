#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "simulator/world/simulated_host.h"

namespace buddy {

inline constexpr auto kNbdPort = "10809";
// Ends the error of a guest that has neither a tag nor a known process, if its reconnect is
// refused after its own write or behind a forking proxy.
inline constexpr auto kUncertainGuestSuffix = " (after an uncertain reconnect)";

struct GuestOptions {
  // Each attach opens its export on one of these.
  std::vector<std::string> gateway_addresses;
  // Each attachment is a process that the gateway can identify. Otherwise the gateway sees only the
  // host, and the guest also abandons a connection that does not answer.
  bool is_local = true;
  // Some attachments connect through a proxy, which may fork. Like remote ones, they sometimes lose
  // their path to the gateway, also with a reply unread.
  bool has_proxy = false;
  // A gateway has force_attach.
  bool may_force = false;
  // The guest accepts a read-only export.
  bool is_reader = false;
  // Some attachments add a tag to the export name.
  bool may_use_tag = true;
};

// The gateway cannot tell the guest from an earlier client of its address or proxy. A guest with a
// tag or a known process treats that as a violation.
bool is_identity_refusal(const Error& error);

// Reaches volumes through a gateway as QEMU does: after a close it reconnects by name and resends
// its unanswered requests, until the gateway's policy has refused it several times. It ignores
// `is_forced`, and an export that is read-only counts as attached elsewhere.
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
