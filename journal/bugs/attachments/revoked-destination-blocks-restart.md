# A revoked destination stops its killed source from starting again

**Found by** the model that tested the rule of one writer.

**Symptom.** A new process with the source's tag is refused at the source's gateway until the destination, which kept that tag, exits.

**Cause.** The revoked standby counts as a moved owner, so `check_last_writer_claim` refuses the new process.

**Open.** Ignoring that standby was not built. A revoked destination may be the running guest, which can write once its source has left,
and the new process would fence it.

**Test.** `test_killed_source_starts_again_beside_a_revoked_destination`, an expected failure.
