# A takeover that lost a race waited another 1.5 s

**Found by** a full test run at a load average of 50: `test_guests_write_while_the_zone_of_the_leader_receives_no_large_packets`
stalled for over 5 s.

**Symptom.** Both standbys logged `takeover_started` 3.5 s after the cut, and again 1.52 s later. Only the second attempt succeeded.

**Wrong guess.** An etcd request that timed out after its 1.5 s. No controller logged a failed request.

**Cause.** A leader that hears too few disks still appends every 100 ms. If such a record falls between a standby's read and its
takeover, the takeover fails. That restarted every timeout, including the 1.5 s for which the isolation must have lasted.

**Fix.** Only a new leader, or a read that shows no isolation, restarts that timeout. So the standby tries again at once.

**Measured.** In that test under load, the time from the first attempt to the new leader exceeded 1.5 s in 2 of 24 runs before the
fix. After it, the longest of 64 runs was 10 ms, but none of them lost the race. Of 30 more runs, six at a time on four cores, one
lost it, and had a new leader after 112 ms.

**Test.** `TakeoverPolicyTest.RetriesAtOnceIfAnIsolatedLeadersRecordPrecedesTheTakeover`.
