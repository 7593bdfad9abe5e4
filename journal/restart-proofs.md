# Restarts during an outage

## Problem

A restarted disk may be an old copy, so it waited for the one peer that could expose that. With a zone down,
a restart of all servers stopped 400 of 600 volumes, and the reboot of a second control host stopped the
control plane, until the zone returned.

## An etcd member

Member 1 is unreachable, member 2 has rebooted, and member 3 runs. The danger is a record that members 1 and
2 committed while 3 was cut off, and that 2 has since lost. Member 3 cannot tell that from a plain reboot.

| option | outcome |
| --- | --- |
| Start if the log is as long as member 3's | Necessary, but it only dates the disk to the last contact. |
| Also rely on the servers' stored positions, which stop a leader whose log lacks them | Not a proof. The only witness of a commit may be its new primary, in the absent zone. |
| Remove the absent member, so that every commit needs members 2 and 3 | A proof. But if member 2 then fails and member 1 returns, nothing has a majority. That is likelier than a rollback. |
| Require that both members of every volume, or neither, report their position | Taken. Only a member can commit, so this covers every record that took effect. After a failover the absent zone holds no membership, so the condition is usually met. |

A server reports the position only without a session, so no view can still be on its way, and only the last
one that came with a view, a release or a term: any later one may be an idle record that no standby has read.
Reboots of both remaining hosts have no proof, since no controller then has a state to compare.

## A server

Heartbeats record a store's position, so only the last moments before a crash can be rolled back unseen.
The attached client saw exactly those. Each reply now carries the watermark, and a restarted member asks the
client for the highest. The idea is one comparison, but it had three holes.

| hole | closed by |
| --- | --- |
| The client may have been replaced in those moments, and the rolled-back log still names it. | An attach ends its epoch, so its commit records both positions. That also proves a detached volume without any client. It costs one reconfiguration per attach. A handover pays at the permit, so that the destination's first write still needs no control plane. |
| The absent primary's acknowledgement may still be on its way. | The client abandons every attempt before it answers. |
| The absent member may have *committed* a write that no client saw acknowledged. The new history reuses its sequence, and the replay would leave that block wrong for good. | The commit records where the proven log ended. The absent copy is unusable until its watermark has been compared with that, and is discarded if it is higher. |

Rejected for the third: an upper bound from the client's unanswered writes. After a power loss nearly every
busy volume has some. Seed 878 found a fourth hole: a damaged tail entry moves `start_sequence` past the
watermark, which only the partner's log justifies. Such a log is never proven.

A volume with a snapshot is never proven: taking one, or rolling back to it, appends entries that no client
sees. Ending the epoch there too would lift that limit.

That was not enough. The independent check rolled a volume back, deleted the snapshot, and restarted the buddy alone from
an older copy of its store. No snapshot remained, so the log counted as proven, and the acknowledged rollback was reverted.
Any change of the lineage within the epoch now prevents the proof.

Not built: recording a clean stop. It would add only volumes whose client has ended without a detach.

`two_zone_reboots` is not a matter of proof. Its volumes lose their primary while the buddy has a gap, and wait
for that gap at the scenario's budget.
