# `status --wait` waited for a move that could not start

**Found by** the model that tested the operator's tools.

**Symptom.** With rebalancing off, or the other zones drained, a healthy volume in one zone kept the wait from succeeding, so a rolling restart never began.

**Cause.** The [fix for the ignored finding](wait-ignores-one-zone.md) waited for `volumes_in_one_zone` unconditionally.

**Fix.** The wait covers only volumes that can move. The finding counts the others, and names the conditions for a move.

**Test.** `test_endless_zone_wait.py`.
