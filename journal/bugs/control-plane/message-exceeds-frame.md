# Messages above 16 MiB aborted controllers and servers

**Found by** the models that tested inputs, limits and contracts. Four messages did so within the stated limits: the
views of 10,000 volumes with snapshots, the reports of 90,000 copies, a status with 70,000 gateways, and the echo of
a 16 MiB name in a lookup. The first three returned after every restart, and the last two needed only the client
key.

**Cause.** Senders split messages by count or not at all, and the frame encoder asserts the size.

**Fix.** The channel sends a larger message in fragments, and delivers it whole, so no sender has to know the limit.
A listener accepts fragments only with the cluster key. The limit of 64 MiB unsent would have turned the abort into
a cycle of reconnects, so with the cluster key it applies only to a peer that has stopped reading. A route request
beyond what the client library sends closes its connection, and a connection reports one gateway.

**Attempts and wrong guesses.** Splitting at each sender was rejected. The receiver relies on one message for
`has_all_copy_reports` and for the order of its fields, and the next large field would have brought the bug back.

**Test.** `ChannelTest.MessageAboveTheFrameLimitArrivesWholeAndInOrder` and the tests after it, and
`MessageSizeTest`.
