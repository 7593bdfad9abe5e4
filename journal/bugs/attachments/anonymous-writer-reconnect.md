# An anonymous writer could not reconnect although nobody else had written

## Symptom

The project's own record listed it: one reset or gateway restart ended every untagged remote guest.

## Cause

Its broken session restricted the reconnect like any other anonymous session.

## Fix

The last writer's session does not restrict a new one, whose first write fences it.

The second break still ends the guest. "Write, break, write, break, write" is one guest or a stale one beside its
successor, and the gateway gets the same bytes from both.

## Test

`test_guest_whose_proxy_has_closed_counts_as_attached`. `test_anonymous_guest_continues_after_every_gateway_restart` is
an expected failure.
