# Writes that waited for spare space blocked reads and trims

## Symptom

The model that tested the core got no reply to a trim behind one waiting write, or to a read behind 256.
`buddy volume show` blamed the client's link.

## Cause

The primary held the writes at the front of its queue, and they filled the client's windows. The client took that for a
stall and complained, which caused the wrong advice and useless swaps of the roles.

## Fix

The primary refuses such a write at once with `kWaitingForSpace`. The client keeps those parts outside its windows, and
repeats one of them twice a second. It admits 4,096 requests meanwhile, so only more waiting writes than that, or a
gateway's full buffers, delay a read. Zeroings also overtake the writes that a primary holds before an `ENOSPC`.

The new test then failed for another reason: an idle volume failed over only after the others had filled the disks to
their floor, got no buddy, and served nothing. A disk beyond its floor is now the last choice for a pair that has lost a member.

## Test

`test_requests_overtake_writes_that_wait_for_spare_space`, `DeferredWriteTest` and
`test_disk_beyond_its_floor_becomes_the_buddy_of_a_stalled_volume`.
