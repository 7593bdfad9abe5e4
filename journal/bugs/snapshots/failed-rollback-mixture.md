# A failed rollback left a mixture of old and new content

## Symptom

The documentation stated it, and the model that listed the known bugs recorded it.

## Cause

The rollback wrote each block as it read it, so it found a block without an intact copy only after it had changed
others.

## Fix

A first pass reads every block that the rollback needs, and a failure there changes nothing. This doubles the
rollback's reads. If the last copy of a block is damaged between the passes, the other blocks are still rolled back,
and the command says so.

## Test

`WaitingRollbackTest.FailsWithoutAChangeWhenTheIntactCopyIsRemoved`.

## Read errors between the passes, and the unbounded wait

The model that tested the core found that the first pass only narrowed the window. A read error of a few seconds in the
second pass made the rollback skip the block, so guests read its *later* content without an error. Conversely, a block that
needed an absent copy made either pass wait without a bound, with every attach behind it.

The log had no way to say that a block's content is unknown, so a rollback could only skip or wait. It now has an entry of
damage markers (kind 5). The second pass leaves damaged blocks to its end, repeats them for 2 minutes, and then marks them.
The snapshot keeps its version, so a later rollback restores a block that has become readable. The first pass has changed
nothing, and gives up after 2 minutes without progress.

| rejected option | reason |
| --- | --- |
| Wait until the errors end | A bad sector usually stays, and the whole volume would wait |
| Undo the writes | The store keeps no overwritten version without a snapshot |
| A timeout for each block | Only 16 reads run at once, so the wait would be 2 minutes for each 16 blocks |
| Send the marker as a write with `damaged_blocks` | That means a tail that a prepare must not carry |
| Mark the blocks of an unavailable parent | One outage would mark every remaining block, and the clone could not serve meanwhile anyway |

A new primary starts the 2 minutes again. Tests: `RollbackReadErrorTest`, whose `BriefErrorsLeaveNoMixture` was the expected
failure and now also requires success, and `DamageWaitTest.RollbackThatLacksABlockDoesNotBlockAttaches`. On real processes,
`test_rollback_outlasts_read_errors_that_begin_after_its_check` failed with "only partly rolled back" before the fix.
