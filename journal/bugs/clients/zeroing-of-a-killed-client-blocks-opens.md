# A killed client's zeroing blocked every open

**Found by** the model that tested the clients. On a volume limited to 1 MiB/s, one `WRITE_ZEROES` with `NO_HOLE` kept
running for 17 minutes after its client had been killed. The detach and every new claim waited behind it.

**Cause.** An abandoned write failed only after a refusal, so its unsent parts continued.

**Fix.** An abandoned write sends no further part.

**Test.** `test_guest_starts_after_a_client_was_killed_during_a_long_zeroing`, which failed without the fix.
