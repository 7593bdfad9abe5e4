# No controller led after `--sole-survivor`

**Found by** the model that tested the operator's tools. The survivor lacked one view, so every controller reported
`log_rolled_back`. The advised backup needs a leader.

**Cause.** A controller refuses to lead on a log that lacks a position that a server has seen.

**Fix.** The log [continues as a restore](sole-survivor-promotes-stale-copy.md), in a term above that position.

**Test.** `tests/test_sole_survivor.py::test_control_plane_returns_with_the_volumes_that_the_log_lacks`.
