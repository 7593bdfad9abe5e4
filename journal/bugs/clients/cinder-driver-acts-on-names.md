# The Cinder driver deletes and detaches by name

**Found by** the model that tested outside contracts. After Cinder had rescheduled a failed creation, the driver deleted the volume that a VM had
meanwhile written. A delayed `terminate_connection` fenced a later attachment of the same host. Both needed a delayed call, and the driver's client made
those likely: concurrent calls shared one cycle of URLs, so the second failure moved everybody back to a dead API daemon.

**Cause.** The driver assumed that Cinder never uses a name again. But Cinder runs the cleanup of a failed creation concurrently with the next attempt,
and an attachment's name depends only on its host.

**Fix.**

- Creations return the id as `provider_id`, and `initialize_connection` adds the attachment's id to the connector, which Cinder stores afterwards.
  Deletions act only on that id. `connection_info` was rejected as the place, because Cinder does not store it if its RPC times out.
- An id is not enough for the cleanup: the next attempt's `PUT` adopts the volume of the failed one, with the same id. Cinder clears `volume.host`
  before that cleanup, so the driver only notes the volume, and deletes it once Cinder's record is gone. Letting each attempt delete and recreate the
  volume was rejected, because a repeated creation would then delete a volume in use.
- Cinder's attachments at one host share one of Buddy's. A lock per volume and host keeps a new one from adopting an attachment whose deletion is under way.
- The model that tested this fix deleted a host's two attachments concurrently, and each call counted the other's record, so nobody was fenced. Each
  connector now has its own random id, and a termination marks its record (`test_concurrent_detaches_of_one_host_fence_it`).
- It also detached just after the same host's next attach had left the lock, and before Cinder had stored that connector. A detach now waits for the
  host's last connector to appear (`test_detach_spares_a_concurrent_attachment_of_its_host`).
- Each call walks the URLs by itself, and moves the common start only away from the URL that failed. A connect gets 10 s instead of 45 s.

**Cost.** A repeated detach waits for the delayed one. A volume that no attempt adopts stays if `cinder-volume` restarts before Cinder deletes its record.
Objects from before 0.5.0 have no stored id, and keep the lock and the rule for the cleanup.

**Tests.** `tests/openstack/test_cinder_faults.py` runs Cinder's own services, and `tests/test_cinder_backend.py` runs in CI. The tests of these bugs failed on
22e8773c. The finder's script for the detach calls `Backend` below the lock and without an id, and so still fails; the two tests replace it.

**Refuted.** "A mistaken attach fences the running VM": Cinder refuses a second VM's attachment before it calls the driver
(`test_attachment_of_a_second_vm_is_refused`). The older action `os-initialize_connection` has no such check, and creates a successor as documented.
