# Both members drop their last batch

**Problem.** If both members stop within 20 ms of a write, and damage hits that batch on both, their disks equal those after a power loss that
tore it twice. The pair [continued with a warning](../bugs/storage/damaged-last-batch.md), so an acknowledged write could be reverted.

**First step: wait.** Two truncated members always wait for `buddy vouch --force`. The mark for a proven loss then decided nothing, and was deleted.
The price is an operator after an ordinary power loss of both members during writes.

**Second step: ask the writer.** Only the client knows whether it got the reply.

| option | outcome |
| --- | --- |
| Any client reports its highest acknowledged sequence | Unsound. The dropped batch may hold another client's attach and writes, or a snapshot |
| The last attached client reports it | Still unsound: a dropped attach makes the earlier client the last one |
| **The same, and the store shows that it dropped only writes** | Chosen. The headers and [intent records](../bugs/space/acknowledgement-needs-evidence.md) list the dropped operations |

An acknowledged entry is in both logs, so the primary's list suffices. Only the primary accepts the evidence, because a late reply from it could
otherwise follow a report to the buddy. A value of 0 proves nothing, since a reopened session keeps its generation but not its memory.

The controller logs the result, so that the buddy may propose if its log is longer. It does so only for two complete members without a third
copy: a fill may have skipped a block because of a committed write whose reply was lost.

**Still waits.** A volume whose gateway has restarted, whose writer had no earlier write acknowledged, that is degraded, or whose primary has
marked every copy because a header is missing.

**Tests.** `test_truncated_pairs.py`, `ErasedBatchTest`, `WriterEvidenceTest` and `StoreDamageTest.DroppedBatchWithAnotherEntryLacksMoreThanWrites`.
