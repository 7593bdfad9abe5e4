# A read-only key blocked every leader

**Found by** the model that tested limited keys.

**How it showed.** 8,000 pipelined `list_volumes` requests blocked each leader in turn for 19 s, and a failover waited as long.

**Cause.** `AdminService` ran all waiting calls in one callback, from one queue for all keys, also after their caller had gone.
The same mistake was in other places: a confined gateway's 30-byte listing scans all volumes, the repetitions of a denied name
were counted without a bound, and subscriptions were bounded per connection only.

**Fix.** Each key has its own queue, of which one call runs per loop iteration. `KeyThrottle` limits the rate of the frames of
each key that cannot use every volume, over all of its connections, and counts the entries of route requests and the volumes that
a listing visits. Deferred lookups are bounded with their repetitions, and subscriptions per key. A primary queues at most 32
attachment changes of one such key, because a refusal waits for the buddy's confirmation in the queue that writes need.

**Wrong guess.** Pausing the connection seemed enough. A paused channel still delivers the frames of the chunk that it has read,
which are thousands, so the throttle holds frames itself.

**Cost.** One key's calls no longer share a loop iteration. Keys that may use every volume are not throttled, because a whole
fleet may share one, and they can destroy all data anyway.

**Test.** `test_list_requests_delay_no_failover`, `test_key_without_a_right_cannot_fill_the_queue_of_a_volume`, and in
`KeyRightsTest`: `FloodOfOneKeyIsSpreadOverTimeAndDelaysNoOtherKey`,
`ListingsCountTheSkippedVolumes`, `RepeatedLookupsOfADeniedNameAreBounded`.
