# A new connection reset a volume's limit

**Found by** the model that tested the clients. With one connection per read, a volume limited to 1 MiB/s gave 20 MiB/s.

**Cause.** The token bucket ended with the volume's last session.

**Fix.** It stays until it is full again, and a new session waits for its debt.

**Test.** `test_new_connection_inherits_the_debt_of_the_previous_one`, which failed without the fix.
