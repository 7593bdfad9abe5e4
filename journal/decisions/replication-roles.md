# Roles, leases and proposals on the server

## Problem

The abstract protocol (request, prepare, commit, serve) had passed a randomized model. The model
leaves out timers, connections and liveness, and those decide the stall. These are the choices made
in turning it into code. They were argued, not measured against each other, and then checked in the
simulator; the failures that it found are in the simulator's entry.

## Pause at the request, or at the grant

The model pauses a pair when it asks for a partner and lets it resume until it records a higher
promise. Serving until the grant is one of the interleavings that this allows. It removes a state
(paused, may resume) and takes a controller round trip out of every planned move. It also makes "the
control plane is down and a link flapped" need no code: the pair never stopped.

## Edge-triggered or level-triggered

A transition per cause (link down, view, refusal, timeout) and step is a large table, and the
stuck-recovery reports of similar systems are mostly one missing transition. Instead `Replica::poll`
recomputes "should I propose, and why" from the view, the role and the link. Events only call it
early. The cost is a pass over all replicas five times a second: 150 cheap checks.

The pushed view is also the commit reply. A commit whose outcome was lost with the leader therefore
needs no special case: the next view either names the epoch or does not.

## Withdrawing a per-link lease for one volume

1. Every heartbeat reply lists the withdrawn volumes until they are acknowledged. It needs a list and
   an acknowledgement, and works over datagrams.
2. Send `Leave` once, in the same ordered queue as the heartbeats, and tie the lease to the channel.
   A new channel needs a `Join` per volume.

TCP already gives the order, so option 2. The `Leave` is answered, and the answer replaces the lease
wait. That is what lets a SIGTERM handover take milliseconds instead of 660 ms, with no separate
handover protocol: a stopping server only announces its condition, and its partners do what they would
do for any bad partner.

A wrong guess: an NTP-style echo that adds the buddy's holding time would allow a shorter lease with
unsynchronized heartbeats. It does not. The buddy's promise then runs from its own send time, so its
wait grows by exactly what the primary gains.

## "The other member refuses a shorter log"

Applied always, this rule makes a swap impossible under load: the primary is nearly always a few
unacknowledged entries ahead of the buddy that proposes. The rule exists only against a disk rolled
back without a trace, and only a restarted process can have one. So it applies to restarted proposers.

## Holding requests during a reconfiguration

Holding them on the server saves the client a retry, but they carry the old epoch and must be refused
afterwards anyway. The server refuses at once, and the controller pushes the new route.

## The volume's size

Sizes only grow and the controller records them durably, so they are not log entries. That removes an
entry kind, a field of the prepare, and one way for an empty buddy to be wrong.

## Event loops

Options: loops that share one store and one set of links, or one store and one identity per loop. The
second needs no synchronization and no code in the server, at the price of more links per process and
of splitting the disk's capacity between loops. One loop is the default.
