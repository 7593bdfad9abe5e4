# Writes to hot blocks

## Problem

The client sends a request only when every earlier overlapping one has finished. With zipf 0.99 the
hottest block takes about 7% of the writes, so it alone limited a volume to 14,000 writes/s, with a p99
of 131 ms.

## Options

| option | verdict |
| --- | --- |
| Send overlapping writes at once, since the primary appends in arrival order | Not built. If the first is refused and the second succeeds, the first one's retry reverts the block. The primary would need a per-volume request order across epochs, or each refusal a new connection number and a full resend. |
| Merge the writes that wait for the same range | Chosen. Nothing changes on the wire, so retries and failovers keep their argument. |

A write merges only into the last request that conflicts with it, and only if that is a blocked write of
exactly the same range. No read can then observe the replaced data. All merged writes finish together,
after the last one's data is durable, and each counts toward the volume's rate limits. A hot block costs
at most two round trips. Writes that overlap only partly still take one round trip each.

In three alternating runs, zipf writes went from 0.27 to 0.95 of the uniform rate, and their p99 from 97 to 4.9 ms.
