# Retries and failure detection in the client

## Problem

The client must add nothing to a failover's stall, must never let an abandoned write revert a later
one, and must hold tens of thousands of volumes. The options below were argued and then tested on
scripted servers; they were not benchmarked against each other.

## When to give up on an attempt

1. A timeout per attempt. A short one resends 8 MiB per volume to a server that is merely slow, which
   feeds a storm. A long one adds to every stall.
2. No timeout per attempt (chosen). An attempt ends with a reply, a newer epoch, or the loss of its
   channel. Liveness is per channel: a server with unanswered requests is pinged, and an echo keeps
   all of them waiting. Pushed routes, not timeouts, drive a failover.

Silence is counted in ticks of the client's timer and not read from the clock. A paused or starved
client misses its ticks, so it suspects nobody when it resumes. The servers first solved the same
problem by adding the measured pause to the deadline, which was wrong (see [nbd-gateway.md](nbd-gateway.md)).

## Connection numbers

A counter per attachment restarts at a re-attach, and an attach may be answered with the same
generation, so an old write could pass both checks. One counter per process removes the case, and
doubles as the request identifier.

Raising the number does not resend the volume's other attempts. They precede the new number on the
same channel, and the few that the server still holds come back as `kSuperseded`.

## Handover

First rule: ask the buddy when the primary has been silent for 1.2 s. When the client's own zone
returns, its channels recover in any order, so that rule would move about half of its primaries.
Second rule: the buddy's channel must also have been open for 1.1 s. A unit test showed that this is
not enough, because an idle channel survives a 2 s partition. The rule now requires that the buddy
has been *answering* for 1.1 s.

## Refreshing routes

Refreshing at every refusal would send 500,000 lookups a second when 100,000 volumes back off at
200 ms, at the moment when the controller is busiest. Routes are pushed anyway, so a refresh happens
only at the longest backoff, and at most every 2-4 s.

## Ordering

A new request is compared with at most 256 admitted ones. An interval tree would cost an allocation
per request. In a profile of the gateway at depth 128 (4 KiB reads, on an overloaded machine) the
scan took 4.6% of the samples, against 12.8% for decoding frames, so it stays.

## An attach that arrives after its detach

An attach that timed out is undone by a background detach. If the detach arrived first it changed
nothing, and the attach then gave the volume to a live client that did not use it.

1. Advance the generation at such a detach. That cannot be done under another holder, whom a late
   forced attach would still fence.
2. The primary remembers the highest connection number in the attaches and detaches of its last 64
   clients (chosen). Memory suffices, because a request is valid in one epoch only.
