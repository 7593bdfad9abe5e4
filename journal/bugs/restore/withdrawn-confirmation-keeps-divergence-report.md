# A withdrawn confirmation kept its report of lost writes

**Found by** the model that tested the restore's fixes. A forced confirmation skipped a configuration, whose first returning member was
reported as diverged. The second withdrew the confirmation, and the volume continued from both, but `volumes_diverged` stayed.

**Cause.** Recording a diverged copy as a member cleared its watermark limit, but not the volume's report.

**Fix.** That record also ends the report, unless another copy has diverged.

**Test.** `tests/test_unconfirmed_restore.py::test_withdrawn_confirmation_reports_no_lost_writes`.
