# Standbys that could not lead counted as up

**Found by** the model that tested the operator's tools. With a damaged `log_position` or a wrong certificate authority
on both standbys, the verdict was `healthy` until the leader stopped.

**Cause.** A controller reported itself as impaired only for a rolled-back log.

**Fix.** It also reports an unreadable position file, and reads of the log that have failed for 5 s. The verdict has the
finding `controllers_impaired` for those.

**Test.** `test_standby_with_a_damaged_position_file_is_reported`, which failed without the fix.
