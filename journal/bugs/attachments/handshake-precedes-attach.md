# Another client took the volume just after its holder had reconnected

**Found by** the model that tested the one-writer rule, once in its random runs.

**Symptom.** A client had opened the volume while the holder was disconnected. Its first write followed the holder's
successful handshake, and still fenced the holder.

**Cause.** The gateway answered the handshake, and attached in the background. The same held for the two requests
that end the state of an idle holder and announce a moved one.

**Fix.** The handshake waits for all three. If another client has attached meanwhile, the reconnect is refused with the reason.
Any other error closes the connection, so an idle holder remains one. The handshake owns the handle during the wait, because
a close must leave the session before the socket is destroyed.

**Cost.** The last writer's reconnect takes one commit longer, and waits during a reservation. Its first request waited for
that attach before.

**Tests.** `test_nbd_reconnected_holder.py` and
`ExportOpenerPeerTest.ReconnectIsRefusedIfAnotherClientAttachesDuringItsHandshake`.
