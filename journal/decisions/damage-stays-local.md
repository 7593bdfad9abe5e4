# Keeping damage local

## Problem

On a three-server cluster, one changed byte in the primary's store stopped a full copy at that block
while the buddy was down: the source waited for a repair from the very copy that it was replacing.
`server-admin remove` then discarded the block's only intact version, because the controller knew only
coverage. One bad block in a tail quarantined the whole store.

## Who waits for a repair

1. The source repairs first, and sends a marker after a timeout. That costs a timeout for each damaged
   block, and the target must handle markers anyway.
2. The source always sends a marker, and each copy repairs itself. Chosen: a fill has no repair code.

## What the controller knows

A release or a removal must see the damage, also under a leader that has never heard the damaged server.
So it is in the log.

- A count in `FillResult` was the first plan. A target that restarts in mid-fill forgets its markers, and
  a delayed result can overtake a later report. Instead the target stores the damaged ranges in the copy's
  record before the progress that includes them, and the disk's whole report rides on the first batch
  after any change. It therefore precedes every fill result that depends on it.
- "Keep every copy while a member is damaged" never ends for a block that no copy has, so a drain would
  hang. The report lists the copies that have answered that they cannot help, and those can go.
- A repair is reported only when it is durable. Otherwise the source could be released, and a power loss
  would undo the repair.

The block written last before a failover is often still in the retained copy's tail, from which nothing
is served, because a tail can diverge. That copy would have been kept for ever without helping. The
controller now sends it its `keep_through` while a repair awaits it.

## A damaged tail

1. Truncate the log before the entry, as a very recent rollback does. If both members are damaged, or the
   partner is lost, this silently reverts acknowledged writes.
2. Send the entry with markers. If only the proposer holds it, an unacknowledged write destroys the intact
   older version of the block.
3. Start the epoch after the entry, if the other member has it too, and let that member's log win
   otherwise. Chosen. It needs no new message, and the rest is an ordinary repair by version.

## Reads

Failing at once would turn a two-second restart of the buddy into `EIO`. Waiting for ever stalls a guest
on a copy that the controller has given up. A read now waits exactly as long as the controller does:
until the pair is rebuilt. It is refused at once while it waits, so the write queue is never held; in the
simulator, 50 writes beside a waiting read took under 50 ms each, without a reconfiguration.

## Not solved

- A checksum failure in the last batch before a crash looks like a torn write. It lowers the store's
  position, so the disk counts as old.
- Two bad copies of one index page fail the whole store.

In both cases the volumes are rebuilt from their other copies.
