# A buddy that the holder could not reach took the volume

**Found by** the model that checked its record of requests against the promises. A buddy lost its links to the primary
and to the gateway while the guest was idle. It replaced the primary, and the guest stalled until the cut ended.

**Cause.** The member that noticed the silent link first got the grant, and nothing told the controller which member the
holder reached. A replaced copy gets no grant, so the choice was final.

**Fix.** A member that would replace a complete, silent partner first needs evidence that the holder reaches it
(`HolderPriority::delay_report`). Without it, the report waits for 5 s, or 2 s if another client waits. The delay is on
the server, because a refusal by the leader would repeat the reports of every volume whose gateway was in a lost zone.

**Failed attempt.** At first only a padded ping counted as evidence. With 100 seeds of `LowBandwidthTest`, 7 then missed
the bound, against 3 without the rule. Any frame of a block now counts, so a busy holder needs no probe, and 2 miss it.

**Tests.** `test_idle_guest_keeps_a_primary_when_the_buddy_loses_both`, and in `PartialPartitionTest`
`IdleHolderKeepsAPrimaryWhenTheBuddyLosesBoth` and `VolumeOfADeadHolderFailsOver`.
