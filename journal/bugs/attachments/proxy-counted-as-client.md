# A proxy or its relay counted as a client

## Symptom

The model that tested the clients put a stale QEMU behind a proxy that executes a relay per connection, and it overwrote
newer data. The project's own record listed the same for a proxy that does not fork, whose guests also wrote at once.

## Cause

Every process was a client unless it was a forked child that had executed nothing. Each relay and each restarted proxy
was thus a new client.

## Fix

A process is anonymous if it may be a proxy: by its name, because it has a listening, accepted or remote socket, or
because the gateway cannot read its descriptors. QEMU and the other known clients are exempt by name. `multi_connection
= "direct"` declares that a gateway has no proxies.

This is evidence and no proof, as
[attachment-ownership.md](../../decisions/attachment-ownership.md#why-no-gateway-can-separate-the-untagged-guests-of-a-process) shows.
That argument rules out an exact test, but not a refusal. So a program without libnbd is also anonymous if its standard
input and output are pipes, or if it has another loopback connection. A client with its own NBD code and either sign now
needs `DISC` and one connection, a tag, or `direct`. A relay with exactly the libraries and descriptors of a client still
counts as one.

## Failed attempts and wrong guesses

The first fix counted only listed programs and those that had loaded libnbd as clients. A proxy with libnbd stayed
unsafe, and every program with its own NBD code became anonymous, so the independent check failed with `EPERM`.

## Test

`test_stale_guest_behind_a_proxy_that_executes_a_relay_never_overwrites`,
`test_untagged_guests_of_a_single_process_proxy_are_kept_apart`,
`test_untagged_guests_of_a_proxy_with_libnbd_are_kept_apart`,
`test_program_without_libnbd_is_one_client_that_ends_with_its_process`, and `test_nbd_unlisted_relay.py`, whose relay
with libnbd is an expected failure.
