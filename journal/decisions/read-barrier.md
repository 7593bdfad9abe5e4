# The read barrier

## Problem

A write that had timed out on a cut-off host could still sit in that host's send queue. After the heal it entered the log, although another
client had read the range meanwhile, and had seen the old data. The connection number orders only one client's requests.
`test_failed_write_after_read.py` showed it on real processes.

## Options

| option | verdict |
| --- | --- |
| A deadline in each write | Needs comparable clocks, and no other answer depends on one |
| A read fences the writer's earlier attempts through a log entry | A commit for each read of a backup |
| A new generation | Closes the case of a successor only, since a reader takes nothing from the writer |
| The primary counts other clients' reads, and a write carries the count that its client has received | Chosen. Only a client that still waits sends the write again |

## Details

- One count for the volume would refuse nearly every write beside a backup. The primary keeps the last read per bucket of 16 blocks, in 2,048
  buckets for each generation that may write. That is 16 KiB, and exists only once another client has read.
- A continuous reader could starve a refused write. A refusal therefore holds later overlapping reads until the write returns, for at most 1 s.
  Holds that begin after a read has arrived do not apply to it, so reads cannot starve either.
- The set of generations first came from "may write now". A successor whose permit has been revoked may write only later, and its old attempt
  would have passed. The set now follows the role (`may_ever_write`).

`models/read_barrier.pml` checks the safety. The cost to a writer beside a reader has not been measured.
