# Reviews of changed checkers and tests

Each checker or test that became different or weaker after `939eee5` was reviewed by someone who had not
written the change. The question was always: is it as strict as the promise? Where that was unclear, the
old version of the test was run on the new code.

## Checkers

| change | verdict |
| --- | --- |
| `ReplyChecker` (`d959b9e`): the epoch of a reply was current at some time after the request was sent | As strict. That is linearizability's condition, and a reply of an epoch that ended before the request still fails. The old rule also rejected a correct read whose reply crossed a commit. The data is checked by `VolumeHistory` in any case |
| `ReplyChecker` (`eca631d`): snapshot reads are exempt | As strict. Any copy may serve a snapshot, and `LineageWorkload` compares each such read with its model |
| Durability (`45d6ac5`): a damaged block needs one intact holder | **Was too weak.** A marker of any version, also an obsolete one on a retained copy, lowered the requirement from two holders to one. Since `ddc5a78` a marker counts as a holder only of the version that another copy has intact. 3,000 schedules gave no violation of the stricter rule |
| Durability: a marker satisfies the sampled check of an acknowledgement | Slightly weak: the checker cannot tell the marker's write. It applies only after an injected error, and the redundancy check above covers the block afterwards. Left |
| `StallChecker` (`45d6ac5`): exempt while a member has damage and a recorded copy is absent | Weaker than the promise, which lets only requests for that block wait. `DamageTest.ReadWaitsForAwaitedCopyWithoutDelayingWrites` covers the difference. On real processes, other reads and writes took under 10 ms beside a waiting read and a waiting partial write. Left |
| `StallChecker` (`94ccd48`): complete non-members, the promise's limits, operations do not restart the clock, directives | Stricter than before, and equal to the documented conditions. Links with loss, a shared queue or a small MTU (`7ed5ca3`) have no bounded round trip, so they are rightly exempt |
| `StallChecker` (`3ce26ea`, `eca631d`): guests and the lineage workload are not timed | A gap in the simulator. The independent check now times QEMU guests, clones and snapshot reads on real processes |
| Displaced disks may be recorded as lost (`45d6ac5`) | As strict: convergence requires them back, and damage repaired |
| Fault generator (`45d6ac5`, `3c878c7`): no second loss while a lost disk can return; no rollback while displaced; corruption ends with a restart | Acceptable. The promise covers the loss of one disk. A store that runs on after corruption is now tested only for the fault's duration |
| A wiped disk whose registration is in flight (`ca54f79`, seed 103175160) | Correct, as [planned-stalls.md](planned-stalls.md) found. Only disks that the fault destroyed are added |
| Drill (`94ccd48`): exempt periods instead of exempt volumes | As strict as the promise. After two overlapping faults it waits for the later heal, although one member suffices after a partition. It cannot tell which member is complete. Left |
| `LineageWorkload`, `ContentModel` (`a64bac2`): a snapshot may hold any blocks of the write in flight | As strict: that write is unacknowledged, and a disk may tear it too. Only one request is in flight, so the independent check covers concurrent writers. The review also found that only a disk loss revealed a snapshot that one member lacked; `23ead57` checks both members |
| Removed disks (`45d6ac5`) | **Was too weak.** A removed disk stayed exempt from every check after it had returned with its data, and a volume that depended on it was reported on 0 servers. It is now exempt only while it is recorded as lost. 7,000 schedules gave no violation of that rule |
| `VolumeHistory` (`3ce26ea`): a standby's read may return any write submitted during it | As strict per read. It does not order two standby reads; the independent check does |
| Durability (`203464d`): no redundancy check for a volume that discarded a diverged copy while a damaged disk was its primary | Weaker: it applies exactly when an intact copy has been discarded in favour of a suspect disk, so only a later read can show a loss. It is needed, because the checker cannot read that disk. The rule itself was therefore tried on real processes. Clients' writes survived (`roll_back_member_without_partner`), but [a rollback did not](independent-guest-check.md#what-trying-variations-found) |
| `StallChecker` (`203464d`): a restarted member whose client can prove its log must serve | Stricter |
| `StallChecker` (`9eb774e`): a directive is excused for 300 ms after a member has become complete within its epoch | As strict. The leader cannot know sooner, and a resulting stall still counts against the bound |
| `SimulatedClient` (`6f7da7b`): a remote guest's attach to a deleted volume's name may be refused for any cause | The reviewing model's own change, for seed 2757, which a second reviewing model accepted. The gateway documents this refusal. The old rule matched one of its causes, but also excused failed requests; the new one excuses only attaches |

## What the audit of 0.2.0 found weaker

Each item was compared with the code at `939eee5`. Where a row here contradicts an earlier one, this one describes the code.

| item | outcome |
| --- | --- |
| `has_discarded_copy` | Removed with the restart proof. It hid a real loss, so the verdict above was wrong |
| `is_block_damaged_everywhere` | **Restored** for every other block. The flag excused all damaged blocks of all volumes. A scenario now names each block that it destroys on every copy, and random schedules name none |
| A marker counts as acknowledged data | **Restored.** It counts only if the other member holds that version intact, with the write in it |
| A marker counts as a holder | Kept. A bad sector is the loss of one disk for that block, after which `939eee5` also required one holder. It exempted the whole disk, whereas the marker must now have the version that another copy holds intact |
| One injected error excuses damage on every disk | **Restored.** The simulated file records its own read faults. Any other store may have a marker only for a block that a fill has sent it, and the sender needs the same justification |
| Displaced disks may be lost | Kept and narrowed. The controller cannot tell a start without the disk from a wiped disk, and `939eee5` had no such fault. The excuse used to last for ever, and now ends when the disk is admitted again. Its lost copies are inspected once it is back |
| The epoch need only be current when the request was sent | Kept. A primary can receive its buddy's answer after that buddy has committed a new epoch, and nothing but a clock could tell it. The reply is then still linearizable, at the buddy's answer. This rule is the one that reports the deposed primary of seed 205532 below. It is now bound to the address that the primary had in that epoch |
| Snapshot reads are exempt | **Restored**, except that a deposed primary may serve one, because a snapshot never changes. It must have been the complete primary of the reply's epoch |
| Guests may be refused for deleted names | That rule is gone. A guest without a tag or a known process may instead be refused because the gateway cannot tell it from another client. The gateway used to guess there, and overwrote data |
| Standby reads are unordered | **Restored.** Once a standby has read a write, no later read by any client may return an earlier one |
| No second loss while a disk can return | **Restored** for intact disks, removed or displaced. The wait remains for a disk that a fault has changed, until its server has given it up: at `939eee5` such a disk could never return, and today its return would make two faulty disks |
| No rollback while displaced | **Restored** for every other server. An image of the displaced server itself may hold another server's store, which is refused until an operator deletes it |
| Corruption ends with a restart | **Restored**, unless a superblock was hit. The store then fails on purpose, and stays failed until a restart |
| QEMU gets up to 16 s more | **Restored.** The allowance is gone. QEMU's next attempt comes within 4 s after any gateway downtime under 7 s, and no fault is longer |
| Deleted volumes skip final reads | **Restored.** The volume is read through a snapshot just before its deletion, which leaves its guest attached |
| `WireCodecTest` accepts overlaps | **Restored** within one version, in the decoder too. Different versions must overlap, because a fill carries the blocks of snapshots |
| `DamagedBatchHeaderIsRestored` waits 2 s | **Restored.** It passes without the wait |

The audit's three checker faults:

| seeds | new rule |
| --- | --- |
| 800044727 | The simulator records a server's disks whenever it sends a registration, so a substitute that has stopped still counts as destroyed. With only that change, the seed has the same trace and passes. `ReturningDiskTest.SubstituteThatStopsBeforeItsRecordCommitsCountsAsDestroyed` |
| 935003288, 935024981 | None on main. Only a proof or a false vouch leaves a copy whose watermark exceeds its limit, and the schedules now have neither, so `check_coverage` keeps counting every copy. For the runs on 0.2.0, such a copy was left out of that check. Ignoring only its versions above the limit was not enough, because they have replaced the older ones |

Two rules became stricter than at `939eee5`. A damaged disk used to lower the required copies of every volume, and now
only of its own. A rolled-back disk used to stay exempt and to prevent every later loss. It is now checked again once
each of its copies has rejoined, and its partner's disk may then be lost.

## Review of the changes since 0.2.0

A reviewing model that wrote none of them compared each rule with `4b5aa8b`. These accept something that it rejected.

| rule | verdict |
| --- | --- |
| A restarted member always waits for its partner outside the stall bound | Weaker on purpose, since the restart proof lost data. The checker also excused a vouched member, and no longer does. A controller that ignores the vouch now fails held seed 12 |
| A member has also restarted if its server has reopened the store | Right. The product cannot tell the two apart |
| A copy that reaches no controller is absent for a repair | Right, and now in the promise. The exemption has shrunk from the volume to the damaged blocks |
| No stall bound while the control log is rolled back | Right. No controller may lead then, and the fault requires that none appends |
| One window of a frozen host escapes a budget that was lowered almost to 0 | Weaker, and unavoidable. It does not hide a lease that outlives the freeze, which still fails with 100.3%. The promise page had only linked to this limit, and now states it |
| Intact lost copies count as holders | As strict. Such a volume used to need one holder and now needs two. The record of a lost copy ends once the pair is intact |
| A server's disks are exempt once its duplicate is admitted | Too wide: the fresh disk of the original stayed exempt until the schedule ended. Now only a disk that the duplicate has held, or that either host has retired, is exempt |
| A restore may rename a volume or undo a deletion that no server has executed | Only after a wipe of the control plane, where the documentation says so |

Seeds 963005282 and 963006379 ended a rolled-back disk's exemption when its only volume was deleted, while a prepare
for that volume was in flight. The exemption now lasts until the store has deleted the copy.

The review found one defect in the product. A restore retires an old member over its open session, and the rule that
fences every ended session first told that process to reopen its store. Only the next reply quarantined it.

## Tests

| change | verdict |
| --- | --- |
| `RegistrationTest`: a lost disk at its recorded position is accepted | The intended new behaviour. One position lower is still retired, twice |
| Store tests for the new index (`9a693a9` to `46cc47d`) | As strict or stricter. Golden bytes changed with the version, the scan's read limit fell from 4 to 2, and the property test adds snapshots. `DamagedBatchHeaderIsRestored` now waits 2 s, because the last batch's header has one copy until the next batch. Its loss is that of a torn write, which the other member covers |
| `DamagedTailFailsOpening` removed | Replaced by the intended behaviour, with more assertions |
| `PrimaryWhoseStoreAdmitsNoWritesIsReplaced` | Replaced by the stronger claim that checkpoints do not block writes. `DiskMonitorTest` keeps the rule |
| `WireCodecTest`: overlapping extents are accepted | Needed for snapshots. The decoder also accepts an overlap within one version, which no source sends. The test has been renamed |
| `LeaseEndsBeforeFailoverAtExtremeClockDrift` | Replaced by a frozen clock, which is harder |
| Two `GatewayTest` cases removed | One required the defect. Both have stricter successors in `ExportOpenerTest` |
| Client window, latency feedback and takeover tests | They tested removed mechanisms, and each has a successor for the new one |
| `DiskSchedulerTest` (`950455a`): the small reader grew from 64 to 192 KiB | **Weaker**: it no longer compared small with large requests. Restored after the review |
| `FailedAttemptDoesNotRenewContestedHold` (`7ed5ca3`) lost its hung candidate | **Weaker without need**: the old version passes. Restored after the review |
| `SlowPrimaryReplacesSlowBuddyThatBlocksWrites` (`7ed5ca3`) | The old version fails only because the buddy is now replaced earlier. Acceptable |
| `RoundTripWithinTheLimitCausesNoReconfiguration` (`7ed5ca3`) raises the delay in two steps | Weaker, and the old version fails: a sudden step to 350 ms reconfigures. That is the price of detecting a failure within 250 ms, and breaks no promise |
| `HealSimulationTest` (`7ed5ca3`): the outage is 10 s instead of 5 s | Harder. The old version fails only its control, that an unpaced heal is three times worse |
| `MigrationTest` (`e43099a`): the old and the new guest no longer have equal owner numbers | Unavoidable, since owner numbers are now random. The outcome is still asserted |
| `GatewayTest`, `AttachFenceTest` (`e43099a`): a shutdown keeps the volume attached | The intended new behaviour |
| Failover tests (`203464d`) kill the client | Needed: a live client now proves the log, and `RestartProofTest` covers that case |
| `saturate_slow_link` (`492962e`) expects exactly one commit | As strict: an attach now ends its epoch, and any further reconfiguration fails |
| `FairnessTest` (`eab8e62`) changed its seed to pass | **Not acceptable.** `9ea2758` then fixed two defects, and runs seeds 1 to 3. It is **still weaker** in one limit: the p99 beside 40 readers may be 8 times the idle one instead of 3, for an unknown cause. Seed 5 still fails the jitter test |
| `test_drill.py`: the partition must stall volumes for 0.15 s instead of 0.5 s | As strict. It only proves that the fault had an effect, and failovers became faster |
| `FairnessTest`'s other limits | Set from measurements, so they guard against regressions and do not show that a goal is met |
| `IgnoresJitterAndPauses` expects 768 KiB instead of 8 MiB | Acceptable. A queue that often empties now bounds the window on purpose, a new test asserts that, and jitter still may not shrink it below that bound |
| `Cluster.pause` waits until the process has stopped | Stricter: the fault is certain to be in effect |
| `test_fio_verifies_across_kill_of_primary` declares its export shared | Needed for its observer. The verification is unchanged |

## Refusals of untagged guests

`5cfd18b` excused a guest's refusal after a network reset. The gateway's refusal was right, but the rule was too wide:
it counted resets between any two hosts, required no write, and excused every cause of refusal in the snapshot
workload. It is reverted. Instead, a guest that has sent a write on a reconnected connection may be refused for one
cause, that "a client that may be another one has written since". That also covers gateway restarts, which
[now have this effect](attachment-ownership.md#the-review). It remains a violation for a tag or a known process.

That rule raised four false alarms. A guest reconnected and left without writing, so its session stayed broken, and the
next guest of that address resumed it with its first connection. A write now counts if an earlier writable connection of
that address to the same gateway and export has not ended with a disconnect command.

A guest whose volume was deleted during its attach repeated the handshake forever. It now fails its requests after 32
replies that the volume does not exist, and that error is a violation unless the volume was deleted.

## Zeroes in a standby's read

Ordering a standby's reads raised two false alarms in 56,000 schedules. Each write has unique content, but all zeroes
look alike. A standby read old zeroes while a write and then a zeroing were queued. The history took that as proof
that the zeroing had taken effect, and rejected the correct read of the write that followed.

A read now stands for the earliest request that was possible during it and explains its result. That accepts only
this additional order, which is linearizable. Zeroes that follow a read of the write still exclude that write.
A standby may also no longer read a write that a fenced client submits during the read.

## Guests as tags or processes

The simulator excused every refused reconnect of an anonymous guest, although the documented cause is a write since it
opened. The guest must now have sent one, be behind a forking proxy, or fall under the rule for a name that several guests
opened. The migration scenario's destination had changed from a close to `DISC`, so a test with a killed QEMU replaces that
case. The promise check's tags follow the documentation, and its fencing and competition phases remain untagged.
