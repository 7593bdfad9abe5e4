# A paused TCP client lost its volume to a second client

**Found by** the model that tested the clients. A client stopped reading a large reply. After 7 s a second client of its token replaced it, and
without one its connection was reset after 60 s.

**Cause.** With unsent bytes Linux sends no keepalives, only window probes at doubling intervals. The gateway took the time between two answers for
silence. `TCP_USER_TIMEOUT` also ends a connection whose closed window is acknowledged.

**Fix.** With queued bytes, a peer is silent only after a retransmission or two unanswered probes. NBD connections count keepalives instead of using that timeout.

**Cost.** A host that dies with a full window is replaced only after two probes, which takes up to 4 minutes after a long pause. The replies to a
vanished host are kept for about 15 minutes instead of one, unless a new connection or a lack of memory closes its connection.

**Test.** `test_paused_tcp_client_with_unread_replies_keeps_its_attachment`. The reset needs over a minute, so only the tester's script has checked it.
