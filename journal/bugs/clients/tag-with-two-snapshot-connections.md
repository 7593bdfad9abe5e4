# A tag could not get a remote backup past a refusal

## Symptom

The model that tested snapshots let a backup fail over TCP, and used the snapshot's name again. The gateway then refused
untagged backups and advised a tag, which allowed only one of the program's two connections.

## Cause

A tag had one connection to every export, although that rule only protects against delayed writes.

## Fix

A tag may have several connections to a snapshot. The untagged client stays refused, because it may be the earlier
snapshot's reader.

## Test

`test_tag_has_several_connections_to_a_snapshot`.
