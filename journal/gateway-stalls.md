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

## Three more stalls

All three seeds failed at `3d41e50`, and were checked on that base, because later commits change their schedules.

**1500072815, held.** A partial write waited for an absent copy of a damaged block. Its guest reconnected, and the detach between
the connections waited for that write, with everything else behind it. The writes of a lost connection now fail at their next
refusal. Deferring the detach was rejected, because another guest's attach would still have waited.

**1400041061.** The primary's links were slow, and its buddy dropped large packets. The first guess, that the client reports too
high an age for its complaint, was not the cause: a younger complaint would have won 0.5 s later. There were two causes.

| change | stall |
| --- | --- |
| A complaint about a reachable primary does not count while that primary reports a silent buddy and has had no attempt | Above 5 s, on another volume |
| Also: a report that changed while a request was in flight is sent without the refusal's delay of 1 s | 3.7 s |

**1500054489, held.** Every link of the only complete member carried 115 KB/s, and its tail had 233 KB. The incomplete member got a
grant 0.2 s before the slow prepare finished, which cost two more transfers of the tail. It now waits 3 s instead of 2 s. The seed
still failed, because each retried write needs 2 s on any of those links. That violates the bound's condition of 400 ms under load,
but the checker judged the idle links without any load. It now adds the tail's transfer time. Keeping a new pair until its first
commit would have passed this seed, but not one with 64 KB/s, and would delay the escape from a single slow link.
