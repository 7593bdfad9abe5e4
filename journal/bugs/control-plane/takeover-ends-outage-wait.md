# A change of leader ended the wait of a mass outage

**Found by** the model that tested the control plane. A zone had been absent for longer than `server_wait_seconds` when the leader
stopped. Its successor started a full copy of each of that zone's volumes, long before `outage_wait_seconds`.

**Cause.** A new planner looks for a mass outage before it has classified any disk, so it finds none. It then expires the absent
disks by the standby's own absence times, and expired disks do not count toward a mass outage.

**Fix.** In a term's first check, an absent disk counts unless `outage_wait_seconds` have passed, or the log shows that its wait has
ended.

**Test.** `test_new_leader_starts_no_full_copy_during_a_mass_outage`.
