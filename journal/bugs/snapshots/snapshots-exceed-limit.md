# Reads of snapshots did not count towards the volume's limits

**Found by** the models that tested the clients and the limits. A volume and its snapshot each got the whole limit,
and so did the snapshots on each event loop of one gateway.

**Cause.** Each session had its own limiters, and snapshots use other sessions.

**Fix.** The sessions of one gateway or library client share each volume's limiters. A session waits for the shared
debt as of its own last request, which makes the sessions take turns.

**Attempts and wrong guesses.** Moving the snapshots to their volume's loop would have separated their clients from
the session files that record them.

**Test.** `tests/test_rate_limits.py::test_snapshots_share_the_limit_of_their_volume`.
