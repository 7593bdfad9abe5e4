# A repeated restore quarantines a current store

**Found by** the model that tested the latest fixes.

**Symptom.** A restore had used outdated copies of two of three stores. Repeating it with the current stores, as the runbook says, quarantined one of them, and `control confirm` then asked for that store.

**Cause.** The first restore gives the restarted members' volumes new epochs, which the third server stores. `retire_old_members` then retires a current store because it lacks such an epoch. If clients have written in between, a server can also quarantine its store itself, because its log ends below `keep_through`. The test does not cover that.

**Test.** `test_repeated_restore_keeps_the_current_stores`.
