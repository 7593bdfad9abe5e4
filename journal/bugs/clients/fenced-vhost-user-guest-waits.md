# A fenced vhost-user guest got no error

**Found by** fencing a gateway whose key has no self-attach. The guest's requests waited until the socket's next periodic check. None succeeded.

**Cause.** Such a key loses its right to a volume with its last attachment, so the primary denied the inspection with which each reopen begins. That had the
code of a refused key, which the device retries because a key may be in the middle of its replacement.

**Fix.** The opener reports the primary's denial as a fence, as the socket's own check does. The first attempt changed the primary's answer to `open_token`,
which had no effect, because the opener never got that far.

**Test.** `test_fenced_guest_of_a_gateway_without_self_attach_gets_an_error`.
