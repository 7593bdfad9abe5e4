# The tail of the stall distribution

## Problem

With `--hold-faults`, about one schedule in 20,000 broke the 5 s bound. Six seeds had each been fixed by
a rule of its own ([simulator.md](simulator.md)), and the rate had not fallen.

## Method

Failures were too rare to compare two builds. A temporary patch printed each schedule's longest stall if
it was over 2.45 s, and a script reduced a trace to one volume's faults, grants and prepares. The count of
near misses moves visibly in 60,000 schedules, which take about two minutes. Reading the twelve longest
stalls together showed what reading one at a time had not: they were three kinds, and each of the earlier
rules had treated one consequence of a kind.

| kind | why it has no bound | seeds |
| --- | --- | --- |
| Faults of idle servers were found by trying them | A hung idle disk reported nothing until a prepare had waited 1.6 s on it. With k such disks the stall is 1.6 k seconds. Half of the failures. | 94705385, 100011144, 100042719, 100051965 |
| "Slow" meant both "is slow" and "was slow in the last 10 s" | A recovered disk was a candidate only in listed cases, and did not propose except in listed cases. Five earlier rules had extended those lists. | 95100092, 100051004 |
| A slow link failed at one end only, while a request waited, and until the next lease | The slow server held the grants, dropped each because its reason had flickered, and got its volume back by directive. | 94701761, 100004586, 100037565 |

A fourth kind, a takeover timeout that earlier leader changes had lengthened, is in [controller-takeover.md](controller-takeover.md).

## What each change gained

Held schedules whose longest stall reached each value, in the 60,000 from seed 100,000,000. Each row adds to
the one above. A change shifts the schedules, so counts under ten are noise.

| | 2.5 s | 3 s | 3.5 s | 4 s | over 5 s |
| --- | --- | --- | --- | --- | --- |
| af76618 | 112 | 40 | 11 | 5 | 5 |
| An idle disk is probed once a second | 93 | 30 | 9 | 6 | 3 |
| "Slow" ends after 1 s of fast probes; placement avoids lagging disks | 79 | 18 | 5 | 4 | 2 |
| A link fails at both ends by its round trip, and returns only by a timely one | 48 | 15 | 2 | 1 | 1 |
| Operations over 500 ms count twice; two special rules removed | 40 | 9 | 1 | 1 | 1 |
| With the takeover change (150,000 other seeds, scaled) | 29 | 5 | 2 | 1 | 0.8 |

Removed, because their tests pass without them: the
exclusion of a partner whose replacement was voided, another candidate after an expired grant, the slow
candidate with the oldest condition, and waiting for a hung member as a last resort.

## What the noise had hidden

With the common kinds gone, the remaining failures were mostly stalls without an end, each about one in
100,000. All were older than these changes.

| seed | cause | fix |
| --- | --- | --- |
| 101078533 | A restarted member accepted a prepare that committed, missed the view, and accepted another. It compared the late view only with its last promise, and so stayed "restarted" beside a dead partner. | It remembers its last 64 promises. "Any later epoch" would be shorter, but a rolled-back disk could then count as confirmed. |
| 101093014 | A candidate kept the link that a proposer had opened. It did not know that address, so it never reconnected, and listed the only working server as unreachable. | A refusal for lack of a candidate comes with the addresses. |
| 102029194 | A buddy became complete beside a hung primary. The controller granted that primary, and the buddy dropped the grant, for ever. | A hung member is never granted. |
| 102041197 | The checker was wrong: it assumed that a commit follows a restart by at most 2 s, and this one took 6 s. | It reads from the prepares which process promised the epoch. That also checks the members that it used to exempt for those 2 s. |
| 102037400, 4.7 s | Unreachable servers that are no partners were tried one by one: the first kind again, for links. | After one such failure, the grant names alternatives to connect to in parallel. |
| 101086656, 101024263 | A healthy member waited 1.5 s for a slow or hung proposer, and 2 s for a slow candidate. | The healthy member has precedence, and a candidate that turns slow is abandoned. |
| 101126823, 102033357 | A candidate stayed excluded after it was reachable again. A full member or a slow disk was used instead. | An unreachable candidate is not excluded. Its link is kept, and says when it returns. |
| 102024655, 4.5 s | Each new link restarted the 1.4 s in which a server that hears nobody yields. | Only links with a session count. |

The next 300,000 schedules, and a review, found these:

| source | cause | fix |
| --- | --- | --- |
| 103105105 | A proposer behind a slow network abandoned a grant and asked again in one batch, which renewed its hold. | A contested hold is not renewed. |
| 103012250, 4.3 s | A link near 400 ms returned with each lucky round trip. | It needs 200 ms, or 1.4 s without a late echo. |
| 103040199, 4.2 s; no bound | A primary without a controller had missed a resize. Each request that it served reset the backoff that starts a handover. | A part that has been refused six times keeps the backoff growing. |
| 104168428, 3.7 s | A checkpoint on a mildly slow disk blocked all writes, although no operation counted as slow. | The time for which a store refuses every write counts like an operation's age. 1.3 s. |
| 103175160 | The simulator wiped a disk whose registration was not yet in the log, and then called it intact. | It remembers the disks of an ended process. |
| review | **Caused by these changes:** a healthy primary interrupted each handover to a slow buddy, only to pair with it again. | Precedence needs another candidate. |
| review | **Caused by these changes:** an unrequested echo waits for the next heartbeat, so any round trip of 200 to 400 ms could measure above 400. | A late link requests a reply with every heartbeat. |
| review | **Caused by these changes:** a slow primary no longer replaced a slow buddy. The rule was removed because its test passed, but that test's disk no longer counted as slow. At least 14 seeded bugs had lost their directed test in that way. | The rule is back, and the tests use disks that really are slow. |
| review | Sixteen alternatives gain nothing among 2,000 servers, and cost links. | All disks are named in a fleet of up to 32, and none in a larger one. |

At bf70f2d, a held run from seed 120,000,000 was stopped after about 620,000 schedules, to fix its two failures.
Per 60,000, 45 reached 2.5 s, 6 reached 3 s, 1.5 reached 3.5 s and 0.4 reached 4 s.

| seed | cause | fix |
| --- | --- | --- |
| 120472079 | **Caused by the overload change:** the primary's other peers were all behind slow links, so it took the congestion for its own and never replaced a buddy that was cut off. | Congestion excuses 2.1 s of silence at most. |
| 120339748, no convergence | After a failover, a rebalancing move's target shared a server with the member that was to stay. The swap was refused for ever, and the third copy stayed. | The move ends. |

Of 500,000 held schedules at bad9d2b one failed, seed 130153384. A primary lost the controllers while its disk was
reported as failed, and recovered. The controller refused every handover because of that last report. It now
ignores the condition of a member that it does not hear, and the seed has 1.0 s.

At bf34412, held seed 150001946 failed. A link near the limit had reduced the write window to one, and a request
that had waited for an overlap then queued again behind newer ones. The client now sends the oldest first.

Left as it is: a client asks for no handover from a primary whose replies are only late. A backlog then stalled
seed 120124497 for 4.3 s, until the repair. A client that saturates its own link sees the same, and would move the
primary back and forth.

Also left: a link whose round trip is mostly just above 400 ms, with a timely echo every second, never
fails. Its volumes are served slowly, and a backlog of requests has stalled one for 4.0 s. Failing a link by
the share of late echoes would also act on a saturated network, where [overload.md](overload.md) wants fewer failovers.

## Rejected

| option | reason |
| --- | --- |
| A prepare timeout of a few hundred milliseconds | It still tries candidates one by one, and in a zone outage healthy prepares take that long. |
| Concurrent grants for both members, where the first commit wins | It would remove the hold, but changes a rule that the model checks. Measuring links made the healthy member win anyway. |
| A write as the probe | It would find a disk on which only writes hang. But the log would never be idle, and the store starts its checkpoints and returns space when it is. Left as a stated limit. |
| Refusing a directive to a lagging disk | A disk that is often lagging but never slow would stay with one complete copy. |
| Alternatives with every grant of a non-partner | Under overload every partner lags, so every server would open 16 more links. |

## Wrong guesses

- The plan was one rule that excludes any member that had delayed an attempt. It would have fixed none of
  the three seeds, since their first attempt on each faulty server was already too long.
- Ending "slow" after 1 s also ended the controller's hold-down 9 s sooner, so a disk that hangs every few
  seconds got its volumes back each time. The controller now keeps those 9 s as a probation.
