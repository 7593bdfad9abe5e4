# A server of the backup satisfied a restore without its store

**Found by** the model that tested the operator's tools. Both servers of a later clone ran with empty data directories.
`control confirm` and `snapshot delete` succeeded, and the clone lost its inherited data.

**Cause.** A new store was accepted if this leader had retired its predecessor. That was meant for a quarantined store, but
the new store's own registration also retires the recorded disk.

**Fix.** That retirement does not count. The server needs its store or `--lost`.

The model that tested this change got the same loss with the stores that those servers had before a replacement. Such a
store now counts like a new one. [outdated-store-satisfies-inventory.md](outdated-store-satisfies-inventory.md) covers outdated copies.

**Tests.** `test_restore_waits_for_the_store_of_a_recorded_server` and `test_previous_store_does_not_satisfy_the_inventory`.
