# A gateway with `force_attach` refused a write because of a dead connection

**Found by** the simulator, in a random schedule. A remote guest without a tag reconnected after a partition, and its
first write got `EPERM` although the volume had no other client.

**Cause.** A claim granted by force looks like a handover's, so the gateway did not close the previous writer's silent
connection. It then reported that writer to the primary, which lets only a permit override it.

**Fix.** The gateway first closes dead connections for such a claim too, as it does without `force_attach`. That write
waits up to 3 s.

**Wrong guesses.** The seed passed on later commits, although none had fixed the bug. A small MTU on the guest's link had
ended before the reconnect.

**Test.** `MigrationTest.GatewayReplacesItsOwnSilentWriter`.
