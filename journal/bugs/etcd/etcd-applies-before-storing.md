# A crash made an intact etcd disk count as damaged

**Found by** the model that tested the control plane, from the code: `consistent_index` might lie beyond the end of the
write-ahead log after a power loss.

**Reproduction.** `strace` delayed each write to one member's log by 400 ms, and to the others' by 1 or 150 ms. All members
got SIGKILL under load, which loses the delayed writes as a power loss would.

| etcd | members | crashes | with one refused disk | with more |
| --- | --- | --- | --- | --- |
| 3.4.16 | 1 | 1 | 1 | |
| 3.4.16 | 3 | 12 | 7 | 0 |
| 3.4.23 | 1 | 12 | 0 | |
| 3.4.23 | 3 | 12 | 0 | 0 |

**Cause.** Before 3.4.21 and 3.5.5, etcd applies a committed entry while it stores it. That affects a single member, which
also loses acknowledged entries, and a lagging follower. The guess that all three could be refused was wrong: an entry
that one member lacks is committed only once both others have stored it.

**Fix.** The launcher refuses those releases, which include all that it refused for other reasons. 3.5.5 is from etcd's
changelog, because no build of 3.5 was available. Accepting an index beyond the log was rejected on paper, because damage
looks the same, and makes etcd skip entries.

**Test.** `MemberLauncherTest.UnsupportedVersionChangesNeitherDiskNorMembership`.
