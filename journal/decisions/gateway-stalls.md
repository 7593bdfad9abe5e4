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

That checker excused too much, because a stall makes the tail grow: a primary that tried no partner on idle links of 512 KiB/s had
a measured stall of 0. The tail now counts only as far as it is queued on a link.

## A window of one block

Two held seeds stalled for 5.1 s after an attempt of 2 s had reduced the client's window to 4 KiB.

**1611800381.** The retries of a read of a damaged block filled the window, which only a success could grow.

| change | outcome |
| --- | --- |
| Resend the least recently sent part first | 2.1 s, but 32 such reads still delayed a write by 200 ms each |
| A refusal as unavailable is a sample too | 0.9 s. Taken |

**1610401355.** Every link of the primary had a round trip of 300 ms. The failover took 4 s, and 15 requests then had to double the window.

| change | outcome |
| --- | --- |
| The first reply restores the initial size | Above 5 s |
| A new link's timeout starts from the other links' round trips, which saves two abandoned grants and 0.8 s | 4.0 s, but above 5 s together with the fix above |
| A refusal over timely links is no loss | 4.4 s. Taken |

A primary that is silent for 2 s sends no refusal, so its clients still restart at one block.

## A damaged tail in an incomplete pair

In held seed 463 at `3d6ba5e`, two incomplete members kept swapping roles, which was only a symptom. One had restarted with a damaged
tail, and its renewal raised `start_sequence`. The retained complete copy then had a gap, and re-copy was paused. The first fix made
such a member wait for one attempt of its partner. [rare-stalls.md](rare-stalls.md) replaces it.
