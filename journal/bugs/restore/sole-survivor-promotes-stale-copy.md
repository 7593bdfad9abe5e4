# A sole survivor's log promoted a replaced member

**Found by** the model that tested the operator's tools. A zone was cut off, so its member of a volume was replaced. The
other two control hosts were then lost. After `--sole-survivor` in that zone, the replaced member served old data, and
a later restore released the current copies without a report.

**Cause.** The short log was continued as if it were complete. The restore then took the highest epoch for a
descendant of all lower ones.

**Fix.** The launcher appends one Raft entry that puts the key `truncated`. Every append compares that key, so only a
takeover that restores the log's own state can follow it. For the second cause, each confirmation leaves the range of
epochs that it has skipped in the lineage, and the view of a diverged copy says that it has diverged. The next restore
reports such copies again.

**Attempts and wrong guesses.** Writing the key through etcd's API would leave a moment in which a running controller
can append. Recording only forced confirmations is not enough: a later restore can prove one branch of a fork without
having heard of the other.

**Tests.** `tests/test_sole_survivor.py::test_replaced_member_waits_for_its_successors` and
`RestoreScenarioTest.ConfigurationThatAnEarlierRestoreSkippedIsReported`. A quarter of the simulator's restores now
continue a short log.
