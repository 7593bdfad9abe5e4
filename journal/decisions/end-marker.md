# One device write for a lone write

## Problem

Since [intent records](../bugs/storage/damaged-last-batch.md#intent-records), a lone write took two durable writes and 16 KiB on each member. Over NBD, a write at
depth 1 took 0.59 to 0.62 ms, against 0.35 to 0.41 ms in 0.1.0.

## The proposal

The last batch's trailer is an *end marker*. A batch that starts while no other is in flight writes its header over that trailer, and has no
intent record. Recovery reports a clean end only if the last valid batch still has its trailer. An exhaustive model of up to five batches, without
seals and segments, found no violation in 833,688 states of crashes and erased ranges. It did find violations when damage restores the *earlier*
content of the blocks, as a write that the device loses does, and the server stops before the seal.

## That case cannot be closed

Suppose that a write changes one range on each member, and is acknowledged. Both devices lose it, and both servers and the client stop. Each disk now
equals the one before the write, byte for byte. Recovery must therefore treat it like a crash just before the write. It either continues in both cases,
and loses an acknowledged write, or waits in both. With one member and a vouch, a single lost write suffices. No layout of that range changes this,
so extending the model to seals and segments was pointless.

| option | outcome |
| --- | --- |
| The client reports its highest acknowledged sequence | Needs a surviving client |
| A standing record announces that a volume's next batches have no records, until a seal withdraws it | Safe, because it waits in both cases. But killing all processes under load would then always need `vouch --force`, which today needs a torn write |
| A record on only one member | The other member looks complete, and a vouch for it reverts the write |
| The record is not durable, and relies on the batch's flush | A device with FUA makes only the batch durable |
| **Keep the record, and let it replace the trailer** | Chosen |

## The record as the header's second copy

A record already repeats the header, so the trailer of a small batch was a third copy. Without it, a lone write takes 12 KiB, and only 8 KiB of the log,
which is what is later zeroed or cleaned. `LoneWritesKeepSmallStoreSmall` now writes 5.7 blocks per write instead of 6.7. The latency falls by at most 4 us.

Hiding a write still takes damage to both of its device writes, and a stop within the 20 ms before the seal. In the log, that damage used to need the header and the trailer,
and now needs only the header.

Recovery takes a header from a record only if the batch's data is intact. It could also keep a sealed batch whose header and data are both lost, as a damaged block.
That was left out, so that an erased batch has the same result as before: the copies are marked. Damage to just those two blocks, with a stop in the second before the next batch, now
has that result too.

## What the record costs

A program with two threads, one per member, wrote to prewritten files on one virtual disk without FUA. The second started 40 us after the first.
These are the p50 of three runs on an idle machine, in us. The patterns alternated every 20 writes.

| each member writes | runs |
| --- | --- |
| A durable batch of 12 KiB | 168, 237, 204 |
| The same and a durable record | 215, 295, 256 |
| A batch of 8 KiB and a record, as today | 211, 292, 259 |
| The record, and linked to it the durable batch | 231, 335, 297 |
| The batch, and linked to it the durable record | 236, 321, 296 |
| Both without a flush, then `fdatasync` through io_uring | 283, 385, 323 |
| The same with a blocking `fdatasync` | 251, 351, 306 |
| A durable batch, and a record that is not durable | 182, 249, 221 |

So the record costs 50 us, and today's pattern is the fastest safe one. A wrong guess: that it explained the whole 0.2 ms. It had moved the gateway's wait
past the limit for [polling](request-costs.md#polling), which cost much of the rest.
