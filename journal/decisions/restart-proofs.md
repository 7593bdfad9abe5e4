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

## The server's proof was removed

An audit of 0.2.0 reproduced three more holes, none of which 91,000 random schedules had found. We then put the
proof into `models/old_disk.pml` (`RESTART_PROOF`) with the audit's three repairs as options.

| counterexample | repair | states until Spin finds it, with the other two repairs |
| --- | --- | --- |
| A duplicate is proven while the original pair goes on serving | The client accepts nothing more from that epoch | 6,258 |
| The diverged copy is released while it is the only intact one | Retain it | 5,808 |
| A drain's fill skips a block whose overwrite the old disk lost | Void that epoch's fills | 323,190 |

With all three repairs the model still failed, after 5.4 million states: a delayed prepare lowers the diverged copy's
watermark, so it passes the check. Comparing block versions closes that, and exposed three more, one per choice of the
faulty disk:

- The absent buddy was being filled. It has the overwrite only in its tail, so it passes the check, drops the tail, and lacks the block.
- The delayed prepare arrives after the check, and applies the lost entry.
- The proven member is itself being filled by the old pair, which commits the overwrite after the proof.

They share one cause: fills and prepares assume that a *committed* entry is never lost, and the client can only testify
to *acknowledged* ones. We stopped repairing, and removed the proof. An attach no longer ends its epoch.

Today's rules pass. The largest runs had 1 write, 2 grants, 1 fill, 1 release and 1 further restart, with 33 to 37
million states for each faulty disk. With the buddy's disk faulty, 3 grants with a fill (8.8 million) and 3 grants with
2 writes (11.6 million) passed too. The model's one false alarm came from sending views to a process that a duplicate
had replaced, which is now a removed rule. Three rules have no counterexample even with 3 grants: recorded positions at
a commit, grants voided by a restart, and the fence of a fill's source. Other rules cover for them within these bounds.

Those larger runs used hash compaction. We first chose it for CI too, but it missed up to 0.8% of the states of an exact
search, so `scripts/check-model` stores whole states.

## Vouching

The operator knows what no process can: whether a disk was restored. `buddy vouch` sets one flag on the disk's record,
which the next registration clears. The leader then treats that process like one that has not restarted, so servers
need no new state. A true vouch is part of the model.

A false vouch has every hole of the proof, and loses acknowledged writes besides. The rules for it only limit damage.

| option for a diverged copy | outcome |
| --- | --- |
| Release it at once, as 0.2.0 did | Loses the volume if the old disk then fails. |
| Use it if nothing else covers the history, as 0.2.0 did | Its versions can exceed the volume's sequence, so it would ignore later writes to those blocks. |
| Keep its record with a flag | Every user of coverage would need to know the flag. |
| Erase its record, and delay the deletion until both members are complete | Taken. The planner sees a single copy and makes an urgent full copy. |
| Continue the volume after a large gap in the sequences, so that no version is reused | Not built. It might allow a merge, but it does not help the logs of 0.2.0. |

Still open after a false vouch: the three counterexamples in the list above. No command turns a retained diverged copy
back into a volume.

At first, lost writes were reported only if the partner had applied them, and its copy was deleted once the pair was complete. A
watermark becomes durable up to a second after its acknowledgement, so a power loss hid the most recent writes.

| option for tail entries beyond the vouched log | outcome |
| --- | --- |
| Sync the watermark before each acknowledgement | Exact only if both members do it, which costs every write a second round trip and sync. |
| Treat the copy as diverged | After a true vouch under load, busy volumes would need full copies, and lose an intact copy meanwhile. |
| Leave the copy unused until the operator confirms | A true vouch would no longer heal by itself. |
| Save the tail in a file, warn, and rejoin | Taken. A true vouch under load can raise the warning too. |

A diverged copy now stays until `volume confirm`. Its server takes no new copy of that volume until then, even as the only spare.

Random schedules with true vouches found one more defect, in 2 of the first 1,000. Views omitted an unchecked copy, so a
restore of the control plane forgot it and left one copy of the history. Views now carry it with its limit.
