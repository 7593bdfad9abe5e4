# A shared NBD writer's repetitions went unrecognized, and its new writes failed

**Found by** the model that tested [the second fix of repeated writes](repeated-write-follow-ups.md), on real processes.

| how it showed | cause | test |
| --- | --- | --- |
| A process with two connections repeated an unanswered write after a reload, or after `DISC` on the first, and reverted another writer's data | The gateway counted broken connections. A reload lost the count, and `DISC` did not raise it | `test_repetition_on_the_remaining_connection_reverts_no_write` |
| After a busy connection had broken, up to 45 new trims and zeroings of one client got `EIO` | The gateway checked deliveries only on a single, idle connection | `test_answered_trim_of_a_busy_connection_is_not_ambiguous`, `test_answered_write_of_a_process_with_two_connections_is_not_ambiguous` |
| 128 writes to one block took 7.6 s on a link of 50 ms | Writes with different digests were not merged, so that none shared another's `EIO` | `test_shared_writes_to_one_block_fit_the_stall_bound` |

**Fix of the first two.** What matters is which replies were lost, and not how a connection ended. `DeliveryTracker` follows each reply's position in the
connection's output. The result is one range of the writer's writes, which replaces the count: the earlier ones may be repeated, and those inside are delivered.
A write's record carries the range, so a failover loses none of it. `RepeatedWriteTest.WriteTakesTheDeliveriesSinceTheLastBreakIntoTheLog` shows that.

**The third is still open.** 8fd16a88 merged the writes again, and sent the earlier ones without the last if that was refused as ambiguous. **Wrong guess:** that a write which is merged away
needs no record, because nobody has seen its data. The model that tested the change repeated A, B and C after another writer's X. A and C were refused, and B replaced X although it had
arrived before C (`test_repetition_of_queued_writes_reverts_no_write`). So the change was undone. A mark on the merged record would refuse every new write of that range, and a fix needs each digest.

| rejected option | against |
| --- | --- |
| Transfer the count in a reload | A reconnect followed by a reload still looked like one unbroken connection |
| Keep the deliveries in the primary's memory | A failover often precedes the break |
| A notice every 100 ms on a busy connection | That can still be over 256 writes |
| Merge only when no write can be ambiguous | A gateway that has restarted does not know |

**Cost.** A record grows from 72 to 96 bytes, and a request's header by 16. A shared NBD writer has two more system calls per batch of replies. Replies are confirmed in the
order of the writes, so one that waits for space keeps the later ones unconfirmed. A reply that was taken after the gateway's last report still counts as possibly lost.

**A needless `EIO` after a reload.** `test_answered_write_of_a_process_with_two_connections_is_not_ambiguous` failed in CI, and in 6 of 40 further runs. An idle connection held back its group's deliveries for the
first 100 ms. It now checks them when it resumes, and the test passed 60 of 60 runs. That check must follow the restored output: a first version preceded it, and would have counted unsent replies as delivered.
