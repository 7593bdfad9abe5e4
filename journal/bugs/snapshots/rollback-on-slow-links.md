# A rollback on slow links restarts itself

**Found by** the model that tested the clients. On links of 8 Mbit/s, a rollback of 16 MiB should take about 18 s. One took
182 s, and three had not finished after 100 to 150 s. At 14 Mbit/s and above, it ran at the link's rate.

**Cause.** By the code, the rollback's fixed 1 MiB of uncommitted entries is a queue of 1 s at that rate, so the buddy counts as
failed. Each new epoch starts the rollback at the first block.

**Fix.** The window starts at 64 KiB, and an entry has at most a quarter of it. Each committed window grows it by a quarter, up to
1 MiB, or halves it if the network's round trip to the buddy exceeds its minimum by 100 ms. `BackgroundWindow` was not used,
because it also yields to slow disks, while the volume is unavailable. A failover with another cause still restarts the rollback.

**Test.** `test_rollback_finishes_on_slow_links`: 8 MiB at 5 Mbit/s. It exceeded its 30 s, and now takes 20 s including the setup.
