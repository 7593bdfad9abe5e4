# A large damage report aborted every controller

**Found by** the model that tested the contracts. 800 volumes with 64 snapshots and one damaged block each made a
report above the 512 KiB of a log record. The server repeated it to each new leader.

**Cause.** A disk's whole report was one log entry.

**Fix.** It is split into entries that each replace one range of volumes. Plain continuation entries would have left
damaged copies looking intact if the leader failed between two records.

**Test.** `MessageSizeTest.DamageReportAboveTheRecordLimitIsRecordedAndReplaced`.
