# `buddy vouch` released nothing after a second restore

**Found by** the model that tested the operator's tools. `volume confirm` advised the vouch, which listed no disk.

**Cause.** The list had its own, narrower test for a disk that may be old.

**Fix.** Both use `ReportedVolume::list_restarted_proposers`.

**Test.** `tests/test_restore.py::test_vouch_releases_members_that_restarted_before_an_earlier_restore`.
