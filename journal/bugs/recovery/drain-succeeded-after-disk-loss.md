# A drain succeeded when the server's disk was lost

**Found by** the model that tested the operator's tools. The volume then had one copy.

**Cause.** The command waited only for a count of recorded copies, which omits lost disks.

**Fix.** The leader says why a server without copies is still needed, and the command waits until there is no reason.

**Tests.** `tests/test_scripted_commands.py::test_drain_does_not_succeed_before_the_copies_are_rebuilt`.
