# A gateway's restart during a migration corrupted a vhost-user guest's memory

**Found by** the model that tested the outside contracts, from QEMU's source. After a restart of the source's gateway, 8,572 of a Linux guest's 24,576 pages
had their content from before a completed read. The migration reported no error.

**Cause.** QEMU discards the unread bits of the dirty log when the back end disconnects, and gives the next connection an empty log. The gateway logged only the
used rings again. The guest test of this case kept rewriting the same buffers, so later reads hid the loss.

**Fix, if the gateway returns.** A connection that starts a queue with logging enabled and no log yet marks all of the guest's pages once the log arrives. A
reload passes the log before the queues, and so marks nothing.

**Fix, if it stays down.** Nobody can then repair the memory, so the destination refuses. The evidence travels in the `flags` of each used ring, of which a driver
reads only bit 0:

| state | stored | the destination |
| --- | --- | --- |
| None | When logging ends, or the queue stops | Serves |
| Started | When logging begins, so before QEMU sends any page | Serves if the guest's available index equals the used index, and otherwise refuses |
| Has completions | Before the first completion | Refuses |
| Lost | By a destination that refuses | Refuses, also after its own restart or a further migration |

A destination is a front end whose inflight region is new. It refuses before it opens the volume, so the source stays the writer.

| rejected option | against |
| --- | --- |
| One flag | A paused guest whose gateway has restarted never stops its queues, so every save or migration of it would be refused |
| Store the flag only at the first completion | Its own log bit is lost with the others |
| Record the migration in the attachment | Every migration would wait for the primary twice, and need a new format |
| Complete a request only once QEMU has read its bits | QEMU reads them once per pass over the memory |
| Compare the time of the log's start with that of the destination's connect | It needs synchronized clocks, and accepts every guest that is restored from a file |

**Cost.** A restart adds one pass over the guest's memory to the migration. Each completion has one more comparison. A guest is refused needlessly if its
migration is cancelled after the gateway's death, and repeated while that is still down: its memory is then the same as after one continued migration, as far as
any gateway can see. The same holds if 0.4.0 replaces the source's gateway during a migration. Both gateways need this release, but not its cluster version.

**What remains.** The state can fail to reach the destination in three cases, none of which has been observed:

- The gateway dies in the microseconds between clearing the state and answering `GET_VRING_BASE`, and QEMU still completes the migration.
- The gateway was down when the migration began, returns, and dies again before QEMU has read the log.
- The queue has had an exact multiple of 65,536 requests.

The last two also need a used ring that begins on a page that the guest never writes. By its layout, Linux's virtio 1.0 driver has the end of the available ring on that page.

**Gaps of the first fix,** found by the model that tested it:

- **Other disks.** Only the disks that had a request refused, so the guest could copy an outdated page to another volume. The connections of one process now share
  the verdict across event loops, and store it in all their rings. QEMU starts every queue before it resumes the guest, but awaits no reply. So a disk's first request
  waits until no connection of its guest has an unhandled message. Devices of other back ends cannot be protected.
- **A needless refusal.** If the gateway returned while the guest was paused, QEMU never stopped the queue, and the state stayed. The tester proposed to reset it
  when all pages are marked, but a second crash would then lose those marks unnoticed. The gateway resets it once it finds the whole log cleared, which it checks
  twice a second. A migration that sends all pages faster than that is still refused.
- **A reload to 0.4.0** left the state for good, until [a later fix](../clients/downgrade-during-migration.md). Clearing it at every handover would leave ordinary reloads unprotected. Clearing it only for 0.4.0 needs a version
  in the handover, and would give up the refusal for a source that can lose pages. Neither was built.

**Not the same bug.** The corrupt virtqueues in [the decision on vhost-user](../../decisions/vhost-user.md) had no disconnect, and the differing pages also
showed with virtio-blk over NBD, which has no such log.

**Tests.** `tests/test_vhost_user_migration.py` in a real QEMU, whose first two cases fail on 0.4.0, and six cases of `VhostUserTest` from
`GatewayThatReturnsDuringAMigrationLogsEveryPage` on.
