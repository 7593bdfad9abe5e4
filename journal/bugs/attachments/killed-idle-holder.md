# A killed idle holder made the next client's export read-only

**Found by** the project's own list of known issues.

**Cause.** A gateway checks its [idle holder's](idle-guest-lost-its-volume.md) process every 0.5 s. The primary refused another
gateway's claim on a check from before the kill.

**Fix.** The primary refuses only after two reports of that gateway have arrived since the request began, because the
first may have been in flight. Until then, and for at most 3 s, the request waits. A pidfd was not built, because it would only
shorten the interval.

A reader's reconnect at the holder's gateway still withdrew the report until the next check, which also refused a moved tag in a
random test. That request now keeps `kNoWriterFlag`.

A random history of migrations showed the same mistake in `allow-handover`. A permit just after the kill of an idle source only
renewed the previous one, so the next migration ended in `EPERM`. A renewal now waits in the same way
(`test_permit_just_after_an_idle_source_*`).

**Cost.** While a volume has an idle holder, a renewal or a handshake on another gateway waits for two checks, about 1 s.

**Test.** `test_killed_idle_holder_keeps_no_client_of_another_gateway_out`, which fails on de6a1c4.
