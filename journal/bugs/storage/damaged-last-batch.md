# Damage to the last batch looked like a torn write

**Found by** the models that built and reviewed the store, and recorded as unsolved.

**Symptom.** A server crashes within about a second of its last write, and that write's data or header is then corrupted. The
store opened without it. If the partner was absent and an operator vouched for the disk, a read returned the older data.

**Cause.** A write is acknowledged after one durable write. An acknowledged batch with a corrupt block, and a torn batch that
was never acknowledged, can therefore leave the same bytes. The last header also had one copy, so its loss left no evidence.

**Fix.** Every batch has a trailer again. Recovery durably marks the copies that a dropped batch had changed, until each has been
in a new configuration. The server registers them, and a vouch covers them only with `--force`. The mark is in the store and not
only in the control log, so that a restore cannot lose it.

**Rejected without building.**

- Keeping the batch as damaged. If a power loss tears it on both members, an intact acknowledged block becomes `EIO`.
- Acknowledging after a second durable write, which doubles the disk latency of every lone write.
- One mark per store, with which idle volumes would need `--force` too.

**Cost.** After a power loss under load, a vouch may need `--force` although nothing is damaged. A batch has one more block, or two
without data. In the simulator, lone writes to an aged store take 5.5 device blocks instead of 4.4.

**Side effects of the trailer.** The file grew to 1.72 times its data, because headers counted as a burst of writes. Now only data
does. The changed disk timing also moved three rare misses into the seeds of their tests, which now are expected failures.

| test | misses before | after |
| --- | --- | --- |
| `BurstOnSaturatedNetworkFinishes` | 2 of 150 seeds | 3 of 150 |
| `BacklogOfZoneCutStaysWithTenantAndClears` | 0 of 40 seeds | 1 of 40, 299 ms against 250 |
| `FailureOfPrimaryAndLeaderFitsAfterRepeatedTakeovers` | 6 of 1,000 runs with 500 seeds, up to 5.19 s. None of 1,500 with seed 1 | 5 of 1,500 with seed 1, up to 5.02 s |

**Tests.** `test_damaged_last_write_is_not_reverted_by_a_vouch`, `test_truncated_copy_of_a_lost_partner_needs_a_forced_vouch`,
`TruncatedCopyTest`, and `StoreDamageTest.DroppedBatchMarksItsCopyUntilCleared` with the two after it.

## The seal

**Symptom.** Damage that erased the end of the log left no evidence at any age, because the confirming batch lies right behind
the last one. A write that was corrupt on both members within a second of their crash was reverted without a report.

**Fix.** A seal beside the superblocks confirms batches 20 ms after they are durable. A sealed batch with corrupt data is kept, and
its reads fail. If a sealed batch is missing, every copy is marked. Quarantining that store was rejected, because the rest of it is
intact. When two truncated members pair, the controller records `writes_possibly_lost` before the commit.

**Cost.** At most 50 more durable writes of one block per second and store, so a lone write takes two instead of one. No
acknowledgement waits for them. A power loss of both members under load can raise the finding although nothing is lost.

**Left open, until the intent records below.** If a server stops before the seal, and damage then restores every block of the last batch to its earlier content, the
disk equals one that never received that batch. No recovery can tell them apart, so a vouch reverts the write. The partner's
return reports it. Only a second write before each acknowledgement would close those 20 ms. The case `zero_batch` was an
expected failure. An end marker behind each batch would expose zeros or garbage without a second write. It was not built: the next
batch overwrites the marker, so batches could no longer be written concurrently.

**Failed attempts.** The first version also sealed the owner record. A spare server's disk then had a write in flight just after
its registration, which changed what `CandidateThatBecomesSlowDuringItsPrepareIsAbandoned` sets up.

The seal's writes draw from the simulator's one random generator, which moved two misses into the seeds of their tests.

| test | without the seal | with it | the test then |
| --- | --- | --- | --- |
| `LoneWritesKeepSmallStoreSmall`, goal 1.55 | 1.53 to 1.59; 8 of 12 orders miss | 1.53 to 1.60; 9 of 12 | An expected failure below 1.6 |
| `VolumesSaturateDiskBandwidth`, p99 of 24 seeds | 12 to 39 ms, median 21 | 11 to 48 ms, median 19, with the [tail reserve](../space/full-buddy-restart.md) | Its known miss may be 5 times the goal, not 3 |

Allowing 30% of garbage instead of 33% met the first goal in 11 of 12 orders, but raised the write amplification above that test's other
limit in all 12.

**Tests.** `ErasedEndOfSealedLogMarksItsCopy`, `DamagedDataInSealedBatchIsNotTornWrite`, `SealedWriteThatIsCorruptOnBothMembersFailsItsReads`,
`WriteThatBothMembersDropIsReported`, and the case `zero_log_from_batch` on real processes.

## Intent records

**Fix.** The header of each batch with log entries is also written beside the superblocks, concurrently with the batch, and the acknowledgement waits for both.
Recovery treats an intent record without its batch as a dropped batch, so only a forced vouch covers the copies that it names. The
record confirms the earlier batches too, so a busy store writes no seal.

**Built and rejected: acknowledging after the seal.** That makes every acknowledged loss provable, but doubles the disk latency of writes
and prepares, which the stall bound's formula counts once each. The run was stopped after 578 simulated tests, of which 21 failed. Six only
assumed unsealed writes. Both designs were then compared on the first 16 failures.

| test | goal | after the seal | intent record |
| --- | --- | --- | --- |
| `HandoverStallTest`, 4 ms disks | 18 ms | 26 to 27 ms | Met |
| `HopCountTest` | One disk latency | Two | Met |
| `SlowDisksDoNotLimitWritesInFlight`, `PlannedStopOnABusyDiskStallsBriefly` | | Fail | As before |
| `SharedDiskTest`, p99 | 5 ms | 5.9 to 8.2 ms | 5.8 ms, and up to 6.1 without concurrent seals, while fills and promises had records too |

**Cost.** One more durable block write per batch with log entries. A lone write to an aged store takes 6.5 device blocks instead of 5.5. A crash that
keeps a record but not its batch now marks that copy, so `vouch --force` and `writes_possibly_lost` are more frequent after a
crash under load. Four tests that count device writes or bandwidth now allow for that block.
`DiskThatIsLostBeforeItsReplacementLacksLaterWrites` relied on a frame in flight to reset a connection, and now resets it itself.

**Open.** If both members stop within 20 ms of a write, and damage hits that batch on both, their disks equal those after a power loss
that tore it twice. The volume continues and is reported. Waiting would need an operator after ordinary power losses, and only the
rejected design tells the cases apart. `ErasedBatchTest.UnsealedWriteIsGivenUpOnlyByAForcedVouch` is an expected failure.

**Tests.** The case `zero_batch`, and `ErasedUnsealedBatchMarksOnlyItsCopy`.
