# A few thousand waiting volumes collapsed their servers

**Found by** the model that tested the system's limits. 8,000 volumes on three servers each kept one request of 4 KiB outstanding for 25 s,
without a fault. The rate fell from 9,000 writes/s to under 70, and stayed there for minutes after the load.

**Cause.** During a checkpoint the store reports progress every 500 us, and each report retried every refused write and prepare. An
iteration of the event loop then took milliseconds, and the checkpoint advances by one step per iteration, so it admitted even less.

**Fix.** The refused flows stay in their queue, and resume in turn until the store refuses one again. So do the prepares. There is one queue
for each class of write that the store limits separately. The tester's patch, which stopped the whole loop at a refusal, would have let a
write that lacks space delay the reads and the trim behind it. Each queue has at most one entry per volume or fill.

The store's tick also visited every copy once a second, to look for fragmented ones. It now visits only those that the last checkpoint found.
That change was not measured by itself, and has no test of its own.

**Result,** with all processes on three cores of a busy machine, on tmpfs:

| build | volumes | writes/s | the last request ends after the load |
| --- | --- | --- | --- |
| 0.4.0 | 8,000 | 4 to 31 after the load | Not within 45 s |
| Fixed, two runs | 8,000 | 12,000 to 17,000 | 1.3 and 1.4 s. The longest write took 3.7 and 4.5 s |
| Fixed, three runs | 20,000 | From up to 17,000 down to between 260 and 2,100 | 12, 27 and 30 s. A fourth run ended within 5 s |

**What remains.** With 20,000 volumes the profile is flat. Its largest parts are the checkpoints, each of which copies every copy's
shards and writes the whole manifest, and the reconfigurations that begin once writes wait for 2 s. That case is a known issue.

**Cost.** None found. It changes the order in which refused writes resume, and so touches the data path.

**Tests.** `RefusedWriterTest`, and `test_requests_of_8000_volumes_end_with_the_load` with `BUDDY_EXPENSIVE_TEST`.
