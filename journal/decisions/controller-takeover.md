# When a standby takes over

## Problem

The stall goal needs a takeover within about 0.5 s, but a leader that is merely slow is silent for as
long. A false takeover is safe, and costly: every server registers again, and the new leader, busy
with that, is the next to be deposed.

## What was tried

The simulated log has a latency of 200 to 700 ms for 120 s (`SlowLogCausesFewTakeovers`).

| rule | result |
| --- | --- |
| 450 ms, doubled for the third and fourth attempt within 20 s | Term 12 in the simulation. With 2,000 real servers on one saturated machine, 13 leader changes while 150,000 volumes were created, and 14 after a heal. |
| Also three times the longest silence that the leader ended by itself | At most term 5 in the simulation |
| Also doubling, up to 14.4 s, for each takeover by a recently deposed process | Ends the churn when every new leader stalls for 4 s (`TakeoversEndWhenEveryNewLeaderStallsAtFirst`) |

The first rule failed because its window expired just when it had worked, and its cap of 1.8 s was
below a starved leader's first silence. Raising the cap for all takeovers would have made a few real
crashes in a row exceed the stall bound. The third rule counts only evidence that a deposed leader was
alive. The last two rules have not been measured on the saturated machine.

The same run moved thousands of unstarted volumes, because a primary that was briefly silent or slow
counted as dead. It must now be absent for 3 s.

## A maximum that history cannot raise

With held faults, seeds 100016405 and 100014163 exceeded the stall bound and 100059438 stalled 3.8 s (on a build
with an unrelated change). The log was fast, but earlier leaders had been cut from it or paused, and had led again
later. The third rule took those returns for overload and remembered them for two minutes. A takeover also ended 19 of
the 48 stalls of 2.5 s or more in 60,000 schedules, most of them at the 3 s maximum of the other rules, which left 2 s for a failover.

No rule can be complete. A standby cannot tell a new leader that stalls for 4 s, which
`TakeoversEndWhenEveryNewLeaderStallsAtFirst` requires it to tolerate in the end, from one that has been paused for good.

| option | outcome |
| --- | --- |
| No overload rule | Rejected on paper: the takeovers in that test never end. |
| A leader that cannot append closes its sessions, and the servers' evidence cancels the long timeout | Rejected on paper. It misses a paused leader, and an overloaded leader's appends time out too. |
| Count a return only if the deposed process saw its own event loop stall | Rejected on paper. Pauses still count, and an overload made of many short iterations may not. |
| A maximum of 1.8 s instead of 3 s, or the new leader's timeout if longer | Taken. A write after the cut of a recently slow leader took 3.2 s before. |
| Returns double the new leader's timeout, which is proportional to the volumes, instead of 450 ms | Taken. Overload by a takeover's own work is plausible in proportion to that work. With a base of 450 ms and the other changes, a write after 8 depositions takes 3.7 s. |
| 5 s of steady appends reset the count, instead of a window of two minutes | Taken. The rule is for takeovers that cause the next one, and a steady leader disproves that. Without the reset, a write after 14 depositions exceeds the bound. |

The five directed tests in `leader_change_test.cpp` now need under 2.5 s. Before, two took 3.2 s and three exceeded the bound.
In the 60,000 held schedules from seed 100,000,000, the stalls of 2.5 s or more that include a takeover after over 2 s
of silence fell from 14 to none. The longest stall that waits for a takeover fell from 3.1 to 2.7 s, not counting
two of about 3 s, unchanged, whose takeover came in the first 0.6 s. Four schedules still fail, as they did before, with no
leader change in the stall.

| cost, simulated | before | after |
| --- | --- | --- |
| `SlowLogTest`: sum of the final terms of 20 runs (limit 100) | 78 | 78 |
| Every new leader of an empty cluster stalls for 4 s: last term, and its start | 8, 15 s | 14, 25 s |

At 150,000 volumes the fourth return gives 4.5 s, where it gave 3.6 s. A leader that is steady for 5 s and then
silent for longer than the maximum is now replaced every time. None of this was measured on a saturated machine.

## Shortening the failover of a zone

The full-load run ([full-scale-runs.md](full-scale-runs.md)) took 1.5 s to elect a leader and 2.5 s to commit. The rules above
caused part of the first figure: etcd's own election looks like a silence that the leader ended, so the
timeout tripled exactly when the leader's zone was lost. The timeout also started only when the last
record became readable, after that election.

| change | commit | reason |
| --- | --- | --- |
| With over 10% of the disks silent: factor 1 instead of 3, and the last record is backdated by up to 300 ms | `60a5220` | The two timeouts overlap. The takeover came 0.67 s after the cut with 108 servers, and 0.80 s with 2,000, both on separate machines. |
| Slow or failed reads double the timeout, unless the servers give evidence | `4e6b286` | Keeps a slow log from causing takeovers |
| Heartbeats say whether the server has a leader; if most have none, factor 0 | `8c672ca` | A killed leader that had been slow was replaced only after three times its longest silence. That is the likely cause of a 3.65 s stall in the `controller-kill` drill. |

`SlowLogCausesFewTakeovers` reached term 6 when an unrelated change shifted the random sequence. Three
quarters of its calls fail, so a leader sometimes steps down by chance. It now bounds the mean of 20 runs
by the same 5 (`e3fe30b`).

### The leader's processor time

The local storm is a drill with 240 real servers and 150,000 volumes of 8 KiB on 12 saturated cores, which
cuts the leader's zone. Each row is one run and includes the rows above it. The changes within a row were
not measured separately, and two runs of one build differ by 0.15 s.

| build | stall of 99% |
| --- | --- |
| Before (two runs) | 2.03, 1.88 s |
| Takeover as above; commit requests batched for 30 ms; empty buddies' views deferred; route pushes paced; announcements spread; prefetching; a heap of huge pages (`60a5220` to `ef5c707`) | 2.82 s |
| The heap populated in advance; prefetches that GCC does not remove (`e4f2706`) | 1.79 s |
| The second and third takeover rules | 1.78 s |
| Cheaper choice of an empty buddy; views only after the commits (`cb0fe5b`, `02f1753`) | 1.73 s |
| One arena for outgoing messages; clients find sessions by hash (`7574a94`, `de79173`) | 1.52 s |

- **The first build was slower**, in its one run. It had two defects: the first use of the 100 MB that a
  failover allocates takes 0.35 s on a virtual machine, and GCC had removed the calls that only prefetched.
- **The 30 ms batch delay put 54 ms into a SIGTERM handover.** Planned commits now skip it (`1da285c`).
- In the fleet simulator (`failover.toml --charge-controller-time`, seeds 1 to 3, alternating), the longest
  stall fell from 1.56, 1.92 and 1.57 s to 1.31, 1.42 and 1.38 s.

### One-way cuts

When a zone can send but not receive, its peers keep hearing it. They noticed only by the 1.4 s wait for a
lease. The figures are the stall of 99% in a shortened `zone-one-way` drill.

| option | stall | outcome |
| --- | --- | --- |
| Neither | 1.53, 1.60, 1.69, 1.84 s | |
| An echo older than 250 ms shortens the 700 ms failure timeout by up to 350 ms (`bd1fce5`) | 1.41, 1.48, 1.52 s | Reverted (`ad27a26`). A peer that had been descheduled for 400 ms had only 150 ms of slack, too little on hosts with stolen processor time. |
| A disk pauses its heartbeats after 500 ms of silence from the peer (`35deb8d`) | 1.29, 1.32, 1.45, 1.46 s | Kept. No timeout is shorter: a delay below 700 ms leaves the peer a gap of at most 600 ms. |

The pause begins only once a heartbeat is unanswered. Otherwise two processes that were paused together
would both wait.

## Two timeouts and one back-off

The rules above had grown to 18 durations and five ways to lengthen one timeout. Most of them guessed, from
the log alone, whether a silence mattered. The servers know: a heartbeat now says whether a request is
unanswered. So the timeout is short (300 ms) exactly when a takeover helps, and long (1.5 s) when it would only
interrupt fills.

| old rule | replacement |
| --- | --- |
| Three times the longest recent silence, with factors for an outage and for lost sessions | The long timeout while nobody waits |
| Doubling for slow reads, and its recovery period | Seven reads must find no record, so the log's own speed sets the clock |
| Backdating by up to 300 ms | A record is dated from the previous read |
| The new leader's timeout, doubling for contention, doubling for returns | One allowance per volume, tripled by each takeover |
| 75 ms per controller index | None: the compare-and-swap picks one standby |

Seven durations remain, and every directed test passes unchanged, except that the one that requires a takeover
within 750 ms now has a waiting server. The health estimator of the links was not used: it lengthens a timeout
after a long delay, and an election in etcd is such a delay just when the timeout must be short.

The cost is that a command, or a lookup by name, waits 1.5 s instead of 0.5 s for a leader that is paused or cut
off while no volume is in trouble. A killed leader closes its sessions, which counts as waiting.

## The leader's time at 10,000 servers

A profile of the controller's callbacks alone was flat, and all cache misses. The largest term was packets: 1.4
per volume. Each figure is one run with 4,000 servers on a machine at two to three times its capacity, so
only the counts are comparable.

| change | packets in 4 s |
| --- | --- |
| Before | 361,000 |
| With the new failure detection, whose waiting members report again after 5 ms | 527,000 |
| A server holds its next batch while reports are unanswered, and the retry delay grows with the number of waiting volumes | 164,000 |

- **Wrong guess:** that the model only lacked the servers' delay of 30 ms after 24 grants. Links now fail one by
  one, so no message had 24 grants. Holding the batch needs no threshold, and costs nothing on an idle leader.
- The simulator paused a busy controller and resumed its events in random order, which was quadratic and unlike
  the event loop. They now run in order. It also lacked the real controller's populated huge pages.
- Planning paused only after the heartbeats had shown an outage, which is now after the failover has begun. It
  follows the rate of commits instead.
- Threads and shards were not built. What remains is spread evenly: a third for applying commits and sending
  views, a quarter for grants, and the rest for packets.

On an idle 32-core virtual machine, 13 runs at once, with real heartbeats and the cut 64 s after creation, the p99 stall was
2.15 to 2.30 s at 10,000 servers, and at 2,000 servers 0.60 to 0.65 s, or 0.82 to 1.01 s with the leader in the
zone. The earlier 5.8 s came from a saturated machine and was not repeated there, so part of the gain is the machine's.

The comparison policies stay selectable on real clusters: `configuration.md` documents them as settings.

## Failure detection that does not wait for a disk

A zone cut that took both leaders stalled volumes for 0.75 to 0.9 s. etcd and the standbys both judged their leader
by a signal that passes through a sync, so both timeouts had to exceed a slow sync.

All figures are from drills on one 32-core virtual machine that was also compiling, with etcd 3.4.23, nine servers on
tmpfs at niceness -10, and etcd's leader moved into the zone that is cut. They are ranges over six runs, in ms after
the cut. Each row from the third includes those above it, except the second. The rows did not alternate.

| change | etcd has a leader | new term | longest stall |
| --- | --- | --- | --- |
| Before | 263-428 | 388-498 | 418-522 |
| Election timeout of 100 ms, heartbeat of 20 ms. Rejected | 94-163 | 320-392 | 349-578 |
| `LeaderWatchdog` requests the election, and reads and appends share a connection | 122-219 | 284-368 | 328-413 |
| The leader sends heartbeats to the standbys, and overdue servers make a takeover urgent | 148-180 | 167-202 | 207-417 |
| Overdue heartbeats are noticed within 25 ms, and reported again after a takeover | 120-175 | 165-195 | 208-344 |
| That report always causes a ping; the probe of the version, below (12 runs) | 111-176 | 151-207 | 173-381 |

| other conditions, alternating: longest stall | before | after |
| --- | --- | --- |
| `jitter_ms = 2.4`, six runs | 553-724 | 360-434 |
| The same without `--probe-at`, four runs | 641-782 | 277-314 |
| ext4 and normal priority, three runs | 543-643 | 340-377 |
| Two cores shared with 12 busy loops, two runs | 533, 675 | 353, 462 |
| 60 servers and 4,500 volumes, three runs | 491-599 | 376-450 |
| Only etcd's leader is in the zone, three runs | 361-757, two false takeovers | 219-294, none |

Registration, reports, grants, prepares, commits and routes together took about 10 ms, so the servers' batching was
left alone. Requests that wait at the cut end at about 200 ms. The rest is the detection on idle links: up to 250 ms
until the heartbeat is overdue, and 150 ms for the ping. `--probe-at` counts a later probe from the cut, and so
reports that time.

### Silent zones

On the 204 servers of the reference run, that build had a leader after 0.30 to 0.34 s, but stalled for 0.85 to
1.45 s. Those machines pause for 100 to 250 ms, which lengthens the adaptive timeouts for a minute. **Wrong guess:**
that the drills above were representative. Pausing each server and controller for 100 and 200 ms before the load
reproduced the tail.

One host's history is the wrong measure when a whole zone stops. The controller now recognizes that, and its
evidence shortens all three timeouts: heartbeats, takeover and links. They were not measured separately.

| longest stall in ms | before | after |
| --- | --- | --- |
| With those pauses and `jitter_ms = 2.4`, four runs side by side | 872-1,159 | 288-376 |
| As in the first table | 173-381 | 163-208 |

A server does not simply accept the controller's verdict, because the zone may be cut only from the controllers. It
still needs an unanswered ping.

**Wrong guess:** that the zone's timeout can be fixed. A zone on one host pauses as a whole, which also aligns its
heartbeats, so pauses below every link's minimum timeout caused failovers. The timeout now follows the delays of the
whole zone. These are the failovers of one idle volume in 400 simulated pauses of its primary's zone, over 20 seeds:

| pause in ms | 60 | 100 | 140 | 200 | 250 |
| --- | --- | --- | --- | --- | --- |
| Fixed | 0 | 64 | 159 | 232 | 396 |
| Adaptive | 0 | 7 | 20 | 23 | 33 |

The first pause that a controller notices can still cause one. With the fixed timeout, the same pauses of the leader or
of all processes, and cuts between the leader and all servers, caused no failover and no takeover.

Three reference runs with that rule stalled for 0.74, 0.97 and 1.57 s:

- In the first two, a leader existed after 0.2 s, and the links had failed by about 0.3 s. All but 10 and 18 of the
  stalls over 0.5 s were probes that count from the cut, probably because an idle volume failed over only on demand.
  The longest others were 0.61 and 0.86 s. With 60 local servers, the figure was 284-562 ms with probes, and 195-238 ms without.
- In the third, the requested candidate did not win, probably because it lacked an uncommitted entry. etcd's own
  timeout then applied. The watchdog now asks the other follower after 50 ms. With syncs of 50 to 150 ms, that
  interrupts the first election, and the stall rose from 1.4-1.5 s to 1.6-1.7 s.
- One of the runs had a requested election before the cut.

### Slow disks

A seccomp filter delayed each sync of every etcd member for 28 s, and one server was cut after 20 s.

| delay in ms | before, three runs | election timeout of 100 ms, one run | after, two runs |
| --- | --- | --- | --- |
| 50-150 | 6 takeovers; stalls of 0.8-1.9 s | None; 1.2 s | None; 0.7, 0.9 s |
| 50-400 | None; 3.4-6.5 s | 9 elections, 2 takeovers; 2.9 s | None; 1.6, 2.6 s |
| 250 | 3 takeovers; 4.5-10 s | No etcd leader until the delay ended | None; 2.6, 3.0 s |

- **The short election timeout livelocks.** A voter syncs before it answers, and the candidate has given up by then.
- Calls that failed after 320 ms discarded the answers of a slow etcd. They now have 1.5 s. This was not measured
  apart from the new takeover rules.
- **Wrong guess:** that etcd's status request needs no disk. It waits for the database's commit, so the first watchdog
  caused an election when the delay began, and was then inactive. The second probe now asks for `/version`.
- With delays of 50 to 150 ms, the zone cut stalls for 1.4 to 1.5 s, against 1.5 and 1.6 s before.
- The runs at normal priority had no election or takeover before the cut, in 3 minutes for each build.

### Lost probes

The second probe first needed a new connection, because the failed one had closed its own. That takes three round trips,
so one lost segment could depose a healthy leader. Each figure is one run with three control hosts in network
namespaces, on a busy machine.

| requested elections | round trip of 20 ms, 0.3% loss, 120 s | 2 ms, 1% loss, 90 s |
| --- | --- | --- |
| A new connection | 15 | 6 |
| No election if a later read or append has succeeded. Rejected | 12 | 0 |
| A spare connection that is already open | 0 | 0 |

### Costs and rejected options

- The three idle etcd members use 40% of a core instead of 29%, in one run each.
- The watchdog uses etcd's peer protocol. It was tested only with 3.4.23. If a member refuses the message, its own
  timeout applies.
- A leader that still sends heartbeats but cannot append is replaced after 0.7 s instead of 0.37 s.
- Keeping the two leaders in different zones leaves etcd's election of 300 to 600 ms, as the last row of the second
  table shows.
- The back-off exceeded the stall bound after several takeovers in a row, until it was [limited](stall-conditions.md).

### Defects that a new random sequence exposed

The heartbeats changed every simulated run, and tests that had passed by chance failed. A server ignored the report of
an overdue peer whose last echo was under 150 ms old. An idle spare disk was probed every second, so its hang could be
reported after the failover had chosen it. The test of the load warning needed primaries that happened to be balanced.
