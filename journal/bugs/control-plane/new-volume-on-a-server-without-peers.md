# A new volume never started on a primary that reached no other server

**Found by** the model that tested the operator's tools. One of four servers reached the controllers, but no other server. Every fourth new
volume stayed unavailable until the heal, and that server's drain never ended.

**Cause.** Only the primary starts a volume, and the leader moved an unstarted one only if that disk was absent, failed or full.

**Fix.** The leader also moves it once the primary has reported an unreachable buddy for 3 s, and gives the primary's role to another disk.
The time since the creation alone would be wrong, because a large batch starts slowly.

**Cost.** None. Such a creation takes a few seconds longer than others.

**Test.** `test_new_volumes_start_beside_a_server_without_peers`.
