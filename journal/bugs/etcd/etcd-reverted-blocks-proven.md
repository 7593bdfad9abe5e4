# An etcd member whose blocks were reverted counted as current

## Symptom

The project's own reviews listed it. A test wrote older blocks over a stopped member's database and write-ahead log.
The member started at once, so it could form a majority with a lagging one and lose committed records.

## Cause

A fingerprint of boot ID, mount, inodes and change times "proved" that the disk was current. A write of old blocks
changes the same metadata as etcd's own writes. It was the third rollback that passed, after files that were
overwritten in place and btrfs snapshots.

## Fix

The fingerprint is gone, and every valid disk may be old. It had been used only without a reboot, and only if the
other members could not commit:

| situation without a reboot | now |
| --- | --- |
| The others can commit | Rejoins, as before |
| All members restart | They start in the order of their logs, as after a power loss. The last one rejoins |
| One restarts while another is unreachable | Waits for that member or `buddy vouch`. There is no failover meanwhile |
| One restarts while both others run but cannot commit | Waits until they can, or until one is stopped and an operator vouches |

The last two rows are the cost. Launchers still understand `kProven` from an earlier release during an upgrade.

## Rejected options

- A narrower proof, such as a hash of the files at a clean stop, is stored on the disk that is rolled back, or on a
  tmpfs. The latter covers no crash, and a planned restart can wait for the absent member.
- A virtual machine that is resumed from a snapshot with its memory never runs the launcher. That limit remains, and
  has no test.

## Test

`test_files_with_reverted_blocks_are_not_proven` and `MemberLauncherTest.MemberRestartsWithoutTheThirdOnlyIfVouched`.
`test_etcd_restarts_without_the_first_nameserver` relied on the proof, and now vouches.
