# A server accepted a capacity below its reservations after a planned stop

**Found by** the model that tested the operator's tools. A write within a volume's size then waited without end.

**Cause.** The check counted only complete members, but the handover at a stop turns each into a retained copy. It was
also skipped during an upgrade, because a store from before 0.3.0 records no capacity.

**Fix.** Every recorded copy with a reservation counts (`test_lowered_capacity_is_refused_after_a_planned_stop`).

**Undone.** The check also ran on stores without a recorded capacity. The model that tested this change showed that it then
refused a plain upgrade: those views do not mark temporary buddies, which counted at their volumes' sizes
(`test_upgraded_servers_start_with_an_unchanged_capacity`).

**Open.** `test_capacity_cannot_be_lowered_below_the_reservations_during_an_upgrade`. The leader knows both the earlier
capacity and the reservations, so it could refuse the registration. That was not tried.
