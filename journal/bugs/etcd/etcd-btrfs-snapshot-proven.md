# A btrfs snapshot of an etcd disk counted as proven

## Symptom

The model that tested the operator's tools replaced a member's subvolume with its snapshot. The member started at
once, and formed a majority with a lagging one.

## Cause

A snapshot keeps the inode numbers and change times of the fingerprint, and replaces a subvolume without a remount.

## Fix

Only ext4, XFS, tmpfs and overlayfs prove a disk. Elsewhere a restarted member waits for both others or for `buddy
vouch`, unless they can commit.

## Rejected options

Adding the subvolume's identity would miss a rollback in place, as ZFS does it, and a restored btrfs image whose new
mount gets the old mount's number.

The fingerprint was later removed: see [etcd-reverted-blocks-proven.md](etcd-reverted-blocks-proven.md).

## Test

`test_btrfs_snapshot_is_not_proven` in `tests/test_etcd_damage.py`.
