# Three waits after a restore had no end

**Found by** the model that read the project's history.

| wait | cause | fix | test |
| --- | --- | --- | --- |
| A volume with a lost proposer and two later prepares could not be confirmed, even with `--force` | The candidate had to be unique | `--force` takes a copy with the longest log that completes the history | `UnstoredSuccessorTest.CandidateOfLostProposerMustHaveTheLongestLogAndCoverTheHistory` |
| A deleted clone returned as healthy, and its reads waited for a deleted snapshot | The clone's health ignored its parent | It is unavailable, and the remedy is its deletion | `RestoreScenarioTest.ReturnedCloneOfADeletedSnapshotIsReportedAsUnavailable` |
| `control confirm` said to start a server that was running but refused | The error ignored refusals | It gives the refusal, which names the remedy | `tests/test_restore.py::test_confirmation_names_the_remedy_for_a_refused_server` |

**Still open.** The volume waits if the copy with the longest log lacks older data that only a shorter one has. Reads of
the returned clone wait until it is deleted: deleting it automatically would rest on an inference about a lost record.
