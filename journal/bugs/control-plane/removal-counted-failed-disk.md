# An unforced removal gave up the last copy

**Found by** the model that tested the core. The buddy's disk had failed, and the stopped primary was removed without
`--force`.

**Cause.** For a stopped server, the check accepted every recorded copy. A copy on a failed disk keeps its record.

**Fix.** Only a reachable, verified copy on a working disk counts, and it must cover every sequence of the removed one.
`--force` prints the refusal that it overrides. Skipping only the disks that were heard as failed is not enough, because
a new controller has never heard a stopped one. The cost is that a dead server needs `--force` while another copy of its
data is absent.

**Tests.** `tests/test_server_removal.py::test_copy_on_a_failed_disk_allows_no_removal`.
