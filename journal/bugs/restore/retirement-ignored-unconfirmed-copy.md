# After a restore, the server of a last copy could be retired

**Found by** the model that tested the operator's tools. `drain` returned at once, and `remove` needed no `--force`.

**Cause.** Both read only the recorded copies, and an unconfirmed volume may have none.

**Fix.** Both ask `retirement_check`, which uses the servers' reports. A server that has reported a copy is kept. One
that has not is kept if the latest configuration names it and the others' reports do not cover the history, so a leader
change does not lift the refusal.

**Tests.** `tests/test_guarded_copies.py::test_server_with_an_unconfirmed_copy_is_not_retired`.
