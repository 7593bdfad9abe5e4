# An anonymous guest's reconnect adds 3 s to a failover

**Found by** the model that ran simulator sweeps: `--restore` seed 96000669 stalled a guest for over 5 s.

**Cause.** After a power loss of servers, gateways and controllers, the new leader lost its power during a member's registration. The
member repeated that only after 3 s. The new primary then refused the guest's claim with `kWaitingForWriter`, as it does for up to
3 s, because the killed gateway might still connect.

**Open.** No fix was attempted. The second wait protects a live holder after a failover.
No test shows it: a scenario with a killed gateway, a
crashed primary, a lost leader and slow control links stayed within the bound.
