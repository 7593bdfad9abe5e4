# A vhost-user guest that migrated before it had seen a resize kept its old size

**Found by** the model that tested the clients, with Linux 6.1 in QEMU 7.2.

**Cause.** The gateway announces a size until the front end has read it. The destination's QEMU reads it at its start, without an interrupt for the guest.

**Fix, in part.** A queue that starts at a nonzero index, on a connection that has stopped none, belongs to a guest from another front end. The gateway then
announces the size once.

**Still open with QEMU 7.2.** It interrupts the guest only if the size differs from the one that it has read. A later QEMU has dropped that comparison, but none
has been run. The only way past it is to give the destination a false size at first. A guest that migrates during its boot would see that size, so it was rejected.

**Tests.** `test_size_is_announced_to_a_guest_from_another_front_end`, which fails on 0.4.0, and the expected failure
`test_guest_learns_of_a_resize_during_its_migration`.
