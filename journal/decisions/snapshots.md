# Snapshots, clones and rollback

## Problem

Twenty VMs from one image took twenty full copies, and a backup needed the guest. The docs said that a
snapshot would be a retained index root. That fails: roots exist only at checkpoints, which differ between
the members, and a fill carries only each block's latest version, so the first rebuild would lose it.

## A snapshot is a sequence

| option | for | against |
| --- | --- | --- |
| Retained roots with reference counts | Familiar | See above. The cleaner would duplicate shared blocks. |
| One index layer per interval | No shared block | A read of the latest version visits up to 65 trees. |
| **Several versions per block in one index**, kept while a listed sequence needs them | Latest reads and writes do not change. Coverage, fills and repair already speak of versions. | The index must hold several versions, which the sorted runs do. |

The remaining problem is that each copy must know the list *before* it receives later versions.

- **First idea: the controller distributes the list.** A retained copy gets no views, and a view is not ordered
  with a fill. Rejected without building it.
- **Second: the log entry carries the snapshot's identity.** That needs identities in the store. Instead the
  entry has no arguments, and the primary reports "sequence S answers request R". A primary that fails between
  the two leaves an entry that nobody asked for. `decided_sequence` collects those: a listed sequence at or
  below it that has no name is dead. The same rule implements deletion.
- **Merging lists.** A prepare that *replaced* the candidate's list is wrong for a stale proposer. A plain union grows without
  bound. So each list comes with the sequence through which it is complete. I first also let the receiver veto
  snapshots that it knew to be deleted. That only saved a removal at the next poll, and made a wrong watermark able to
  lose a snapshot, so it went.
- A fill at a low budget sends one block per frame, but a scan returns all versions of a block together, up to 65.
  `FillSource` therefore splits a scan over frames that do not advance the progress.

## Space

Reserving each snapshot's whole size makes 32 snapshots cost 33 times the volume. Reserving nothing lets a guest
get `ENOSPC`. What the snapshots can keep is exactly what the copy stores when the latest one is taken, which the
primary knows in constant time. A full volume with snapshots thus reserves about twice its size.

## Clones

| option | usable after | parent's load | dependency |
| --- | --- | --- | --- |
| Copy first | 500 GB at 100 MiB/s is 80 minutes | Budgeted | None |
| Lasting shared parent | One creation | Every cold read, for ever | For ever: a clone needs one of two *more* servers, and the parent's space is never freed |
| **Read through, then copy in the background** | One creation | Cold reads until copied, plus the budget | Ends |

A budget of 0 turns the third into the second, so both were measured with one implementation. A dependent clone's
cold read takes 0.20 to 0.24 ms on one machine against 0.15 to 0.18 ms once it is independent, and across zones it would add a round trip.
The copy of 1 GiB to both members took 23 s at 100 MiB/s. So the dependency costs little speed, and ending it is about availability and space.

- **Who reads through.** In the client, a partial write to an uncopied block needs a read-modify-write that is atomic
  against the client's other writes to that block. The primary already has that (`MergeCache`). So the primary reads
  the parent through an embedded native client, and gets routing, failover and fair scheduling for nothing.
- **Copying through the log** would be outside the budgets, and would not reach snapshots of the clone. Fills put the
  blocks *underneath* everything, as version 1.

Two bugs, both found by the first 3,000 random schedules:

1. **Lost data.** A clone that had never been attached had `start_sequence` 0. After it became independent, a move gave its
   new buddy the coverage (0, now] without any fill, although version 1 existed (7 of 3,000 schedules). The parent is now copied only once
   `start_sequence` is at least 1: the primary appends an entry that changes nothing, and the planner renews the pair.
2. **The buddy copied from the primary**, to halve the parent's traffic. A bad sector on the primary in between
   became a damage marker on both, while the parent was intact (2 of 4,000). Both members now copy from the parent, and a
   read of a damaged version 1 falls back to the parent.

One more came from reading: a fill resumes if its ranges equal the stored progress. A copy that was half filled before the
parent's blocks arrived could resume afterwards and skip them. Ordinary fills of a dependent clone therefore omit version 1 from their ranges.

## Rollback

Dropping the versions above the snapshot takes constant time, but sequences would go backwards, which breaks coverage on absent
copies, later snapshots and incremental backups. Writing the old content forward needs nothing new. A half-finished rollback must
never be visible, so it holds the attachment, which prepares already carry. A flag at the controller alone was not
enough: a restored backup could repeat a finished rollback over newer writes.

## A clone's copy and a damaged member

The parent was first copied only while the two members were the clone's only copies. Two of 90,000 schedules then
never made a clone independent. A lost copy stays recorded while a member is damaged, and the damaged block was one
of the parent's, which only the partner could supply, and only after the copy. The first guess, a damaged block on
the parent, was wrong. Both members now receive the parent's blocks regardless of other copies; only the end of the
dependency waits for their release.
