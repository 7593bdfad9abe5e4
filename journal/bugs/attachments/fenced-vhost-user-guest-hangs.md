# A fenced vhost-user guest hung after a replacement or a crash of its gateway

**Symptom.** The guest's requests never completed, where they should fail.

**Cause.** Only a connection can carry an error, and QEMU waits for ever for a socket that is absent. The new process removed the socket as soon as the primary
denied the token. In a replacement it also closed every connection whose attachment it could not renew.

**Fix.** A replacement keeps a vhost-user connection without its export. A socket's record counts its connections and lasts as long as they do. After a crash,
the socket listens and refuses until that many have returned, for at most a minute after it has learned of the end.

| option | against |
| --- | --- |
| Keep every ended socket for a minute | Sockets that no VM used would linger, and a second crash after that minute would still leave the guest waiting |
| Record the front end's process, and listen while it runs | A gateway in another PID namespace cannot see it |

The count follows a zero byte after the path, so existing records decode as before.

**Tests.** `test_guest_that_is_fenced_before_a_replacement_gets_an_error`, `test_guest_whose_attachment_has_ended_gets_an_error_after_crashes` and
`VhostUserTest.SocketOfAnEndedAttachmentAwaitsItsFrontEndForAMinute`.

**The minute was not enough.** The model that listed the known bugs pointed out that a QEMU with a long `reconnect`, or a stopped one, still hung. The two
options combine: the record now also has the front ends' processes, between the zero byte and the count, where 0.4.0 ignores them. The socket remains while
one of them runs and has not returned. The minute remains for processes that the gateway cannot see, or that do not fit into the record. Waiting for those
without a limit would leave a socket and a record behind for every such VM that exits while its gateway is down. The cost is one more write of the record per
connection. The test is `VhostUserTest.SocketOfAnEndedAttachmentAwaitsAVisibleFrontEndWhileThatRuns`.
