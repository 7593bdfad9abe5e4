# Reads without a lease

## Problem

A primary answered reads under a 600 ms lease from its buddy. Pausing a virtual machine stops its monotonic
clock, so the lease outlived the failover. The simulator had pauses and drift, but no stopped clock. With the
fault `freeze`, 10 of 1,000 schedules failed, and so did `PrimaryWhoseClockWasFrozenServesNoStaleRead`.

## Options

| option | result |
| --- | --- |
| Another clock | A hypervisor may stop or step any of them. |
| The attached client is the only reader, and knows its newest epoch | Right for one client. A forced attach elsewhere, while the old client and its primary are frozen together, still gives a stale read. |
| The client asks the buddy in parallel | Right, but doubles the client's messages, and saves only the hop to a nearby primary. Not built. |
| The primary pings the buddy after the read has arrived | Chosen. |

The link already delivered `Leave` before any later echo, so one ping confirms every volume on the link.
Writes need no confirmation: the buddy stored the entry before it left the epoch, so every later epoch contains it.
`LeaveReply`, the proposer's lease wait and the wait after a restart are gone.

## Cost

4 KiB random reads, three servers on tmpfs and loopback, one quiet 32-core machine, three alternating runs each
of e9c93ec (lease) and d959b9e:

| | lease | confirmation |
| --- | --- | --- |
| depth 1, reads/s | 12,880 (12,828-13,930) | 13,378 (11,787-13,874) |
| depth 32, reads/s | 92,159 (91,104-93,533) | 83,619 (76,685-85,525) |
| CPU seconds of a run, all processes | 20.9 | 25.9 |

On a network a read takes the longer of the disk and the round trip to the buddy. Across zones that is the round trip,
which was not measured. A queue on the link now delays readers too.

## The checker had to change

`ReplyChecker` required that the replying server was the primary when it *sent* the reply. No protocol gives that if
a pause can fall before the send. It now requires the complete primary of an epoch that was current at some time
after the request was sent, which is what linearizability needs.

## Other uses of time

| use | under a frozen clock |
| --- | --- |
| A leader's confirmation | Gates only grants, commands and rate leases. Commits and lookups go through the log. |
| A holder's presence | Decides when an attach may take over. The generation fences the old holder either way. |
| Rate leases | A frozen source resumes with up to 2 s of a rate that may have been given away. That can cost budget, never data. |

## The model

Its mutation runs used a removed design in which the buddy also acknowledged. They now remove rules of the product's
protocol, two of them for reads: no confirmation, and a confirmation from before the read, which is a frozen lease.
The wait of a read for overlapping entries left the model, because it matters only for failed writes; a seeded bug covers it.
