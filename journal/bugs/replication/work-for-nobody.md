# Timeouts repeated the work that they were waiting for

**Found by** the model that reviewed the design, and shown by the one that followed up its leads.

**How it showed.**

- 500 guests each keep one read in flight on two disks of 60 reads/s. After 20 s the disks still do 120 reads/s, and no guest read finishes.
- A write of 256 KiB on a link of 50 KB/s between two servers has not finished after 60 s, and the link has carried 12 times its size.
- From the code: each failed proposal leaves its tail in the link's queue, and the next adds another.

**Causes and fixes.** There were five, and each was visible only once the one before it was fixed.

| cause | fix |
| --- | --- |
| The primary refused a read after 3 s, but `ReadQueue` still ran it, ahead of its repetition | Waiting reads stay with the primary, where its limit counts them. The volume's turn goes to the oldest that still has a client. A started read is not refused |
| A swap gives a volume a new flow, whose burst passes the disk's limit. 500 swaps put 500 reads into the device, which cannot drop them | All reads together may exceed the limit by 512 KiB |
| The repetition of a write was appended behind its first entry | It waits for that entry (`UnconfirmedWrites`) |
| Pings wait behind a long frame, so its sender took the connection for silent, replaced it, and sent the frame again | The receiver of an unfinished frame sends heartbeats. The link still counts as unreachable, so other candidates are tried as early as before |
| A prepare was abandoned after 2 to 3 s, whatever its progress | A candidate that the controller offers again is awaited while the tail moves. No prepare is queued behind an earlier one of its volume |

In the simulator, with clients that give up after 2 s, the first fix alone raised the useful reads from 18 to 21 of 2,400. A burst limit of 1 MiB gave 1,544, and
512 KiB passes 80%. On real processes the first fix alone gave 600 of 600 reads per 5 s, and all five gave the write in 5.4 s with 277 KiB on the link.

**Failed attempts.**

- The heartbeats were first sent whenever an unreachable peer's bytes arrived. Overloaded hosts then opened 1,238 connections instead of about 800.
- With 60 volumes on a link of 2 MB/s, pings pass, but a prepare waits for longer than the controller excludes the other member. Each member's grant then voids
  the other's prepare. Delaying a member's report while its partner's prepares arrive ended that case after 4 transfers, but raised 12 volumes at 50 KB/s from 2 to
  14, and did not end 100 volumes at 5 MB/s. It was dropped. The controller has to learn of the attempt's progress. This remains a known issue.

**Cost.** While the second attempt with a candidate moves its tail, no other is tried, even one that has just returned. That lasts for one transfer. More than 512 KiB of
simultaneous reads beyond the disk's limit, about 16 small ones, now wait for a completion. No message or format has changed.

**Tests.** `RepeatedWorkTest`, whose cases for reads, one write and one prepare fail without the fixes. No test isolates the rule about queued prepares: without it,
24 volumes at 200 KB/s took 3.4 transfers instead of 2.6.
