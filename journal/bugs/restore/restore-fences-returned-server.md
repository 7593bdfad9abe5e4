# A restore stopped the volumes of a server that the backup lists as removed

**Found by** the model that tested the operator's procedures.

**How it showed.** A server is removed before the backup, and returns with its store afterwards. From `control restore` until `control confirm`,
the guests of its volumes stalled, although they had served through the loss of the control plane.

**Cause.** The registrar fenced a running process of a lost disk, on the backup's word. The server reopened its store, and then counted as restarted.

**Fix.** During an unconfirmed restore, a running process may claim a disk that only the backup lists as lost, as it may any other restored disk.
If the server has to be activated first, it is refused meanwhile, which does not stop its volumes.

**Cost.** None.

**Test.** `test_running_server_that_the_backup_lists_as_removed_keeps_serving`, which failed before.
