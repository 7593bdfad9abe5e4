# A restore deleted a diverged copy that was reported late

**Found by** the model that fixed the counting of copies, because the test of an earlier fix failed in most runs.

**Cause.** The members' reports confirmed the volume. The confirmation sent a view to each disk of the backup's record,
and that view replaced the stored one with the mark, before its server had reported it.

**Fix.** A confirmation sends no view to a copy that it drops. The first guess was a report that arrives while the
confirmation is queued, and that a deferred task then uses for a release. Closing that did not cure the test, but the
race is real by reading, so such a report is now requested again and causes no release.

**Tests.** `tests/test_guarded_copies.py::test_divergence_is_reported_until_confirmed`.
