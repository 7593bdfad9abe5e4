# libnbd's shutdown discarded the reads before its `DISC`

**Found by** the model that tested ownership. On a volume limited to 2 MiB/s, the second of two 1 MiB reads failed after `shutdown()`.
It was a regression of the change that split reads.

**Cause.** `DISC` pauses the socket, because the client's shutdown of its sending side would count as a break and clear the queue. If
`resume_input` consumed `DISC` from the backlog, it found the backlog empty and resumed the socket.

**Fix.** `NbdSocket::pause_input` is permanent.

**Test.** `test_split_reads_before_a_disconnect_succeed`.

**Rerun.** The fixed cases pass. The random version lost one reply in 75,694, and the gateway logged "another client has taken the volume".
By the code, `DISC` ends a session while its submitted reads are outstanding, so the next client's write can fence them. That rule is older
than this bug, and the case was not repeated.

**Open.** `test_nbd_read_before_disconnect.py` shows that case. None of these options was built:

| option | objection |
| --- | --- |
| Answer the read although its client is fenced | A repeated read can return the data of a successor at another gateway |
| End the session, or detach, only after the reads | A client that exits without awaiting them would give its successor a read-only export |
| Let the next attach wait for the reads | It covers only the same gateway, and a stalled read would stall the new guest's first write |
