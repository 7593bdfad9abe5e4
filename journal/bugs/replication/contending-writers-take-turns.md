# Shared writers of one block exceeded the stall bound without a fault

**Found by** the model that tested the fix of [a failed write that followed a later write](failed-write-after-write.md). Four writers with 32 writes in flight each, on
links of 100 ms, waited up to 7.1 s. In 0.4.0 they waited 2.5 s.

**Cause.** Each write got a new number in the read barrier, and so made the attempts of all other writers outdated. Together they had one write per round trip.

**Fix.** A failed write must stay behind only the requests that began after its failure. A write that was already waiting when the other client last heard from the primary
is concurrent with that client's write. The client proves this without a clock: it has sent a request since the submission, and that request's reply has a number.
The write counts with that number. The primary numbers every arrival, so that no earlier reply has the same one. `models/read_barrier.pml` gives a counterexample without that.

The same holds for a read.

**Wrong guess.** The first version used the number of the latest reply. A refused write then had a recent number, and caused the next refusal: 9.6 s for 32 writes per
writer in the simulator, whose round trips add up to 3.2 s. A request now keeps the number of the first reply.

**Result.** On a loaded machine the original case waited 3.5 to 4.8 s, against 6.7 s before and 2.2 s in 0.4.0. With saturated processors it once waited 6.8 s, and 0.4.0 4.3 s.
A write that has not waited still makes the others' attempts outdated.

**Rejected.** Numbering a write at its first refusal needs no field, but still costs each write of a queue a refusal.

**Cost.** 8 bytes in a request's header. Contending writers with one write in flight each can still be refused once per write.

**Tests.** `RepeatedWriteTest.ContendingWritersEachGetOneWritePerRoundTrip`, `RepeatedWriteTest.ContendingWritersThatAlsoReadKeepTheStallBound`, and for safety `ReadBarrierTest.DelayedWriteDoesNotFollowALaterWriteThatHasWaited`.
