# Three faults of QEMU that a gateway cannot repair

**Found by** the model that tested the outside contracts, and in the list of accepted weaknesses. All three stay known issues. No workaround was built: each
was ruled out from the messages that the gateway gets.

| fault | why the gateway cannot work around it |
| --- | --- |
| Before 9.1, a disconnect during a pause removes QEMU's handler of connection events. After the next restart, QEMU connects and sends nothing | Only the front end can begin an exchange. The back-end channel and the guest's memory went with the previous process, and a close reaches no handler |
| Before 9.1, a crash during the handshake stops the reconnects | The same |
| QEMU starts the queues of a paused guest at a reconnect, and never fetches their indexes, so a saved state cannot be loaded | The messages are those of a running guest's reconnect, whose waiting requests must complete |

A helper process that keeps the connections through a gateway's crash would avoid all three, but would be a new component.

**Change.** The gateway logs `vhost_user_front_end_silent`, with the remedy, for a connection without a message for 5 s. `buddy status` does not show it.

**Test.** `VhostUserTest.ReportsAFrontEndThatConnectsAndSendsNothing`.
