# The client's window took a longer path for a queue

**Partly open.** [The decision](../../decisions/queue-or-path.md) has the numbers, the failed attempts, a first fix that was undone, and what is left.

**Found by** the models that tested the limits and checked the record, and by the review of the design. A round trip of 1.1 s became a wait of 57 s. A failover to a path that was 10 ms longer stalled a writer
for 8.2 s, and a write of 1 MiB took 5.5 s in a failover on links of 150 ms. Large reads over a link with jitter broke the stall bound in 6 of 60 seeds.

**Cause.** Both windows kept the delays of the former pair. The lowest network time could rise only at the minimum rate, and only below 1 s.

**Fix.** A new epoch restarts both. A client whose replies all take over 1 s pauses, and measures the path's own delay with a single probe.

**Rerun,** at a load average of 150 to 200. The failover's longest write took 4.1 s, late in the run and long after the failover. At 1.1 s the longest request took 13 s. The write of 1 MiB took 7.2 s, so that case is open.

**Cost.** A pause delays a client's requests by about two round trips of over 1 s. If 16 clients saturate a link with a queue of seconds, the longest request of their busy volumes rises from 4.7 to 9.6 s. No format or message changed.

**Tests.** `LongerPathTest` and `PathDelayTest`. `test_failover_to_a_slightly_longer_path_fits_the_stall_bound` passes unless the processors are saturated, and `test_round_trip_of_over_a_second_is_not_multiplied` passed 9 of 10 runs. Both stay expected failures.

**The bench** had reported a full backlog and a request's wait as one figure. It now prints both beside the stall, which is unchanged.
