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
- A timeout for unread replies takes the disk from a paused guest that does not reconnect.
- Reading in pieces as the client consumes them either shows later writes, against the arrival order, or lets a paused
  reader block the writer.

**Still open.** Stalled connections of many volumes exhaust the budget: about 30 volumes with one 32 MiB request each, 1,000 with
1 MiB each, or a few with that many connections in total. Memory is granted before the stall is known, so a fix must
move buffers to a disk or close connections. Neither was attempted.

**Tests.** `tests/test_nbd_unread_replies.py` and `MemoryBudgetTest`, each with one expected failure for the open part.

**Rerun.** The original script awaits each reader's reply, which the readers beyond the volume's share no longer get. Without that
wait, both writes succeed. With readers of 31 volumes, the large write still waits, and the small one after its kill succeeds.
