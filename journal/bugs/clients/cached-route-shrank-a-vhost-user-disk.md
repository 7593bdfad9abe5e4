# A cached route shrank a vhost-user disk

**Found by** the model that tested the clients. A gateway was cut off from the controllers during `volume resize --reconnect`, and its guest wrote to the new range.
After a restart, it reported the old size, and a read of that data failed.

**Cause.** The primary's notice had raised the session's size, but not the cached route's. The next process took its size from that route alone, and overwrote the
larger one in the socket's record.

**Fix.** Every attachment result has the primary's size, and raises the session's. No request runs before such a result, over NBD either. Until then a socket keeps
its stored size. A standby's route no longer lowers the cached size within an epoch. Storing the notice in the cache would have been simpler, but misses every gateway
that got no notice, such as a migration's destination.

**Cost.** One protobuf field, which 0.4.0 ignores. The fix needs no finalization, but an upgraded primary. With an earlier one, the size stays right, and requests
to the new range still fail until a controller answers. A disk still shrinks if a restore undoes a resize that had reached no server.

**Test.** `test_cached_route_from_before_a_resize_does_not_shrink_the_disk`, which fails on 0.4.0.
