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
