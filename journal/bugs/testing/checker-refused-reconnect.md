# The independent check failed on a correct refusal

**Found by** the model that ran CI on a fresh clone. `tests/promises/run.py --seed 500438497 force_attach
kill_every_process` failed 3 of 10 runs with the verdict `errors`.

**Cause.** The test was wrong. A client's claim is void if another client has written since its first connection,
but `has_void_claim` counted from the current one. `NbdOpener` also kept its tag after `EPERM`, so the load could
stop writing.

**Fix.** The checker joins the connections of one process and tag, and the load takes a new tag after `EPERM`. The
checker thus accepts `EPERM` on a reconnect that has never written, if another client has written since the first
connection. A second model reviewed the change.

**Test.** `tests/promises/test_checker.py::test_reconnect_keeps_refused_claim`, whose two other cases must still be
violations.
