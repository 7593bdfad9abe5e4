# A rollback on slow links restarts itself

**Found by** the model that tested the clients. On links of 8 Mbit/s, a rollback of 16 MiB should take about 18 s. One took
182 s, and three had not finished after 100 to 150 s. At 14 Mbit/s and above, it ran at the link's rate.

**Cause.** By the code, the rollback's fixed 1 MiB of uncommitted entries is a queue of 1 s at that rate, so the buddy counts as
failed. Each new epoch starts the rollback at the first block.

**Test.** `test_rollback_finishes_on_slow_links`, which is expected to fail.
