# A gateway's first open took 7 s in an outage of the leader's zone

**Cause.** A new leader answers a confined gateway's lookup only once the volume's primary has reported its attachments. Two waits added up. The idle
volume had an attachment but no holder, so its buddy waited 5 s before it replaced the primary: no client could complain without a route. The new primary's
periodic report then followed up to 4 s later.

**Wrong guess:** that only the report was late. Asking the primary for it while a lookup waits left the open at 6.9 to 7.5 s.

**Fix.** The leader asks both members. The buddy's answer can admit the lookup but never deny it, because a buddy's table may lag. The client then
complains to the buddy as usual.

**Test.** `test_gateway_key_opens_a_volume_within_the_stall_bound_of_a_zone_outage`.
