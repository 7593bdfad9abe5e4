# A controller of the previous release led, and no command said so

**Found by** the model that tested the operator's tools. One control host was left out of an upgrade. `buddy status`
said only that no reachable controller is the leader.

**Cause.** The error omitted every refusal as soon as one controller answered.

**Fix.** It includes them. The old controller still leads until it is stopped, because an upgrade needs a full stop.

**Test.** `ControllerConnectionTest.ReportsTheRefusalOfAControllerThatMayLead`, which failed without the fix.
