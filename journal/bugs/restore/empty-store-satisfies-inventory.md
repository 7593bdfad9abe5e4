# A server without its store satisfied the inventory of a restore

**Found by** the model that tested the changes to restores. Two servers that the backup lacked ran without their disks.
`control confirm` and `snapshot delete` succeeded, and their clone lost its inherited data.

**Cause.** Any disk under the server's name counted. The backup had no disk or mount point to compare it with.

**Fix.** The log records that a disk joined an unconfirmed restore with a new store and no predecessor. Such a server
needs its own store or `--lost`, also if it really is new.

**Failed attempt.** The first version also refused the store that replaces a quarantined one. The second kept
the mark only in the log, so the same testing model defeated it by repeating the restore. The store now keeps it too
(`test_repeated_restore_waits_for_the_store_of_an_added_server`).

**Test.** `test_added_server_without_its_store_does_not_satisfy_the_inventory`, which failed without the fix.
