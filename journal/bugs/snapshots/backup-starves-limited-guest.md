# A backup starved the guest of a volume with a bandwidth limit

**Found by** the model that tested the clients. At 4 MiB/s, a guest got 17 of its 256 writes per second, and one took 13 s.

**Cause.** Since snapshots share their volume's limit, each session waited for the whole shared debt after each request.
They thus alternated per request: one 4 KiB write per 256 KiB read.

**Fix.** A session never waits longer than its equal share of the limit requires. The shares add up to the limit, so the
debt stays bounded.

**Test.** `VolumeThrottleTest.SessionsShareTheLimitEquallyWhateverTheirRequestSizes`.

**Later.** Every open session counted for the shares, so eight idle snapshot connections left the guest a tenth of the limit beside a backup. A session
now counts only until 10 s after its last wait. `VolumeThrottleTest.SporadicSessionsDoNotRaiseTheTotalAboveTheLimit` checks that sessions which come
and go add nothing to the total.
