# etcd files that were overwritten in place were proven, and unsafe versions ran

## Symptom

The project's own reviews listed both. A test then showed a member starting at once from an old database and
write-ahead log that had been written over its current ones.

## Cause

The fingerprint's anchor changes only if the whole directory is copied back. The version check compared only the
major and the minor number.

## Fix

The last segment of the write-ahead log must end in the unwritten extent that etcd preallocated, which a copy does
not reproduce. The launcher refuses etcd 3.5.0 to 3.5.2. A virtual machine that is rolled back with its memory, and
a tool that writes back only changed blocks, still pass: nothing on that machine differs.

The fingerprint was later removed: see [etcd-reverted-blocks-proven.md](etcd-reverted-blocks-proven.md).

## Test

`test_files_overwritten_in_place_are_not_proven` in `tests/test_etcd_damage.py`, and
`MemberLauncherTest.UnsupportedVersionChangesNeitherDiskNorMembership`.
