# A failed backup left without a disconnect request

**Found by** the model that tested snapshots and clones. After one failed backup over TCP, no backup of a later
snapshot of that name could run.

**Cause.** The script sent no `NBD_CMD_DISC` after an error, so the gateway expected the reader to reconnect and
refused other anonymous clients.

**Fix.** The script disconnects on every path.

**Test.** `tests/test_backup.py::test_failed_backup_ends_its_connection_with_a_disconnect_request`.
