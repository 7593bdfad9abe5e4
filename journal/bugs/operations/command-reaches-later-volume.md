# A slow command reached a later volume of the same name

**Found by** reading which steps of a command look up a name without the volume's id.

**Cause.** A deletion or a rollback checked the id at the leader, but then reserved whichever volume had the name. The leader refused
the request, and the later volume's guest stalled until the reservation expired: 8.9 s in the test. The API had the same gap although its
requests carry the id, and so had `reconnect`. A `volume resize` that waited for a move, which can take hours, polled by name and then
grew the later volume, which cannot be undone.

**Fix.** The client compares the route's id before it sends a reservation or a reconnect request. A command that waits for a move
expects the id of its first reply from then on.

**Tests.** `test_delayed_deletion_does_not_reserve_a_later_volume` and `test_waiting_resize_does_not_grow_a_later_volume`.
