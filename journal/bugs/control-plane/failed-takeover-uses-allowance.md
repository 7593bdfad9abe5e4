# A failed takeover delayed the next one for two minutes

**Found by** the model that tested the core. A server that reached only the standbys got no failover.

**Cause.** A controller takes over for an unanswered report at most every two minutes, and counted the decision. Both
standbys decide together, and only one succeeds.

**Fix.** Only a successful takeover counts.

**Tests.** `test_each_controller_takes_over_once_for_an_unanswered_report`, which its author saw fail in one of two
runs, and `TakeoverPolicyTest`.
