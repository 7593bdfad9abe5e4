# Restarting an etcd member whose disk may be old

## Problem

Raft assumes durable disks. With etcd 3.4, a member that returns with an empty or old disk either
panics ("tocommit out of range") or, when the leader is down and the third member lags, helps to
elect a leader that lacks an acknowledged entry. An old disk is valid in every way that the member
can check by reading it.

## Options

| option | outcome |
| --- | --- |
| Start etcd as it is, and let the controllers refuse a log that is behind what they have seen | Detects the loss but does not prevent it: the new leader overwrites the last good copy. Kept only as a second defence. |
| Compare the disk with the leader's recorded progress | Needs a leader, so it misses the dangerous case. Says nothing of forgotten votes or a damaged database. Not built. |
| Ask the controllers for evidence | The one that knows the newest entry usually shares a zone with the lost etcd leader. Not built. |
| With a healthy majority, always rejoin under a new identity | Chosen. One path covers intact, old, empty, damaged and moved members. It costs a copy of the database at each restart. |
| Without one, wait for all members and start the most recent logs first | Chosen. Safe with one bad disk, and a whole-cluster restart needs no operator. |
| The same, but start all three once all have answered | Wrong: the old and the lagging member could still win the election. Only a bare majority may start. |
| Fingerprint the directory, and start at once if it is the same | Added, and later removed ([etcd-reverted-blocks-proven.md](../bugs/etcd/etcd-reverted-blocks-proven.md)). Without it, killing one member while another's zone is away would stop the control plane until that zone returned. |

A member with a proven disk must advertise itself as running while it is still in the launcher.
Otherwise an old disk could rank above it, start, and be joined by it.

## Starting without an unreachable member

Version 0.2.0 also started an unproven member beside one running member, if the servers' heartbeats
showed that no later record had taken effect ([restart-proofs.md](restart-proofs.md) has the argument). The argument
considered only the reconfigurations of volumes that the controller already knew. With one old disk,
three cases on real processes broke it:

| record that the old disk lacked | result |
| --- | --- |
| A volume's creation, with both members absent | The written volume did not exist. When its members returned, no controller could lead. |
| The registration of servers that returned for a second | Their intact stores counted as forked and were quarantined: 81 of 120 volumes had one copy. |
| Only idle records | The controllers that had seen them could never lead, while the verdict was healthy. |

The third case shows that no evidence from the reachable servers can suffice: every lost record
matters to whoever has seen it, and that may be anyone in the absent zone. So the proof was removed
instead of being modelled. The cost is that the reboot of a control host during a zone outage stops
failovers until an operator acts.

| option for the operator | outcome |
| --- | --- |
| `buddy etcd --trust-disk` on each host | Removed. It needed a start outside the unit on up to two hosts, and a flag left in a unit would cover every later start. It also skipped the comparison of the logs when every member answered. |
| `buddy vouch` connects to the launchers | The administrator's file has neither etcd's addresses nor its TLS key. |
| The launchers connect to the controllers | An etcd member's file need not have the cluster key. |
| The controllers, which already poll each member's client port, find the launcher there | Chosen. It needs no new key or address, and the same poll carries the reason for waiting. |

## What failed

- **`--force-new-cluster` lost an acknowledged record.** After a sole survivor rebuilt the cluster,
  both new members served a linearizable read without the last record, while the survivor still had
  it. etcd drops the log entries after its persisted commit index, which it writes lazily; the
  survivor's database had already applied the entry. The launcher now first appends a hard state
  that commits the whole log.
- **No disk was ever proven** in the first version. The fingerprint included the change time of
  etcd's own directory, which etcd changes at each start. The test of two members restarting
  without the third found it.
- **Two members joining a sole survivor at once** made one exit in 1 of 12 runs, because the member
  list had changed between its addition and its start. Launchers now join in order of name.
- **One certificate for every host** was the first plan. etcd verifies a peer's certificate against
  the address that it dials, so each launcher issues its own from the shared authority.

## Failover time

Time from pausing the leader, which the client prefers, to the next successful append; loopback, on
a busy 32-vCPU virtual machine; election timeout 300 ms. A proposal that a follower has forwarded to
the dead leader is never answered, so the client must repeat it.

| client | runs | median | maximum |
| --- | --- | --- | --- |
| repeats every 80 ms; each 320 ms call starts at the same member | 16 | 461 ms | 743 ms |
| repeats every 60 ms; a failed call moves on to the next member | 100 | 400 ms | 580 ms |

In the first version, the last attempt of one call and the first of the next both went to the dead
member, leaving 160 ms without a useful attempt. The two changes were measured only together.
