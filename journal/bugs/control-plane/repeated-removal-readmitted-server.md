# A repeated removal made a running server active again

**Found by** the model that tested the operator's tools.

**Cause.** The second removal saw no reachable disk, because the first had recorded them all as lost, and so marked the
server as replaceable.

**Fix.** A repeated removal keeps the first one's mark.

**Tests.** `tests/test_server_removal.py::test_repeated_removal_keeps_a_running_server_out`.
