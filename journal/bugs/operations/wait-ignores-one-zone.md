# `status --wait` ignores a volume with both members in one zone

**Found by** the model that tested the operator's tools.

**Symptom.** With servers in two zones, a volume was created during the first zone's restart. The wait succeeded, and the
second zone's restart stopped that volume.

**Cause.** `kAwaitedFindingCodes` lacks `volumes_in_one_zone`, and the move to another zone starts later.

**Fix.** The wait includes that finding. `--volumes-only` ignores it, because it can last as long as a zone is down.

**Test.** `test_wait_fails_while_a_volume_has_both_members_in_one_zone`.
