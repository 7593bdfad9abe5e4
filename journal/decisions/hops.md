# Hops between zones

## Problem

A write goes from the client to the primary to the buddy, and back the same way. Between machines each
round trip costs over a millisecond, so the four hops decide the latency. Two changes remove some:

- **A local primary.** The controller puts the primary in the client's zone. No protocol change.
- **Direct acknowledgement.** Each member tells the client that the write is durable, and the client
  finishes it when it has both reports. Built in commit `17544cf`, which the next commit reverts.
  There, `buddy bench --direct-acknowledgement` selects it.

## The direct acknowledgement

The append carries the client and the request's identifier. The primary reports when its own write is
durable, and sends no further reply. The buddy reports on the client's standby connection, and still
answers the primary, which needs that to commit. If the buddy's report is 100-200 ms late, the client
repeats the write in the ordinary way and stays there for 5 s. It took 186 lines outside the tests.

`models/acknowledgement.pml` was written first. Spin explores all its states:

| attempts | epochs | crashes | states, ordinary | states, direct | violations |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 1 | 2,184,784 | 2,826,402 | 0 |
| 3 | 3 | 2 | 5,117,239 | 6,604,058 | 0 |
| 2 | 4 | 1 | 8,028,167 | 9,737,521 | 0 |
| 3 | 4 | 1 | | stopped at 8 GB, after 36 million | |

At each of the first three bounds, every removed rule has a counterexample:

| removed rule | mistake |
| --- | --- |
| `PRIMARY_REPORT`, `BUDDY_REPORT` | One member's report finishes the write. The primary forwards before it syncs, so the buddy's report says nothing about it. |
| `SAME_ATTEMPT` | The primary's report of one attempt is paired with the buddy's report of the retry. |
| `READ_BARRIER` | A read ignores the tail, which now holds acknowledged writes. |
| `PRIMARY_KEEPS_TAIL` | A primary that proposes drops its uncommitted entries. |
| `BUDDY_LEAVES_EPOCH` | A buddy still stores and reports entries after it has proposed. |
| `COMMIT_AFTER_SYNC` | The proposer commits before its own log is durable. See [planned-handover.md](planned-handover.md). |

A wrong guess: that the lease would be the hard part. The model acknowledges writes without any lease.
Every later configuration starts from the log of one of the two members, and both hold the entry.

The simulator passed 13,000 fault schedules, three quarters of them with the option.

## Measurements

**Simulator** (`HopCountTest` at `17544cf`): 0.5 ms each way between zones, 0.05 ms inside one, and a
disk of 0.15 ms.

| design | client's zone | write | frames per write |
| --- | --- | --- | --- |
| ordinary | not the primary's | 2.15 ms | 4 |
| direct | a third one | 1.65 ms | 5 |
| ordinary | the primary's | 1.25 ms | 4 |
| direct | the primary's or the buddy's | 1.20 ms | 5 |

**Separate machines.** Nine servers, each on a virtual machine with one core and ext4. A bare 4 KiB echo
had a p50 and p99 of 3.1 and 6.2 ms inside a zone, and of 6.4 and 11.0 ms between zones. 200 volumes,
2,400 requests/s of the bench's realistic traffic, three alternating runs of 9 s, no wrong read. Each
cell lists the runs.

| primary | design | write p50, ms | write p99, ms | read p50, ms | client's packets, thousands | client's CPU, ticks |
| --- | --- | --- | --- | --- | --- | --- |
| local | ordinary | 8.7, 9.2, 9.2 | 18.4, 23.6, 15.9 | 2.7, 2.4, 2.7 | 47, 48, 48 | 904, 950, 952 |
| local | direct | 7.7, 8.7, 8.2 | 15.4, 15.9, 20.5 | 2.2, 2.9, 2.6 | 66, 64, 64 | 1,076, 1,003, 1,069 |
| remote | ordinary | 12.8, 15.9, 14.8 | 31.7, 45.1, 31.7 | 6.4, 7.9, 7.7 | 46, 52, 46 | 948, 1,041, 893 |
| remote | direct | 9.7, 11.3, 11.3 | 23.6, 23.6, 25.6 | 6.9, 7.4, 7.4 | 63, 60, 60 | 1,078, 1,017, 972 |

The second remote ordinary run had a burst with a third more requests. The first local ordinary run's
latencies were lost, so one more was made at the end. The servers' packets and CPU were not recorded.

**One machine.** Six servers on 12 cores, tmpfs and loopback, random 4 KiB writes to 60 volumes, three
alternating runs of 4 s. TCP segments count all processes, heartbeats included.

| writes/s | design | p50, ms | p99, ms | segments per write | servers' CPU per write, µs |
| --- | --- | --- | --- | --- | --- |
| 4,000 | ordinary | 0.29-0.30 | 0.77-1.54 | 4.9-5.0 | 590-597 |
| 4,000 | direct | 0.27-0.29 | 0.70-1.02 | 5.8-5.9 | 589-601 |
| 40,000 | ordinary | 0.34-0.43 | 1.86-2.82 | 2.8-3.2 | 165-169 |
| 40,000 | direct | 0.32-0.40 | 1.73-2.94 | 3.4-3.7 | 162-167 |

The CPU is mostly polling, which hides the cost of a packet. It shows no difference either way.

## Decision

The primary replies, and is placed in the client's zone.

- A local primary alone takes 38% off the median write and 65% off the median read. It beats the direct
  acknowledgement with a remote primary on every latency, with a fifth fewer packets at the client.
- On top of a local primary, the direct acknowledgement gains 10% of the median write, on a network
  whose local hops cost half of the remote ones. The p99s overlap. At a tenth, the simulator gives 4%.
- It costs a third more packets at the client and about a sixth more in all, and packets were the limit
  in the runs at 400,000 writes/s.

Its real gain, a quarter of the median and of the p99, is for a remote primary. A zone outage does not
create those: a surviving client's primary is in its own zone. They occur during a restart of the
primary, and for a volume with no copy in its client's zone.

It is not kept as an option, because it is a second success path through the client and both members.
The primary also stops seeing the buddy's share of the latency, on which the re-copy feedback relies,
and a buddy of the previous version closes the link on the new frame.

Not built: the buddy could delay its answer to the primary until the next heartbeat, which removes the
fifth frame on a busy volume. A read of a block just written would then pay a round trip between zones.

## A volume without a copy in its client's zone

A gateway's `zone` moves the primary there only if one member is in that zone. With three zones and no `volume create --zone`, a third of the volumes have none.
`HopCountTest` still gives 2.15 ms for them, against 1.25 ms. Nothing below was built, and the last two latencies are computed.

| option | write | cost |
| --- | --- | --- |
| The direct acknowledgement | 1.65 ms | As above. Reads still take 2 ms, with their confirmation |
| The client sends to both members | 1.15 ms | The members no longer get one order from the primary, so merges of partial blocks, snapshots and fences need a new protocol. The client sends twice the bytes |
| Move one copy to the gateway's zone | 1.25 ms | One full copy within the budget, again after each migration to the third zone |

The last one needs no new protocol, and also halves the latency of reads. As a default it would copy a third of a fleet's data, and follow every migration, so it is left to `volume create --zone`.
On a local cluster, the `zone` of an attachment's gateway moved the primary to the other member as soon as the rebalancer started, 30 s after the leader.
