# With 90,000 copies on an event loop, a restart never finished

**Found by** the model that reran the case of the oversized copy report. The model that tested the clients had seen the
same collapse without a restart.

**How it showed.** Two servers restarted with 90,000 volumes. 9,000 to 14,000 became healthy, and no other did in the next
two minutes. The logs had only `candidate_failed`.

**Cause.** Every copy asked for a grant at once. The prepares waited in the loops' queues for longer than their fixed
timeout, so each was abandoned before its answer was read, and the retries kept the queues that long.

**Fix.** `AttemptLimiter` admits 4,096 attempts per loop, from the report to the end of the proposal. A retry goes to
the end of the queue, so volumes that the leader keeps refusing starve no other. A client's request moves its volume to
the front. All 90,001 volumes were then healthy 19 s after the restart, at a load average of 63 on 32 cores.

**Wrong guess.** It was first recorded as a slow start, and as a limit of the periodic walks over all copies.

**Tests.** `test_servers_with_90000_copies_serve_after_a_restart` and `AttemptLimiterTest`.

## It recurred on slow processors

Beside other load, the same test stopped at 47,253 commits while grants and refusals kept rising. To reproduce it, the
restarted cluster shared one core with four busy loops, on a virtual machine that was also compiling. Each row is one run.

| version | result |
| --- | --- |
| 0.3.0 | No commit in 73 s, after 10,217 grants and 40,987 refusals |
| Polls in slices, and a limit that follows the prepares' latency | No commit in 82 s |
| Also no other walk of all copies per tick | Healthy after 76 s, with 100,319 grants for 90,001 volumes |
| The same with the control plane at nice 0. Rejected | 100 healthy volumes after 99 s. etcd got 8% of a core per member, and leaders deposed each other |

**Wrong guess.** The fixed limit and `ReplicaTable::poll` were the suspects, but the profile of the second row showed other
walks. Each heartbeat and each update of the disk's condition summed the bytes of all copies. The copy report rebuilt a map of
all copies every 4 s, and the scrub listed all copies to find the next. A loop iteration then took seconds, which is longer
than a link's handshake or a prepare may take, whatever the limit is. The gains of the slices and of the adaptive limit were
not measured by themselves.

**Fix.** The store keeps a running total. `VolumeSweep` runs the polls and the reports in slices with pauses. `AttemptLimiter`
is a congestion window on the prepare alone: the leader's queue has no timeout, so a slow leader must not lower the limit.

**What remains.** The store still walks all copies once a second and in each checkpoint, and so does each new control session.
Refused volumes still ask again every 200 ms, limited only by the window.

**Tests.** `VolumeSweepTest` and `AttemptWindowTest`.
