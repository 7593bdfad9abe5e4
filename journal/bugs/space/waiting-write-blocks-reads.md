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

The second gap was on a volume with a rate limit. A waiting write filled its connection's rate window, or stayed at the head of
its command queue if it was split, so that connection's reads waited. Commands that store blocks now have their own window, and the others
overtake them in the queue unless they conflict. Once that window has made no progress for up to 1 s, the gateway reads further writes into
the queue, to reach the commands behind them. Reads still wait behind 256 queued writes, or a full buffer.

The first guess was that the client must tell the gateway which writes wait. The lack of completions shows that well enough. Always
reading ahead would be simpler, but a queued write delays the overlapping reads of other connections.

## Test

`test_requests_overtake_writes_that_wait_for_spare_space`, `DeferredWriteTest`,
`test_read_overtakes_a_waiting_write_of_a_limited_volume`, `NbdTransmissionTest.OnlyCommandsWithoutAConflict*` and
`test_disk_beyond_its_floor_becomes_the_buddy_of_a_stalled_volume`.
