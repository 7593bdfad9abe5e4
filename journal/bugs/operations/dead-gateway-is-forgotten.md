# A dead gateway leaves the verdict

**Found by** the model that listed the known bugs.

**Cause.** No file declares the gateways to the controllers. Each controller remembers those that it has heard, in memory, for ten minutes.

**State.** Open, and no fix has been built. A fix needs the names in the control log, a limit on what a client key can append there, and a
command that removes a decommissioned gateway.

**Test.** `test_dead_gateway_is_named_after_the_controllers_restart`, an expected failure.
