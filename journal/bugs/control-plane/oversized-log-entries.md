# An entry above 512 KiB aborted every controller

**Found by** the models that tested the limits and the keys' rights.

**How it showed.** `check failed: bytes.size() <= kMaxLogRecordBytes`, on each controller in turn:

| trigger | entry |
| --- | --- |
| The restore of a backup with 3,500 keys | All keys |
| A new cell after 3,700 revocations | All revocations |
| One damaged batch on a server with 60,000 copies | The disk with its truncated volumes |
| A snapshot request with an unknown field of 600 KiB | The lineage |

A backup above 1 GiB was written, but refused by the command and by the controller. Reading the producers found more of the kind:
`confirm-names --all`, a restore or a sole survivor after an earlier restore had recovered about 20,000 scattered volumes, a server's
mount point, one copy's damage report, and a snapshot whose first record exceeds protobuf's 2 GiB.

**Cause.** `RecordQueue` took any entry, and each of about 50 producers had to know the record's limit. Two did.

**Fix.** The queue takes any size, so no producer can reach the check.

- It stores a larger entry as fragments, and the state applies it with the last one. A takeover discards an incomplete entry, and no snapshot
  begins within one. Keys merge one by one, so they are split into ordinary entries instead.
- It discards unknown fields, which replaces four such calls.
- A restore of the log's own state must be in the takeover's record. If its ranges do not fit, `repeat_restore` derives them from the state.
- The mount point, the truncated copies, revocations of unrecorded names and the reuse of a revoked name get bounds at their admission.
- The controller decodes a backup chunk by chunk, and logs 10,000 volumes at a time. The limit is etcd's quota.

**Options rejected on paper.** A second entry for further truncated volumes is not atomic: a leader that fails between the two has accepted the
process without them. A larger record only moves the limit. Refusing the dense server until `upgrade finalize` keeps the rules for a release to the
letter, but stops its volumes if their partners have lost power too.

**Cost.** Two new entries. They are written before finalization too, but only where 0.4.0 aborts. Its controllers stop at them, so the leader writes a
snapshot at once, from which they continue. If every controller of 0.5.0 fails before that, none leads until one returns.

**Wrong guess.** The unit tests passed with the controller's limit raised. The real command then refused the file, because `read_file` has its own.

**Left.** Nothing bounds the sum of all records. A cell's state above about half of etcd's quota cannot be stored as a snapshot.

**Tests.** `LargeEntryTest`, and `tests/test_oversized_records.py`, which failed before. Its restore of 1.7 million volumes and 1.13 GB passes in
128 s with one control host, on four cores of a busy machine.
