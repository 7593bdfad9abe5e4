# An interrupted backup blocked every later snapshot of that name

**Found by** the model that tested the clients. One anonymous backup, or one with a fixed tag, was ended by a signal or a gateway
restart. Every backup of a later `disk@monday` was then refused.

**Cause.** The script [disconnects after an error](failed-backup-sends-no-disconnect.md), but cannot after a kill or a broken connection. The gateway
keeps that reader's session, so that a reconnect never gets another snapshot's content. The next backup had the same identity.

**Fix.** Each run uses a random tag, which replaces a given one.

**Cost.** An interrupted run leaves 512 bytes in the gateway's session file, now also if it is a local process.

**Why the gateway still refuses.** A new anonymous reader sends the same bytes as the reconnect of the old one, and so does one with the same
tag. NBD has no limit on a reconnect's delay, so an expiry would give a paused reader the new content. Other backup programs
need a new tag too, as the refusal says. `volume forget-clients` changes only the volume's records, which have no read-only session.

**Test.** `test_interrupted_backup_does_not_block_a_later_snapshot_with_its_name`, which also checks that the reconnect is refused.
