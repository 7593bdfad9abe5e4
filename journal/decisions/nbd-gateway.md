# The NBD gateway: memory, reconnects and a real guest

## Sharing buffer memory

A 32 MiB request must be accepted, the total must be bounded, and connections to unavailable volumes
hold their memory for up to 30 minutes.

1. One pool, first come first served: 16 stalled connections of 64 MiB take all of 1 GiB.
2. Dynamic thresholds, as in switch buffers: a connection may hold as much as remains free. I
   expected N stalled connections to leave 1/(N+1) of the pool. That holds only if they grow together
   or give memory back. They stall one after another and each halves what is free: in the unit test,
   eight left too little of 128 MiB for one 1 MiB read.
3. Two halves (chosen). Deep queues use only the first. The second serves connections with one
   request or at most 1 MiB. It takes about 500 further stalled connections to exhaust the default.

## Unread writes of a dead connection

One queue per volume orders everything that was submitted. It does not cover a write that is still
in the socket of a connection paused for memory, whose close is hidden behind those bytes. The client
reconnects, resends, writes newer data, and then the old write is read.

1. Make a new connection wait until the older ones have no unread input. A busy multi-connection
   client can delay that without bound.
2. Ask the kernel (`POLLRDHUP`) about the older connections when a new one opens the export, and
   discard the closed ones (chosen). It is exact on a Unix socket. The unit test reads the old data
   when the check is removed.
3. Close all older connections. Exact everywhere, but it excludes multi-conn. It applies to
   connections from other hosts, chosen per connection from the peer's address. At first it was only
   an option, which left the default unsafe.

## What the guest test found

Its first run passed, but finished only 10 rounds in the 20 s after a zone was killed, against 52
without a fault. The logs showed a 14 s stall. The new buddy had itself been paused for 20 s shortly
before. On resuming it read its buffered heartbeats and *then* added the pause to each peer's
deadline, so it could suspect nobody for another 20 s. The deadline is now capped at one failure
timeout from the present. `test_server_takes_over_soon_after_its_own_long_pause` fails without the
cap. No single-fault test had shown it.

## Not built

Several event loops: all connections of a volume must share one queue, so a socket would have to move
between loops after its handshake. Several gateway processes give the same scaling.

## Fuzzing

`nbd_fuzzer` ran 979,185 inputs in 300 s under AddressSanitizer and UndefinedBehaviorSanitizer with no
finding.
