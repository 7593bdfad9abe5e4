# Commands discarded a diverged copy or a saved tail

**Found by** the model that tested the operator's tools, and the model that read the project's history. `drain` and
`remove` ignored such a server, and an unforced `volume confirm`, which `status` advised, deleted the copy.

**Cause.** A diverged copy has no record, and the control log did not say which disk had saved a tail.

**Fix.** The log records that disk. Both kinds of data stop a drain and an unforced removal. `volume confirm` names the
copy's server, and deletes the copy only with `--force`. It also needs a reachable complete member: a scenario showed
that a recorded one may be a wiped disk whose replacement is being refused. No command applies a saved tail, and a true
vouch can still cause one; [restart-proofs.md](../../decisions/restart-proofs.md) has the reasons.

**Tests.** `test_server_with_a_diverged_copy_is_not_retired` and `test_only_force_deletes_a_diverged_copy` in
`tests/test_guarded_copies.py`, and `RestartedMemberTest.LostWriteThatIsOnlyInTheTailIsReportedAndSaved`.
