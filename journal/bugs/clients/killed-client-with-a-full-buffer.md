# A killed client with a full buffer kept its limited volume

**Found by** the model that tested the gateway. A client was killed during a long zeroing, with eight 32 MiB reads behind it. No other
gateway's client could write until the zeroing had ended.

**Cause.** A connection that is not read sees no close. Its periodic check skipped a connection with commands outstanding, because a client that
has only shut down its sending side awaits their replies.

**Fix.** The check covers every wait of the input: for memory, for the rate window and for a full queue. With commands outstanding, it closes
after `POLLHUP`, which a shutdown of one side does not cause. TCP reports that only after a reset, so the gateway sends keepalive
probes to a peer that has closed. Linux resets them once it has dropped the orphaned socket, by default after 60 s.

**Test.** `test_killed_client_releases_a_limited_volume`.
