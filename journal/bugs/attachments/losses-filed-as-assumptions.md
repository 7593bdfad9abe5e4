# Stale clients that had been filed as assumptions

**Found by** the models that reviewed the history, the journal and the documents. I reproduced the first four with QEMU on TCP.

## A reader continued on other data through a gateway without its marker

**Cause.** A reader without an attachment was recorded only at its own gateway. 0.3.0 had recorded it in the volume. The same happened if the gateway
had lost its `state_directory`, which can default to a directory that a reboot clears.

**Fix.** Rule B11: the volume keeps a digest of each gateway's marker for unidentified readers. It has the export's meaning, so one comparison covers a
rollback, a deletion and a snapshot's name. [The earlier objection](name-inheritance.md), a commit for each open and a bound on their number, shrinks
to one commit for a gateway's first reader of an export and one after its last. An identified reader needs none: it has one socket, and does not outlast a reboot.

**Cost.** Those commits, and a lookup of the volume for an unidentified reader of a snapshot. A reader that dies without `DISC` blocks a reused name at all
gateways, and no longer only at its own. If the gateway stops or the volume is deleted just before the removal, the digest stays until an `unlock`.

**What the model that tested this fix found.** A reader from 0.4.0 that a reload had continued got no digest. The new process now adds one, as
`test_reload_records_a_reader_that_the_volume_does_not_know` shows. These remain:

- An `unlock` also erases the digest of a connected reader, and a reader that is disconnected during the upgrade has none. Both then fare as before the fix.
- A snapshot of a volume without a buddy no longer opens by its name for an unidentified peer, because the digest cannot be written.
- A key without self-attach cannot remove its digest after its last attachment has ended.
- The digests of deleted snapshots count towards the limit.

**Test.** `test_unidentified_reader_is_refused_by_a_gateway_without_its_marker` fails on 0.4.0 in all three forms. Also `MarkerTest` and `ReaderRecordsTest`.

## A guest wrote to a new cluster through a gateway without its marker

No fix exists. Neither the cluster nor the gateway has any record, and the handshake is that of a new client. `docs/promises.md` names the case.

## Two remote VMs with one token overwrote each other

No fix exists. The recorded handshakes of both VMs and of the reconnect were equal, in all 165 bytes. Refusing the second VM means refusing every reconnect
over TCP, so no remote guest would survive a restart of its gateway. `docs/promises.md` names the case.

## The stale guest of a restarted `qemu-nbd` wrote over TCP

**Still open.** The handshakes of `qemu-nbd` and of `qemu-io` were equal, in all 95 bytes, and both end with `DISC`.

I made every unidentified `DISC` count as a break. That stopped the stale guest. But a remote tool's second write then locked the name for all, and a tool that had only
opened the volume kept a VM from starting. Six of 55 tests of tools and bare names failed, all for documented uses, so I took it back. Any rule
that stops this guest must refuse a tool's second run, since the gateway sees the same. A key without `--self-attach`, which is the default, refuses both.

**Test.** `test_guest_of_a_restarted_remote_reexporter_does_not_count_as_new` is expected to fail.

## A library writer that is cut off loses its volume

This is no loss and no second writer: the other client's first write fences it, as `docs/client-library.md` says, and an endpoint keeps a volume through a partition.
`kForced` is within the rights of a key that may write every volume, and `docs/security.md` now says so.
