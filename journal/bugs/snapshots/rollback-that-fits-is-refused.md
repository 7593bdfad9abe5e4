# A rollback that fitted on a temporary buddy was refused

**Found by** the model that tested the admission of space.

**Symptom.** With one server down, a 16 MiB rollback was refused for lack of space, although the temporary buddy stored 12 KiB of 83 MiB.

**Cause.** The leader estimated spare space with every reservation whole. The server, which enforces the limit, counts a degraded volume
only with its stored bytes.

**Fix.** Heartbeats carry the server's own sum. Blocks that the rollback overwrites still count twice, as they do in the store until
its next merge.

**Test.** `test_rollback_succeeds_on_an_empty_temporary_buddy`.
