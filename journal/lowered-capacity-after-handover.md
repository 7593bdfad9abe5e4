# A server accepted a capacity below its reservations after a planned stop

**Found by** the model that tested the operator's tools. A write within a volume's size then waited without end.

**Cause.** The check counted only complete members, but the handover at a stop turns each into a retained copy. It was
also skipped during an upgrade, because a store from before 0.3.0 records no capacity.

**Fix.** Every recorded copy with a reservation counts. Without a recorded capacity, the volumes' sizes must fit.
Snapshots are left out there, because earlier releases let them outgrow an unchanged capacity.

**Tests.** `test_lowered_capacity_is_refused_after_a_planned_stop` and
`test_capacity_cannot_be_lowered_below_the_reservations_during_an_upgrade`.
