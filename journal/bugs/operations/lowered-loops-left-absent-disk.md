# A server with fewer loops stayed down

**Found by** the model that tested the operator's tools. It also blocked `control confirm`.

**Cause.** A registration retired only the disk of its own loop.

**Fix.** The leader retires the disks beyond the registered `loop_count` once they hold no last copy. It does not refuse
the server meanwhile, because two servers that both lowered `loops` would wait for each other.

**Tests.** `tests/test_server_removal.py::test_server_with_fewer_loops_is_up`.
