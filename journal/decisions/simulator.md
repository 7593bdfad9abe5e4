# Simulator: design and findings

## Decisions

- **Observe from outside.** The checkers read frames on the wire, the control log and disk snapshots.
  Hooks in the production code would have been cheaper, but would share its assumptions. Recovering a
  snapshot is the most expensive check, so schedules sample it (1% of acknowledgements, 20% of record
  changes). An acknowledgement without the buddy's sync is still caught within 10 seeds.
- **No linearizability search.** A client orders overlapping requests and an attach fences the previous
  client, so submission order is the only legal order. Each sector keeps a set of possible writes.
- **One loss at a time.** A fault that destroys data waits until the previous loss is repaired, so the
  checkers never have to excuse a lost write.
- **Small stores.** Most schedules use a 32 or 128 MiB store, whose small segments make checkpoints
  and cleaning frequent.
- **Seeded bugs are text edits** on a scratch copy. Switches in the production code would cost
  readability and could ship.

## Bugs found

No schedule has lost or reverted a write or served a stale read. The only traffic above a budget was
112 and 44 bytes at a budget of 0. All bugs but 14 have a test in the suite `RegressionTest`; for 9 it covers only the release rule.

| | symptom | cause | fix | seeds that failed |
| --- | --- | --- | --- | --- |
| 1 | A request, and those behind it, never finished. | The client rounds a block status up to whole blocks. On a volume whose size is no multiple of 4 KiB, the primary took that for a resize that it had not yet seen. | Compare with the size rounded up. | 11% |
| 2 | Stall although a healthy server was free. | A retained copy in the proposer's zone or on a draining server was neither a suitable retained copy nor an empty server. | It is a candidate of last resort. | 1 in 10,000 |
| 3 | Stall for as long as one link was slow. | With a round trip above the 600 ms lease, the buddy is never silent and the lease is never valid. | A peer is unreachable after 1.4 s without the awaited lease. | 1 in 10,000 |
| 4 | An attach failed with "does not exist". | A deposed leader answered from its old state. It could also report a newer volume as deleted, which ends a live attachment. | An unknown name is confirmed by an append. An identifier above the last is never "deleted". | 2 in 10,000 |
| 5 | A 10 s stall after a disk had recovered. | The slow condition lasts 10 s, and that disk was the only candidate. | A slow disk is the last candidate. | 1 in 6,000 |
| 6 | A server stayed failed across restarts. | Damaged metadata caused a quarantine only if it was met while opening the store. | Quarantine at run time too. | 1 in 6,000 |
| 7 | Endless stall with a healthy buddy. | The primary lost the controllers between its commit and the reply. The buddy saw a committed configuration and a live partner. | A client that is refused persistently asks the buddy to take over. | 1 in 8,000 |
| 8 | Stall with both members up. | A replacement for a slow member failed after the epoch had ended, and the controller assumed that the pair still served. | The request says whether the epoch has ended. | 2 in 20,000 |
| 9 | A volume never converged. | The planner kept directing a member to pair with another event loop of its own server. The release rule also counted two loops of one server as two copies, although they share a device; no schedule lost data through that. | The planner and the release rule go by server. | 4 in 10,000 |
| 10 | Stall of up to 10 s beside a hung buddy. | "Hung" and "recently slow" were one condition. So a recently slow primary did not propose, a recently slow disk did not replace a hung one, and replacing a hung member needed a token. | A separate hung condition. | about 1 in 50,000 |
| 11 | Stall of 5 s with one candidate. | A candidate that failed once stayed excluded for as long as the stall bound. | Excluded candidates are the last fallback. | about 1 in 100,000 |
| 12 | Stall of 5 s with two event loops per server. | The replacement for a hung loop was the other loop of the same server, which had not yet noticed. | That server is the last choice. | about 1 in 50,000 |
| 13 | The test for bug 7 failed. | The controller refused a handover unless it heard the primary itself. | It is enough that the buddy reaches the primary. | |
| 14 | The simulator's profile showed `Buffer::copy_from` and the frame decoder. | GCC 12 compiles `std::ranges::copy` from a const span into a loop over single bytes. Every payload passed through it. | `copy_bytes`. | |

A run of 1,013,040 schedules then failed 12 times, never on durability or consistency:

- Five: a new volume lost its planned primary and never started. The planned buddy now starts it.
- Four: a stall while the only candidate stayed listed as unreachable, because nothing reconnects a
  link that nobody needs. Such a link is now discarded.
- One: a stall beside a full buddy while the only candidate had recently been slow. That candidate is
  now taken.
- One: with the budget at 0, a target sent 112 bytes. See "Replies without a budget" below.
- One: a create request that was repeated after its volume was deleted created the name again. See
  [administrative-requests.md](administrative-requests.md).

## Wrong guesses

- The first network model let one direction of a connection stay in retransmission backoff for 10 s
  while the other delivered. Real TCP cannot, because acknowledgements share the path. It produced a
  false stall, and arriving data now ends the opposite backoff.
- A removal request that was delayed also removed the disk that the server had formatted in the
  meantime, and the checker reported an intact disk as lost. The system had done as ordered. A pending
  removal now counts as an unrepaired loss.
- The stall clock first ran from a request's submission. A queue of overlapping requests on a slow
  link then looked like a stall, so the clock now restarts when the oldest request succeeds.
- Eight of the first 40 seeded bugs survived 500 schedules and the scenario written for them. In each
  case a second mechanism hid the removed rule, or the scenario missed its window. One, applying a
  duplicate prepare, is harmless here: a prepare is repeated only before the commit, and an old
  channel's frames are discarded. It was dropped, and the other scenarios were rewritten.

## Left open

The design allows a refused proposer to take another candidate when its partner has the longer log
but no controller. A restarted member cannot do so safely, since its disk may have been rolled back,
and only restarted proposers are ever refused. That volume waits until the partner reaches the
leader. Likewise, a server that reaches two standbys but not a working leader gets no service. Both
are conditions of the stall bound.

## A hung disk proposed

Three of 1,001,000 schedules stalled past 5 s in the same way: a member's disk hung, its replacement
hung too, and a hung member that had lost its role asked for a grant. It could not record the promise,
and its hold kept the working member out for 1.5 s. A hung disk no longer proposes; the same million
seeds then had no such stall.

## Replies without a budget

Seed 20979148: fill data waited 20 s in a partition, the budget fell to 0, and the target answered
with two refusals of 56 bytes. Only sources hold rate leases.

| option | verdict |
| --- | --- |
| Exempt small replies in the checker | Loosens a promise: "0 pauses all re-copy". |
| The target closes a channel after 5 s of silence | At a tiny budget the chunks are further apart than that, so no fill would finish. It also misses a paused target and a delayed handshake. |
| Frames carry their lease's end | Needs a relation between two clocks. |
| The target closes its fill port unless it knows that the budget is not 0 | Chosen. "Knows" means a session with the leader, that session's settings, and no pause of over 2 s. A target without a session has had its fills voided anyway. |

The first directed test passed without the fix: the source had closed the channel, and the target saw
that before its reply was durable. The test now pauses the source.

## Two unexpected "fenced" errors

The guess was that the checker was wrong in both. It was right once.

- Seed 20240413 was the repeated create: a forced attach by name reached a second volume of that name.
- In seed 20201418 the load began a forced attach 20 ms before the final reads attached the other
  client. Fencing one of them is correct. The final reads now wait until every attach has finished, and
  an attach that never finishes is a violation. They accept no more errors than before.

## A cancelled final read

Seed 70335322 reported "not served: no answer within 60 s". The defect was in the simulated client, not
in the product. A fenced client had three requests of the load in flight when the final read began. The
library failed all four, but the simulated client destroyed the handle in the first callback, which
cancels the others, as `client.h` specifies. It now keeps the handle until its last request has failed.
No checker changed, and the error of every such request is now checked. Schedules no longer destroy a
handle from a callback while others are queued; `CallbackMayDestroyVolumeAndClient` covers that.
A second reader checked the change: it only delays the handle's removal, and accepts no further error.

## A hung candidate

Seed 30030819 stalled for over 5 s, the only failure in 30,000 schedules. Three delays added up:

| delay | cause | fix |
| --- | --- | --- |
| 1.1 s | A directive had just been refused with a retry delay of 1 s, which also held back the failover. | That delay applies to directives only. |
| 2.6 s | The candidate's disk was hung. Its heartbeats said so after 0.7 s, but the proposer waited for the prepare's timeout. | The proposer abandons a hung candidate. |
| the rest | The next candidate was the other, idle event loop of the hung server. | A server with any hung loop is the last choice. |

## Near misses

At one failure in several hundred thousand schedules, waiting for the next is slow. Three things found
bugs faster:

- The summary names the seed with the longest stall. Three such maxima, of 3.7 to 4.4 s, would have
  passed 5 s if a repair had not ended them, and a fourth was an avoidable wait.
- A temporary build began faults in bursts, made half of them last 8 to 14 s, and left 6 to 8 s between
  bursts, since the stall clock restarts with each fault. Its longest stall per 5,000 schedules was 3.8
  to 5.1 s, against 2.7 to 4.2 s per 20,000 normally. It showed the same kinds, and was not kept.
- `--hold-faults` suspends all new faults and repairs for 5.5 s, three times per schedule, so that every
  combination of faults lasts beyond the stall bound. It found two violations in its first 20,000
  schedules, which 700,000 normal ones had missed. It should have been built first.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 30136155 | 4.2 s; endless in a directed test | Since 1da285c a grant waits for the connection to its candidate. When that failed, every link of the proposer was silent, so it counted as isolated and dropped the grant without recording the failure. The controller named the same candidate again. | The failure is always recorded. That alone left stalls over 5 s with two or three event loops per server, each tried in turn, so the other loops of an unreachable server now come last. The directed test's worst case fell from unbounded to 3.8 s. |
| 30285519 | 4.0 s | The request to replace a hung member overtook that member's own report. The only other disks were recently slow, so the controller granted the hung member, and the prepare took its 2.5 s timeout. | A pair that still has its epoch declines that grant. A member that hangs during its prepare is abandoned. |
| 30333348 | 4.4 s; up to 10 s | Bug 10 again, for a full disk: a recently slow primary did not replace a full buddy. | It does. |
| 30659074 | 3.7 s; up to 10 s | A client asked for a handover, which a recently slow buddy ignored. A healthy buddy beside a recently slow primary asked only for a replacement, even if there was none. | The handover comes first when both members are at worst slow. |
| 90008019, held | 5.4 s; up to 7.2 s | Since 4e6b286 slow reads lengthen the takeover timeout for 10 s. The log recovered, the leader alone was cut from it, and no server gave evidence. | After 1 s of fast reads that timeout stops at 3 s. `SlowLogTest` still passes. |
| (burst build) | 4.3 s; until the process ends | The stopping condition hid a hung disk. So the recently slow candidate was not taken, and the two members kept taking grants from each other. | The hung condition takes precedence. |
| 30188588 | An attach reached a deleted volume | A paused, deposed leader resolved a reused name from its old state. Bug 4 had confirmed only unknown names. | Every lookup by name waits for an append. Answering while leadership is confirmed would have been free, but that holds for 1 s and a takeover needs only 450 ms. |
| 30421096 | Two volumes moved between three disks for 10 minutes | A move's target counted the volume twice, as pending and as reserved. A comment said that this errs towards moving less, but it made the target the source of the next move. | A source is judged by a lower bound, and a target by an upper bound. |
| 30296440 | 44 bytes at a budget of 0 | A source was paused while it connected, and sent its handshake 8.6 s after the change. | `Stream::set_send_deadline`, set to the lease's end. A deadline for the target was removed again: no test failed without it, because the timer that closes its port runs before any send. |

The last one appeared only after the budget checker had become stricter. It had allowed 5 s for a
lowered budget, where the promise is 3 s. It also checked only the windows that end with a transfer, so
a lone byte passed for 15 s after a change to 0. It now checks the windows that start 3 s after a change.

The test of bug 8 had stopped reproducing it when the prepare began to overlap the proposer's sync. Only
a random seed still detected the seeded bug, until the schedules shifted. The test was rewritten.

Left as it is: a member with a slow disk is replaced only after about 4 s, and not by a recently slow
one. Requests then succeed slowly. In the burst build the oldest one sometimes waited over 3.4 s.
Once it waited 4.4 s, when the candidate's disk was faulty too and the slow member took the next grant.

Seed 91013445 (4.2 s, held) shows a margin: a server whose few links
all fall silent yields for 1.4 s, and does so again after each failed candidate.

## A slow member in a reconfiguration

Held seed 90017236 stalled for 6.0 s. A restarted member with a slow disk and a delayed link had the
shorter log, so its prepare was refused. Its partner's prepare took 2.3 s, and a leader change voided
that grant. The slow member won the next grant, needed 1.6 s to commit, and served slowly as the primary.
Its disk was flagged only after 3.9 s.

| rule | cause that it removes | directed test without this rule | with it |
| --- | --- | --- | --- |
| The wait for a commit starts when the prepare is durable. | It started on receipt, so a slow disk used up the 1.4 s, and the member proposed while its own reply was in flight. | 6.0 s with a leader change, 4.4 s without | 1.6 s, 3.3 s |
| A member that needed over 0.7 s to accept is excluded if the commit is refused. | The proposer renewed the pair and waited for the same disk again. | 2.8 to 3.7 s | 1.0 to 1.6 s |
| A member that was granted as healthy is abandoned when it reports a slow disk. | The proposer waited for the prepare and then for slow writes, beside a free server. | 1.4 s | 0.6 s |

The first two rules change that seed's schedule from its fifth second on, so its passing proves nothing.
A temporary build enabled them only from the epoch in question: the trace was identical up to the slow
member's request, and the longest stall was 2.9 s.

The third rule came from the first 20,000 held schedules with the other two. Seed 92012521 rose from
4.7 s to over 5 s, because the slow member no longer interrupted the prepare, and so stayed the buddy of a
recently slow primary, which does not replace it. It now has 2.8 s.

Rejected without a trial: flagging a slow disk sooner, and a shorter timeout for the other member's
prepare. Both would also act on a fleet that is merely saturated, and there was no run at that scale left
to check it. The three rules have not run at full scale either, but they act only on a prepare or a disk that is already
slow.

With all three, 20,000 normal schedules from seed 32100000 pass, with a longest stall of 2.6 s. Of 60,000
held schedules one fails, which is the rate from before. So these routes are closed, but no gain in the
rate has been shown.

| held seed | stall | state |
| --- | --- | --- |
| 90016864 | over 5 s | Fixed later. The primary replaced a buddy behind a slow link, and a leader change voided the grant 2.4 s later. The buddy was reachable again, so the pair was renewed: 0.9 s for the prepare, then the wait for a lease that this link cannot give. None of the three rules acts in that sequence; they only shifted the schedule. The proposer now excludes a failed partner whose replacement was voided; the controller still grants that partner if it has no other candidate. The seed has 2.6 s, and the directed test 1.3 s instead of 4.5 s. 16,000 held schedules from seed 81500000 pass, with a longest stall of 4.5 s. |
| 92006572, 92115886 | 4.9 s, 4.2 s | Not analysed. Both have the same stall without the three rules. |

## Recently slow disks in held schedules

A disk is reported as slow for 10 s after it hung. In two held seeds that report blocked a failover.

| held seed | cause | fix | stall now |
| --- | --- | --- | --- |
| 93036227 | The primary was stopping and cut off from the client. A stopping member accepts no client handover, and the only reachable candidate was recently slow. The controller chose such a disk only for an unreachable, hung or full member. | It also replaces a stopping member. | 0.6 s |
| 93010415 | The primary was recently slow, and its buddy took up to 3.7 s to acknowledge without counting as hung. A slow member replaced only a hung or full partner, and it ignores directives, so a healthy spare stayed unused. | A slow primary replaces a slow buddy once a locally durable write has waited 1 s. The local durability shows which of the two disks is at fault. | 1.6 s |

With both, 6,000 normal schedules from seed 94700000 pass (longest stall 2.7 s), and 10,000 held schedules
from seed 94800000 (4.7 s, in seed 94808258, not analysed). That is too few to show a lower failure rate.
Neither rule has run at full scale.

## Renewal after an expired grant

| held seed | cause | fix |
| --- | --- | --- |
| 93003374 | A member's disk hung, and so did its replacement's. All other disks were reported as slow, and the controller chose the first by index: the one that had just hung, not one that had recovered 6 s earlier. | It chooses the slow disk with the oldest condition. |
| 93003374, another volume | The slow member renewed the pair when its partner's grant expired after 1.46 s, 30 ms before that partner would have changed its candidate. It became a slow primary. | A slow member waits 0.7 s longer for a healthy proposer. |
| 93036835 | The primary's outgoing packets were delayed by up to 0.9 s, so its commit request arrived 0.14 s after the buddy won a grant. The buddy renewed the pair and waited for the same link. | After such an expired grant, a healthy, complete member gets another candidate. |

Each rule has a directed test that fails without it. Seed 93003374 passes at 9aef632, but by its trace
none of the rules added up to 66eaa15 acts during the stall; they were not disabled one by one. It now
has 2.4 s, but its schedule changes from 13 s on, so only the directed tests show its two fixes. Seed
93036835 is unchanged up to the grant in question, and still stalls for 4.6 s.

With these rules and the two of the previous section, 6,000 normal schedules from seed 35100000 pass
(longest stall 2.7 s), and 9,999 of 10,000 held schedules from seed 95100000. Three earlier versions of
the change ran 10,000 held schedules each, with 2, 0 and 0 failures. No lower failure rate has been shown,
and no rule has run at full scale.

Held seeds 94701761, 94705385 and 95100092 still exceeded 5 s. [stall-tail.md](stall-tail.md) has their analysis, and the
general rules that replaced several of those above.

## Placement by a new leader

Seed 70524524 left a volume with one complete copy. During 20 s without a leader, 15 creations
accumulated. The new leader placed them all on the two servers that had reconnected, 170 ms before the
third did. Neither then had space for the full copy of a volume whose buddy was lost. For its first 2 s, a
leader now defers creations while a disk is unreachable. That also ends the refusal "needs 2 servers"
right after a takeover.

A cluster whose other servers really are full still waits for space, as documented. See
[simulated-capacity.md](simulated-capacity.md) for how schedules treat that.

## A shared disk

`SharedDiskTest` restarts a server with 500 copies of 64 KiB of changes each, under 250 writes/s. The
control log shares its disk, which is capped at 3,000 operations/s. Write p99 over 10 s, in simulated ms:

| bandwidth cap | fault-free | budget 10 MiB/s | 25 | 100 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| 125 MiB/s | 5.1 | 5.4 | 6.7 | 5.5 | 6.7 |
| 250 MiB/s | 1.5 | 1.8 | 1.7 | 1.4 | 1.3 |
| 500 MiB/s | 1.2 | 1.1 | 1.0 | 1.1 | 1.0 |

No run had an election. At 125 MiB/s the 5 ms goal is missed without any fault, probably because the
store zeroes new segments in writes of 1 MiB, which take 8 ms there. The test uses 250 MiB/s. It does not
check the ratio of 1.2, because one window of 2,500 writes varies by about that much. The replay is
only 32 MB, so the test shows that 500 reconfigurations are harmless, not that the budget protects p99.

## Review of changed checks

Each check was reviewed by someone other than its author. The first review covered two:

- The store fuzzer had begun to accept any entry in the tail. That was weaker than before: it allowed
  every watermark to be lost, also without damage, and did not check the entry's block. Now only the last
  watermark may be lost, only after damage, and the entry is committed and read like the others.
- The drill's `failover_seconds` stands in for the probes that the full-scale scenario omits. It ended
  at the first good `status` reply, so it missed a quiet volume that became unavailable later. It now
  includes such periods. It is still the controller's view: a volume that is recorded as serving but does
  not answer is caught only by the load and by the sampled probes.

The second review covered those two corrections, and every other change to a checker or a test's limit
in 2833480..91914b1:

| change | verdict |
| --- | --- |
| e3fe30b: `SlowLogTest` limits the mean term of 20 runs to 5, not the term of one run | Kept; it is stricter in effect. Over 200 start phases, 2833480 has a mean term of 6.1 and exceeds 5 in 130 of them, yet the old test passed on its one phase, with exactly 5. The new test fails there (6.7). The current policy has a mean of 4.0 (3.9 in the test), exceeds 5 in 28 phases, and reaches 11 in one. So "at most 5" is a mean, and never was a bound. |
| 8c9b157: `check_copies` and `VolumeSetChecker` skip unconfirmed volumes, and the latter trusts `is_deleted` | Right after a restore, since a backup's record claims nothing about the disks, and the restore scenarios end with the full check. But both rules took the product's word in every schedule: a volume that was wrongly unconfirmed would have escaped the disk checks. They now apply only after the control plane was wiped. Otherwise an unconfirmed volume is a violation, and any missing volume counts as deleted. |
| f8434d1: the store fuzzer's tail rule | Kept. Against the original rule it allows one thing more: after damage, the last entry may be back in the tail, and must then commit and read correctly. That is legal, because a watermark takes no position. It is stricter for an undamaged file. |
| f8434d1: the drill's `failover_seconds` | Kept. It only adds a limit. `status` counts a volume as unavailable until its new configuration commits, and the figure also needs every affected volume to be degraded, so it cannot pass before the failure is noticed. A period of unavailability that lasts to the end is not in the figure, but fails `unhealthy_volumes`. |
| The final reads wait for unfinished attaches (seed 20201418) | Kept. The trace shows two overlapping forced attaches, of which either may win. No more errors are accepted. |
| 25408a0: the bench refuses probes later than 1 s | Kept. It refuses a configuration, and changes no measurement. |
| Tests removed from `test_maintenance.py` and with `congestion_detector_test.cpp` | Moved to `test_restore.py` and `latency_feedback_test.cpp`. |

The third review found no defect:

| change | verdict |
| --- | --- |
| 160facc (b16ab2c before its rebase): the budget checker allows 3 s for a lowered budget | Kept; as strict as the promise, and stricter than before. Take any interval of 10 s that breaks the promise. Its last transfer triggers a check of an interval that contains all its transfers, against a budget that is no higher. An interval that spans a change is allowed the higher budget throughout, as before. |
| baf8fa4: unconfirmed volumes are skipped only after a restore | Kept; stricter. Only the restore scenarios wipe the control plane. In every other run an unconfirmed volume is a violation, so `check_copies` cannot skip one unnoticed, and a missing volume needs a request to delete it. |
| a9b2c22: `PairWithSlowMemberIsRenewedAfterItsReplacementFails` | Kept; stricter. It fails the candidate after the epoch has ended, and adds a limit of 3 s. With `has_epoch_ended` unreported it fails with 5.1 s. |
| 5e52200: `RefusedDirectiveDoesNotDelayFailover` | Kept. A delay of 2 ms fixes the order of two messages, and the limit of 800 ms is unchanged. Without its fix it fails with 1.19 s. |
| a6ed4b9: store format version 2 | Kept. The three golden records differ only in the version and the checksum. An opening writes both superblocks durably before the log starts, and one unknown version refuses the store, so an older program never replays a new operation, even after a crash between the two writes. That error stops the server and quarantines nothing. The golden bytes of version 1 are gone, but the 0.1.0 fixture still opens with its data. |

The fourth review covered af76618..e32e202. It applied each seeded bug for disks, links, grants and
candidates, and counted only a failing directed test as a detection:

| change | verdict |
| --- | --- |
| 94e4b1b: capacity before convergence | Kept. The condition uses only the volumes' sizes, and the checker is unchanged. It is weaker where the volumes exceed one disk but would still fit the cluster: an added server can hide a placement defect there, as [its entry](simulated-capacity.md) says. |
| 31bca31: the budget checker counts headers and acknowledgements | Kept; stricter. It only adds bytes, in both directions, with its own constants. Its three seeded bugs are detected. |
| 45b6376: the stall checker reads restarts from the prepares | Kept. It matches `Replica::is_restarted_`, which also needs the view and so is never cleared earlier. It newly exempts only a process that did not promise the current epoch, as condition 2 allows, and checks those that the 2 s rule exempted. If no member may replace its partner, it reports the stall. |
| 1ea9ce0, 0f050e3: expectations for the 4% clock margin | Kept. The upper limits are 4% stricter. The lower limits and the estimate of the time to heal move by that factor only. |
| `DiskMonitorTest` | Kept. It follows the new rule, and brackets its 1 s between 0.8 and 1 s. |
| `ScrubStaysWithinItsRate` allows for the probe | Kept. The expected value changes and the tolerance does not, so it also fails without the probe. |
| `leader_change_test.cpp` | Kept; stricter (2.5 s, from 4 s). Its four seeded bugs are detected. |
| `delay_primary_reconfiguration` moves delay from the peer links to the controllers | Kept. The commit is as late as before, and the test fails without the longer hold. |
| `PairWithLinkSlowerThanLeaseReplacesOneMember`, `BuddyTakesOverFromPrimaryWhoseGrantExpires` | Kept. Both ends now detect a slow link, so either may go; the first gains a limit of 100 ms. The second no longer requires that the primary leaves the pair, because that rule was removed. Its limit is unchanged. |
| The `RecentlySlow` tests, unchanged | Broken by the shorter slow condition: their disks were healthy again. They now keep a latency of 220 ms, and the fixture asserts that the controller reports the spare as slow. |
| Tests of candidates, unchanged or new | Several passed without their rule, because the probe, the alternatives or another fix covered for it. They have new setups or lower limits, and five tests are new. |

Before the repair, at least 14 of these seeded bugs passed the directed failover tests. Five rules had no seeded bug, among them
the safety rule that only its own promise confirms a restarted member. The repaired setups exposed three defects:

- A healthy primary cancelled every client handover to a slow buddy, if no third server could replace that buddy.
- A link with a round trip of 350 ms counted as unreachable every 5 s, if one end's clock was 4% slow.
- A slow primary kept a much slower buddy beside two healthy servers. That rule had been removed because
  its test passed without it, but the test's primary was no longer slow.

`control_log_fuzzer` found that a volume entry with the identifier 0 was accepted and then left out of
snapshots. No leader writes one; it is now refused.

## A budget verdict that could not fail

The independent check used budgets of 3, 5 and 6 MiB/s, and reported 65-86% use. A reviewing model raised the
cluster's budgets a thousandfold, and the verdict still passed at 75%: the volumes were too small to reach
the limits in 10 s. At 1, 1.5 and 2 MiB/s, those unpaced counters would be at 150-225%, and paced runs
measure 94%.

## Four false violations in 384,000 schedules

The seeds are those of `ae103ef`. With the new rules, each has the same events up to the former violation, and passes.

| seed | what happened | new rule |
| --- | --- | --- |
| Held 1712105189 and 1712802528, "one writer" | The guest's first write was log entry 8 (11 in the second seed), and the other client's forced attach entry 9 (12). Only the guest's reply came after that client's writes | The write counts as executed at the primary's reply, or at the end of its epoch if that is earlier. A resent write counts by its last execution |
| Held 1713601285, "two copies" | The primary's disk was wiped between a restore and the volume's forced confirmation, which forgets lost copies. The checker remembered only losses before the restore | It remembers losses until the confirmation. The exemption was permanent, and now ends with two complete members |
| 1703704156, "budget" | A source froze with a lease of 234,459 B/s, and the budget fell to 65,536 B/s and then 0. It sent two frames in 65 ms of its clock. The checker allowed a window of the intermediate budget | One window in total, of the highest budget that was replaced during the freeze |

Ordering the first write by its submission would have been simpler, but misses a stale write that is resent after a reconnect.
With four ownership bugs seeded in turn, 6,000 schedules ran both one-writer rules. The new one reported three violations, and
the old one no others.

## A creation that cannot start

In seed 1801603628 at d00941a, both members of a new volume were lost before its start, and the other servers could not
form a pair of active ones. The operator waited 60 s for the reply before returning servers to service. The controller's own
timeout of 60 s began 0.2 s later, at a new leader, and its error arrived 1.2 s after the operator's limit. The operator now
activates the servers after 30 s if fewer than two are active. The limit remains 60 s.
