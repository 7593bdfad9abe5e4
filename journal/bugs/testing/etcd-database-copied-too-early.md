# A test copied an etcd database before its first commit

**Found by** repeated runs of the end-to-end tests, after one CI run had failed without naming its test. Whether that was the same failure is unknown.

**How it showed.** `test_lagging_member_refuses_a_database_that_is_behind_its_own` timed out in 1 of 60 runs, because the etcd that it prepares panicked at its start.

**Cause.** The test copies a new member's database, and later raises the copy's `consistent_index`. In 2 of 100 new clusters the file did not have that key yet, and the replacement silently changed nothing.

**Fix.** `copy_database` waits for the key, and `replace_consistent_index` asserts that it exists. The product and the test's assertions are unchanged. `scripts/test` now ends a failed run with the last lines of each failed stage.
