# A rolling restart of the controllers restarted the wait for a dead server

**Found by** the model that tested the core. With `server_wait_seconds=20` and a rolling restart every 16 s, no full copy had
started 65 s after the loss of a member.

**Cause.** The start of an absence was only in each controller's memory.

**Fix.** None yet.

**Tests.** `AbsenceWaitTest.*`.
