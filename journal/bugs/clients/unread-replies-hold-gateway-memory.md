# Unread replies held a gateway's memory, and a killed client then kept its volume

**Found by** the model that tested the clients. Thirty connections to one volume each left a 32 MiB reply unread. A 32 MiB
write to another volume waited without end. After its client was killed, that volume's next client could not write 4 KiB.

**Cause.** The budget knew only connections, so one volume's connections could take nearly all of it. A connection that waits
for memory is not read, so with no reply to send it never noticed its client's close. It stayed the holder, and later
writes waited for it to be read to its end.

**Fix.** A connection that waits only for other connections' memory checks every second whether its client has closed. One
volume takes at most 4/5 of the memory that the others leave, and 2/3 with large requests.

**Cost.** A client that shuts down its sending side during such a wait loses its unanswered requests, because TCP does not
tell that from a close. One volume has at most 21 requests of 32 MiB at the default limit, instead of 30.

**Rejected on paper.**

- Closing the waiting connection only when another one writes misses a next client on another gateway.
- One share for all request sizes lets a volume's paused readers block its own guest's small requests.
- An unconditional timeout for unread replies takes the disk from a paused guest that does not reconnect.
- Reading in pieces as the client consumes them either shows later writes, against the arrival order, or lets a paused
  reader block the writer.

**Second fix.** The paused clients of several volumes still exhausted the budget. While a connection without memory is refused, the
gateway now closes connections whose client has transferred nothing for 3 s, despite an unread reply or an incomplete payload. It
stops once the budget has space again, so a paused client is otherwise left alone. One that is closed and does not reconnect
gets errors. The first version also closed a remote holder, which another writer could then have fenced. That holder is now exempt,
as is [every tagged or anonymous client](stall-close-leaves-broken-session.md), so those can still exhaust the budget.

**Still open.** The requests of unavailable volumes exhaust the budget: about 30 volumes with one 32 MiB request each, or 1,000 with
1 MiB each. No admission rule prevents that, because a volume's first request looks the same whether or not it will finish. A rule that
admits the healthy volume's therefore admits all the others'. Taking a write's memory back means moving it to a disk, which
was not attempted, or closing its connection, which gives that guest the error that `io_timeout` is meant to prevent.

**Tests.** `tests/test_nbd_unread_replies.py`, `NbdTransmissionTest.Paused*` and `.SlowClient*`, and `MemoryBudgetTest`, which has the
expected failure.
