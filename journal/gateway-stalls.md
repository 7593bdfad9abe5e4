# Attaching while I/O is outstanding

A gateway attaches, detaches and requests claims while I/O is outstanding, because
[the first write decides](attachment-ownership.md#the-first-write-decides) who may write. Two of 50,000 schedules stalled
because the client library still assumed that those requests come first and last.

- A read waited for an absent copy of a damaged block. The guest's first write needed an attach, which waited for that
  read, and every other block waited for the attach. These requests now overtake reads, and I/O overtakes a claim.
  An attach or a detach still waits for earlier writes, including a partial write of such a block.
- With an `io_timeout` of 2 s, a clone's primary could not reach its parent. After each timeout it answered the
  gateway's detach, which counted as progress, so the gateway never asked for a handover. After a timeout of I/O,
  only I/O counts now.
- After a gateway restart, the primary delayed a new guest's claim so that the last writer could resume. That writer's
  attach was queued behind the claim in the same gateway, and a change of buddy restarted the delay. A delayed claim now
  moves to the end of the queue. Sending both at once was rejected, because a late reply to the claim would replace the
  owner number with an older one.

## Open: an old complaint

Seed 1400041061 at `50aaaa3` exceeds the stall bound. The primary's links are slow, and its buddy drops large packets.
The stalled client complains about the primary, and reports the age of its link's health (6.6 s) instead of the age of
the complaint. The controller therefore grants the buddy two attempts, and the primary gets its grant 2 s later.
