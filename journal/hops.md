# Hops between zones

A write goes from the client to the primary to the buddy, and back the same way. The first two rows
are measured on the production code in the simulator (`HopCountTest`), with 0.5 ms each way between
zones, 0.05 ms inside one, and a disk of 0.15 ms. The others are arithmetic: the direct
acknowledgement was not built, and nothing here was measured on a real network.

| design | client's zone | zone crossings | write | read |
| --- | --- | --- | --- | --- |
| the primary replies | not the primary's | 4 | 2.15 ms, simulated | 2 crossings |
| the primary replies | the primary's | 2 | 1.25 ms, simulated | 0 crossings |
| the buddy also acknowledges | a third one | 3 | 1.65 ms | 2 crossings |
| the buddy also acknowledges | the primary's or the buddy's | 2 | 1.20 ms | 0 or 2 crossings |

Primaries in the client's zone gain nearly all that a direct acknowledgement could, speed up reads
too, and need no protocol change. A direct acknowledgement would help only while the primary is
remote, such as after a failover. It would need the following:

- **Durability.** The primary forwards before its own write is durable, so the client must wait for
  both members' acknowledgements of one epoch and sequence. That is one more message per write, and
  a session with the buddy.
- **Read barrier.** The client can then finish a write before the primary has committed it. A read
  that follows must wait for that entry, as reads that overlap the tail already do, so it may pay the
  saved hop.
- **Lease.** Today every success passes the primary's lease check after the commit. The new path
  would have to show that two acknowledgements of one epoch imply that every later configuration
  keeps the entry, and the model would have to be extended for that.
