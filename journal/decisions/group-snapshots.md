# Snapshots of several volumes at one instant

## Problem

A VM with two disks needs snapshots that a power loss could have left: if a write to B began after a write to A was acknowledged, and B's snapshot has it, then A's
has the earlier one. Two commands do not give that, and pausing the VM around them took 163 ms and needs access to the hypervisor. The volumes may be in different
cells, and behind different gateways or the library. Any primary, any leader and the command may fail at any step.

## Options

None but the last was built, so the others have no numbers.

| option | why not |
| --- | --- |
| Cut every log at one timestamp | Safety would rest on synchronized clocks |
| Clients carry a marker, as in Chandy and Lamport's algorithm | The dependency passes through the guest, which carries nothing from one gateway to another |
| The gateway holds its guest's writes | Several gateways and the library need the same protocol again, and a restarted gateway forgets its hold |
| A hold is a log entry, which survives a failover | Each new primary restarts the timer, so the wait has no simple bound. It costs two more commits inside the pause |
| The command tells the primaries directly to take the snapshot | It would keep two appends of the control log out of the pause, but needs a second way to create a snapshot |
| **A hold in the primary's memory, which the ordinary snapshot request names** | Chosen |

## Design

1. The command checks the names and reaches every primary, so that a request that cannot succeed delays no guest.
2. Each primary stops appending writes, and returns a new random identifier of that hold.
3. When all have answered, each leader gets an ordinary request for a snapshot, which names the hold. The primary reports under which hold it has appended the entry,
   and ends that hold. The leader deletes the snapshot if the identifiers differ. Otherwise it is taken, but uncommitted and so unreadable.
4. When all are taken, the command commits the first volume's snapshot, waits until it is published, and commits the others.

A hold ends by itself 1 s after the arrival of the oldest write that waits, and with its primary's epoch.

## Why it is consistent

Let T be an instant after the last answer of step 2 and before the first request of step 3. A snapshot is accepted only if its entry was appended under the hold
that began before T. The entry was appended after T, because its request was sent after T. No write is appended during a hold, and an identifier is never used again.
So the snapshot has exactly the writes that this primary had appended by T.

The entry is committed and reported in the hold's epoch, so that epoch was still current at T, and its log has every write that any primary had acknowledged by T.
A write in B's snapshot began before T. A write to A that was acknowledged before it was therefore acknowledged before T, and is in A's snapshot.

A timer only ends a hold, which can only make the group fail. The primary chooses the identifier, and not the command: a delayed duplicate of step 2 could otherwise begin
a second hold with the same identifier, after writes had been admitted. A rollback writes outside the queue of writes, so a reservation ends a hold.

The argument has no interleavings beyond this, so there is no Promela model. The simulator checks the code instead.

## Why it is all or nothing

Nothing is committed before everything is taken, so a readable snapshot always belongs to a consistent group. Committing each by itself would still leave a part of
the group after a killed command, which a restore from the backup would discover too late. So the first volume's control log decides. A primary reports a snapshot that has been uncommitted
for 10 s. Its leader deletes it if it is the first, and otherwise follows the first, for which it may ask another cell. It waits while that cell is silent.

Members report a lineage as stored only up to its first uncommitted snapshot. So a published name still survives a restore with one old disk, together with its commit.
The price is that a later snapshot of the volume stays pending until the group is decided.

Completeness, unlike consistency, has two gaps. A restore of a cell drops a snapshot whose members had not yet stored it as taken. And a leader deletes an overdue snapshot if
the first is absent, although its request could still be on the way. That request would need a hold that is over 10 s old, and so a stopped clock. The command then fails,
and says which snapshot is gone.
