# The idle writer of a lost write was not fenced after a failover or a reload

**Found by** the model that wrote [the first fix](lost-write-of-a-surviving-writer.md), which left both cases open. The writer read the older data.

**Causes.** A primary compared the evidence only with the start of its own epoch, and an earlier epoch could have refilled the lost sequences. A gateway's
next process did not get the evidence.

| option | outcome |
| --- | --- |
| Every idle writer sends a request after each failover | Load in the worst second of an outage, and a writer that is cut off still misses it |
| Every epoch begins with an entry | A device write on both members for each of 40,000 failovers |
| One mark per attachment | The table does not show when the writer has been heard, so a stale mark would hide a later loss |
| **The table lists the starts of the epochs that have other entries than the writer's** | Chosen. A writer's own request is checked anyway |

The old process passes on the evidence of each volume, also of a writer that is disconnected. The primary accepts it with the renewal, which names the old process.

**Cost.** After a failover, the first snapshot, and the first write of a volume with several writers, follow one attach entry. They do not wait for its commit. The table grows by
about 10 bytes per listed epoch. It keeps 64, so a writer that sends nothing during more of them is missed. The list needs cluster version 8.

**Tests.** `tests/test_idle_writer_of_a_lost_write.py`.
