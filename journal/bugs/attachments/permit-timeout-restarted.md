# A failover restarted the timeout of a handover permit

**Found by** the model that tested the clients. A permit for 6 s admitted a destination after 9 s, which then fenced the writer.

**Cause.** The table had only the duration, which each epoch counted from its own start.

**Fix.** The table has the wall time of the permit, and a new primary subtracts the age. A wrong clock ends the permit early, or at worst restarts it
as before. Ending every timed permit at a failover would need no clock, but a planned move would then fail a migration.

**Cost.** One field, which 0.4.0 ignores.

**Test.** `test_handover_permit_expires_although_the_volume_fails_over`.
