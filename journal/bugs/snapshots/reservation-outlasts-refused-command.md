# A refused deletion stalled the guest of a primary without a controller

**Found by** the model that tested the operator's tools. A primary reached its buddy and its client, but no controller. `volume delete --force`
was refused because of a snapshot, and the guest's requests then waited for up to `server_wait_seconds`.

**Cause.** Only a view from the leader ends a reservation. The primary refused requests with a status after which a client asks for no handover.

**Fix.** A primary without a control session refuses as unavailable, unless a rollback is running. The client then asks the buddy to take over,
which has the view.

**What stays open.** A rollback or a snapshot of such a volume still waits, because no client's request is refused for it. The leader would have
to hand over a volume whose primary has an undelivered lineage.

**Cost.** A reservation that is in force during an outage of the control plane makes its clients ask for a handover.

**Test.** `test_refused_deletion_does_not_stall_a_disconnected_primary`.
