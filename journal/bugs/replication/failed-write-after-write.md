# A failed write reverted another shared writer's later write

**Found by** the two models that recorded clients' requests under faults, and that tested the clients.

**How it showed.** A's host is cut off, and its write fails with `kTimeout`. B writes the block. The cut heals, TCP delivers A's write, and
B's acknowledged write is gone.

**Cause.** The read barrier numbered only reads. The connection number orders only the requests of one generation.

**Fix.** The barrier numbers writes too. A refused write then needs protection from a busy writer as well as from a busy reader, so its hold
also delays other generations' writes. Two refused writes would each wait for the other's hold, so one that has a hold waits only for earlier ones.

**Cost.** None for a volume with one writable generation. A shared writer needs another round trip if another writer has touched the same
64 KiB, modulo 128 MiB, since its last reply. No message or format has changed.

**Tests.** `ReadBarrierTest.DelayedWriteDoesNotFollowALaterWrite`, with the seeded bug `write_ignores_later_write`, and `REMOVE_COUNT_OF_WRITES` in
`models/read_barrier.pml`.
