# A forced confirmation made other volumes disappear

**Found by** the model that tested the operator's tools. Two servers that the backup lacked were down, and the volumes
with one member there were forced. Both stores were quarantined when they returned, with the volumes that only they had.

**Cause.** A record names only known disks, so the unknown member was recorded as a lost disk, with its partner's server,
incarnation and position. The real disk then looked like a fork. A lost disk that is still a member without a copy was
also quarantined as a whole.

**Fix.** Such a disk is a placeholder, which has no identity until it registers. If a forced volume still has the
returning disk as a member, that volume becomes unconfirmed again, and the disk is admitted.

**Test.** `tests/test_restore.py::test_forced_confirmation_keeps_the_other_volumes_of_an_added_server`.
