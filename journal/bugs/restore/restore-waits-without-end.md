# Three waits after a restore had no end

**Found by** the model that read the project's history.

| wait | cause | fix | test |
| --- | --- | --- | --- |
| A volume with a lost proposer and two later prepares could not be confirmed, even with `--force` | The candidate had to be unique | `--force` takes a copy with the longest log that completes the history | `UnstoredSuccessorTest.CandidateOfLostProposerMustHaveTheLongestLogAndCoverTheHistory` |
| A deleted clone returned as healthy, and its reads waited for a deleted snapshot | The clone's health ignored its parent | It is unavailable, and the remedy is its deletion | `RestoreScenarioTest.ReturnedCloneOfADeletedSnapshotIsReportedAsUnavailable` |
| `control confirm` said to start a server that was running but refused | The error ignored refusals | It gives the refusal, which names the remedy | `tests/test_restore.py::test_confirmation_names_the_remedy_for_a_refused_server` |

**The longest log may lack older data that only a shorter one has.** After `control confirm`, `--force` now continues from the
shorter log alone. The advice names the writes that this gives up, and the longer copy is kept as diverged. Combining the two was
rejected, because no report shows that the shorter one's tail was committed. A copy that has received a later fill is still refused,
because it may have block versions beyond its log (`UnstoredSuccessorTest.CanBeForcedIfTheLongestLogLacksOlderData`).

**Reads of the returned clone** retried without end, because its primary takes a deleted parent for a sign of an outdated view.
The controller now states the deletion in the view, and inherited blocks then read as damaged. Trusting the parent's answer alone
could fail a slow read of a clone that has just become independent. Deleting the clone automatically would rest on an inference
about a lost record (`FormerCloneTest.ReadOfAReturnedCloneWithoutItsSnapshotFails`).
