# A fenced tag wrote again through a second gateway

## Symptom

The model that tested the clients let a proxy fail over to a second gateway. A fenced QEMU with a tag got a fresh claim
there, and overwrote a later client's block.

## Cause

A tag and its claim existed only in one gateway's session file. The primary never saw tags.

## Fix

The attachment has a record per session that may write: its claim, a hash of the tag or the process, and whether it has
written. All anonymous sessions have one key. A request for a claim returns the records with the client's key, and the
gateway restricts the new claim by them. A session is stored in the file first and removed from it last, so a crash
leaves no record without a gateway that will remove it.

Each writable open and its end now cost a commit. A fenced anonymous writer, which used to make one gateway ask for tags
until its file was deleted, now makes every gateway do so,
until `buddy volume forget-clients`.

Later fixes cover a [full table](evicted-writer-counted-as-new.md) and a [deleted volume](guest-of-deleted-volume.md).

## Failed attempts and wrong guesses

| option | judgment |
| --- | --- |
| Give the tag its recorded claim at every gateway | Not built: a migration's destination has the source's tag, and would fence it at the open. Two VMs with one tag would take turns |
| Record the session while granting the claim | Not built: a lost reply or a crash leaves a record that no gateway knows |
| Refuse new tags when the table is full, or keep evicted ones in a Bloom filter | Not built: enough killed VMs would make a volume unusable |
| Refuse a fenced process at every gateway | Nine existing tests failed, whose process reads through another gateway. Its writes fail instead |

The new session of the last writer at first counted as one that had never written, so it kept reading after another
client's write. It is now fenced like the earlier one
(`ExportOpenerTest.WriterInANewSessionNeverReadsItsSuccessorsWrites`).

Letting the simulator's tagged guests change gateways failed 69 of 3,000 schedules, and was not kept. At least 58 were
refusals of a tag that returned to its first gateway, which cannot be told from a migration's source. In seed 480 that
gateway's session had not written, so the fenced guest could read. Seed 1355 looked like a reconnect to a new volume of
the same name. Seven with `EPERM` were not examined.

## Test

`test_stale_guest_never_overwrites_through_a_second_gateway`, `test_fenced_tag_outlasts_a_restart_of_every_server`,
`ExportOpenerTest.FencedWriterStaysFencedThroughAnotherGateway`, `ClientTableTest`.
