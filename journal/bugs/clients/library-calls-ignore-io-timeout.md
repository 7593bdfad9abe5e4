# Some library calls ignored `io_timeout`

**Found by** the model that tested the clients. With a timeout of 2 s, `create_snapshot` failed after 20 s. A lookup
behind a slow callback failed late by the callback's duration.

**Cause.** Administrative calls used `io_timeout` only for the search for a leader. Lookups computed their deadline on
the library's thread.

**Fix.** `AdminClient` has one deadline for all steps of a call, except for a running rollback. Lookups and I/O share
`compute_deadline`, which deducts the wait for the thread.

**Tests.** `test_create_snapshot_observes_io_timeout` and `test_lookup_observes_io_timeout_behind_a_slow_callback`,
which failed without the fix.
