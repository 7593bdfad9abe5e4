# An etcd member that resumes from an old memory image votes with its old log

The project's own reviews listed it without a test. The tests start etcd on an old copy of its directory without the
launcher, beside a lagging member, while the third member and every controller that saw the later records are down.

**Result.** The two elect a leader with the short log. The servers have stored a later position, so both controllers log
`control_log_rolled_back` and refuse to lead. `--sole-survivor` on the third member recovers every record.

**What remains.** While those servers are unreachable too, a controller serves the short log, and `volume list` omits a
volume. The refusal begins when a server returns.

**Why no fix is possible.** Every reachable process, with its memory and disk, is then in a state that it also has if
the first host failed before the records were written, and the second was paused. In that history the two members must
continue, or the control plane would not survive one host's failure after a pause. A jump of the clock or a hypervisor's
generation identifier reaches a process only after etcd has resumed, and not on every hypervisor.

**Tests.** `test_log_of_a_member_with_old_memory_is_refused`, and the expected failure
`test_log_of_a_member_with_old_memory_is_refused_without_servers`.

## Commands and names wait for a verified log

The test without servers now passes. `LogVerifier` holds commands and names, and failovers continue.

**The proposal** was to wait, after a takeover, until half of the servers have reported their position. Checking it found four gaps:

| gap | change |
| --- | --- |
| A quorum proves something only if it intersects the servers that saw the record. A server learned positions only from messages that it was sent, so after a resize only the two members were witnesses, and any half without them passed. `IdleServersRevealTheRollback` shows that | The announcement that each connection gets every second carries the log's index. Servers keep it in memory, and store it with their next save, so idle disks stay idle |
| An image of the leader resumes in its old term, without a takeover | The rule is evaluated for each answer, from the present connections, and keeps no state per term |
| Servers alone would block every command in an outage of most servers, including the removal that ends it | All controllers together also suffice. `confirm-names --all` is the operator's way out |
| A first draft let standbys report the term that they had verified. Both histories can have that term | They report their position, with its nonce |

**Rejected on paper.**

- Acknowledging a command only once most servers have stored its position. That closes the last 1.2 s, but costs about 1,000 synchronous
  writes per command among 2,000 servers. With two servers, one of the two quorums must be both.
- Holding failovers too. It would turn a loss that needs a memory snapshot into a stall in every outage of a controller and most servers.

**Cost.** With a controller and more than half of the disks absent, opens and commands wait. With half or fewer, they wait only for the
registrations that follow any takeover. docs/limits.md has what remains, with the proof.

## The proof checked again

The model that reopened the accepted losses found two gaps in the proof. Its second history also lacks every server that has seen the record, so it
shows only that a fix contradicts the stall bound. It needs no more than one zone's outage only if the servers are in two zones. And it says
nothing about commands, which the stall bound does not cover. The manual now says both, and the rest is a known issue.

**Failed attempt.** Commands, names and failovers waited for every controller or for more than half of the disks. Both expected failures of
`LogRollbackTest` then passed. But `UnverifiedLogServesFailoversAndTrustsTheOperator` and `HalfOfTheDisksVerifyTheLogWithoutOneController` failed: the
outage of a zone with a controller and most disks stops every failover. It is also incomplete, because among more servers a majority can lack the
record. It was undone.

**Not tried.** The complete form also holds each commit and each command until a majority of the servers has stored its position, and counts zones
instead of disks. It could apply only to clusters with servers in three zones.
