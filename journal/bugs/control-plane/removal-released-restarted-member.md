# A removal released a restarted member without a vouch

**Found by** the model that read the project's history. The same model noted that a removal passed while a report of
damage was still in the log queue.

**Cause.** A member may replace a partner that is recorded as lost, and nothing asked whether that member's disk might
be old.

**Fix.** An unforced removal, and an empty disk under the partner's name, are refused until the vouch. A copy does not
count while its disk's damage report is queued. Refusing every empty disk stopped two scenarios in which the partner
itself was old and had quarantined its store, so a disk that has registered since the epoch may be replaced. The
simulator's operator vouches only when a refusal advises it.

**Tests.** `tests/test_server_removal.py::test_partner_of_a_restarted_member_is_given_up_only_after_a_vouch` and
`AdminTest.RefusesRemovalWhileDamageOfTheOtherCopyIsBeingRecorded`.
