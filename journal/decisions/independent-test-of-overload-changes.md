# Independent test of the changes for slow hosts, clones, imports and the store

## Problem

The changes from d4a860bf to 986c8a0e touch ownership, replication, the store or the control log, and only their authors had tested them. A model that had
written none of them tried to make them lose a write, give a wrong answer, admit a second writer, exceed a budget or stall.

## Method

Local clusters ran on one 32-core machine at load averages of 30 to 100, with builds from 8d264975 to 986c8a0e. Three changes ran first, or only, in their authors'
builds from just before they landed: the cleaner's, the slow servers' and the moves of temporary copies. The scripts were throwaway ones. Most added faults to
`tests/promises/run.py`, whose standing load recorded 3.1 million requests beside them.

| subject | workload and faults | amount | result |
| --- | --- | --- | --- |
| Clones that read from a buddy | Clones of a changing template are compared with a model. Its members are killed, paused, cut off, drained or put on an old disk, and its snapshots are deleted and created again. One run mixed in 22416cad | 583,224 reads, 33 faults, 16 rollbacks | Longest batch of reads 2.1 s |
| The same, with damage | A different third of the blocks is damaged on each member, and then two blocks on both | 24,576 reads | Only those two failed |
| Zone cuts | 18 servers. A zone is cut in one or both directions, flaps, or is paused or killed. Clients are inside, outside and on both sides, and a competitor attaches to idle volumes. A second server mostly fails 0.4 to 2.5 s later | 29 cuts | No competitor attached. Longest stall 4.1 s |
| A slow client | Its host is delayed by 0.15 to about 1 s, and then a primary fails or is cut off from it | 37 faults | At about 0.4 s, it resumes within 4.1 s, against 3.4 s on 22416cad. At 1 s it needs 11 s |
| Slow servers | A server, a rack or the leader is delayed by 0.13 to about 0.8 s, and then mostly a member fails | 51 delays | Longest stall 3.9 s |
| Imports | Three cells import at once. The source's primary, leader or control plane fails, its cell is restored, or the budget falls. The packets between cells count as re-copy | 39 imports, 39 faults | At most 96.9% of a budget. With servers of 22416cad, the same check shows 148% |
| Moves of temporary copies | During a zone outage one disk passes 95%. After each move, the primary or one of the two buddies is mostly killed, paused or wiped | 32 moves, 1.6 million writes, 5.1 million reads | Every block was right |
| The read thread, the cleaner and the log | Queues of 1 to 1,024 requests on small stores, with snapshots. Servers are killed, stopped or paused | 72 faults, of which 26 killed every server. 6.2 million writes, 31 million reads | Every block was right |

## Results

No run lost a write, returned wrong data or admitted a second writer. There was one regression. **An import never finished while its servers reached only the
buddy of its source,** because it no longer asked for any handover. It was unfinished after 40 s, where 22416cad needed 4 s. Since e8b777d8 it needs 5 s.

The independent check still accepted that a fenced vhost-user guest gets no reply after its gateway's crash, and now requires the error. It also gained
`fail_buddy_of_template` and `partition_slow_client_from_primary`. The first draft of the second passed without any delay, because its datagrams did not fill the faster
link. It now measures the delay first.

Three results first looked like bugs:

- One guest stalled for 13 s. The script had cut or delayed that guest's own host, between it and its gateway.
- With a budget of 0, waiting imports sent about 500 bytes per second. Those were only the pings of their connections.
- A replay of 110 MiB crept along at 420 KiB/s under saturating writes, which is its documented floor. That run, with writes of 1 MiB and servers of both builds, ended at the
  script's timeout of 3 minutes. Its reads had been right, but it lacks the final read of both copies.

## The whole check

Two of its 113 faults failed on 95f8671c.

**A gateway exited without a log line,** during the 5 s for which `interrupt_guest_gateway` had paused it. The first guess was a crash after SIGCONT. But the kernel logs each
segmentation fault on that machine and had none, and a failed check prints its line. The shell that had started the check in the background exited 2 s into the pause. In an
experiment, a stopped `sleep` died of SIGHUP in that situation, while its running sibling survived. The gateway's exit status was not recorded, so this is an inference, and
`run.py` now prints it. The fault then passed every verdict in 36 repetitions on three combined clusters, at a lower load.

**`starve_server` counted 20 commits for six volumes.** Each volume lost the starved server, got it back and lost it again, which uses up the limit of three. Two of them
then had a temporary buddy in their primary's zone, and changed to their earlier temporary buddy in another zone 0.9 s later. Why the first choice was in the same zone is not known,
and neither is whether earlier builds do the same. The limit is unchanged, and the case is a known issue.

## Not tested

- A loss of unsynced writes. Every crash was a SIGKILL.
- Hosts that lack processor time for their packets. The delays were queues in one direction.
- More than 24 servers, so no search for a buddy had to wait for its turn.
- Full disks, apart from the moves above, and the changes for suspects, rate limits and the pacing of replays.
