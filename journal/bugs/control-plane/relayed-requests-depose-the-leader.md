# Relayed requests depose the leader

**Found by** the model that tested the limits of keys. An orchestrator's key that pipelined `check_sockets` on 200 connections deposed three leaders in 25 s,
and grew a gateway by 8 MB/s. The takeovers were a regression of the fix for concurrent attaches, which let a connection have many relayed requests.

**Cause.** Each reply of a gateway scanned the calls of all connections, and their limit was per connection. At the limit the oldest call failed, but the
gateway still had its request.

**Fix.** The leader numbers the calls itself, and finds a reply's call by that number. A key may have 1,024 unanswered calls at one gateway, also if its
connections close, and a further one is refused. Each call counts against the key's rate.

**Cost.** If a gateway stays connected but answers nothing, a key's further requests for it fail until it answers or disconnects.

**Test.** `test_relayed_requests_of_one_key_are_bounded_over_its_connections`, which failed without the fix. The finder's own case passes.
