# A server accepted a capacity below its reservations after a planned stop

**Found by** the model that tested the operator's tools. A write within a volume's size then waited without end.

**Cause.** The check counted only complete members, but the handover at a stop turns each into a retained copy. It was
also skipped during an upgrade, because a store from before 0.3.0 records no capacity.

**Fix.** Every recorded copy with a reservation counts (`test_lowered_capacity_is_refused_after_a_planned_stop`).

**Undone.** The check also ran on stores without a recorded capacity. The model that tested this change showed that it then
refused a plain upgrade: those views do not mark temporary buddies, which counted at their volumes' sizes
(`test_upgraded_servers_start_with_an_unchanged_capacity`).

**Second fix.** For such a store the leader makes the check, because it knows the earlier capacity and the reservations. It
refuses the registration if the new capacity is below both, so an unchanged one is never refused: 0.2.0 reports the same
usable bytes at 128 MiB, 1 GiB and 100 GiB. Other stores stay with their server's check, because a backup's reservations can be
outdated. `test_capacity_cannot_be_lowered_below_the_reservations_during_an_upgrade` failed without it.
