# A revoked destination fences a connected source that has moved

**Found by** the model that examined the refusals of migration sources, by reading the code.

**Symptom.** A destination with its source's tag wrote after the revocation, although the source was connected. That source had not written
through its gateway yet.

**Cause.** `check_other_writers` ignores every moved owner for an attach of the owner's tag, also if the claim's permit is revoked.

**Open.** No fix was built. Such an attach should ignore only other standbys.

**Test.** `test_revoked_destination_does_not_fence_a_moved_source`, an expected failure.
