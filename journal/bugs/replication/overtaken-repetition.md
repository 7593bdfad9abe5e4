# A multi-queue vhost-user write took effect twice after a gateway's crash

**Found by** the model that tested [the second fix of repeated writes](repeated-write-follow-ups.md), on real processes, in 4 of 4 runs.

**How it showed.** A write on one queue was stored, and its reply lost. An overlapping one followed on another queue. After a crash of the gateway, the
second finished first, the guest wrote elsewhere, and the first was then applied again.

**Cause.** The second write's record was all that covered the first, and a record ends when its slot is reused. That rule assumes that overlapping writes finish
in their order, but the queues took turns with their repetitions.

| option | outcome |
| --- | --- |
| Give a record to every write that may overtake a repetition | The earlier fix. The record ended too early |
| Reuse no slot while a repetition is pending | The blocked slots would have to outlast a second crash, and a repetition that waits for space would use up all slots |
| **Repeat the requests of all queues in their original order** | Chosen. It restores the assumption, and the count of pending repetitions is deleted |

**Cost.** After a crash, no queue is served until QEMU has started every queue that has an unfinished request. QEMU starts them one after another.

**Test.** `test_reused_slot_does_not_uncover_a_repeated_write`.
