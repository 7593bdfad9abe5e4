# An unavailable volume took the client's only probe

**Found by** the model that tested [the probe of a long path](../../decisions/queue-or-path.md), on real processes. After a round trip of 2.8 s had ended, healthy volumes beside unavailable ones
resumed only after 6.2 to 8.2 s, in 4 of 31 runs.

**Cause,** inferred from the stall's length and not traced: any volume's attempt counted as the probe. That of an unavailable volume got no reply, so the pause lasted until its timeout.

**Fix.** Only a volume that has had a late reply, and is therefore paused, sends the probe. If that volume fails just then, the pause still lasts for 2.5 round trips.

**Test.** `PathDelayTest.AttemptOfAnUnavailableVolumeIsNoProbe`.
The finder's script then showed the stall in none of 12 runs, which is too few to confirm the cause.
