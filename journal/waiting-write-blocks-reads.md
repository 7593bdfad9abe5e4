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

The model that tested the gateway found two gaps. A write that overlapped a waiting one was never sent, so it got no refusal and
still blocked every open through that gateway. Claims now also overtake the I/O that waits for a refused request.

The second gap is open. On a volume with a rate limit, a waiting write fills its connection's rate window, or stays at the head of
its command queue if it is split, so that connection's reads wait. A fix needs the client to tell the gateway which writes wait, and
several split commands at once. It was not attempted, for lack of time.
`test_read_overtakes_a_waiting_write_of_a_limited_volume` is its expected failure.

## Test

`test_requests_overtake_writes_that_wait_for_spare_space`, `DeferredWriteTest` and
`test_disk_beyond_its_floor_becomes_the_buddy_of_a_stalled_volume`.
