# A restore forgot an unchecked copy after a rebuild

**Found by** an expected-failure test of the known issues. After a false vouch, the pair was rebuilt while the server with the lost
writes was absent. After a restore from an earlier backup, that server returned, and its copy was deleted without a report.

**Cause.** Views carried the watermark limit as part of the copy's record, which the rebuild releases. Only the control log had it then.

**Fix.** Views also list the limits of copies without a record. The restore logs those of the members' latest views before it
confirms the volume, with a placeholder for a disk that the backup lacks.

**Not chosen.** Keeping the record would leave the volume degraded for as long as the server is absent.

**Tests.** `tests/test_guarded_copies.py::test_divergence_is_reported_after_a_rebuild` and
`RestoreScenarioTest.LimitOfAnUncheckedCopyOutlastsItsRecordAndTwoRestores`.
