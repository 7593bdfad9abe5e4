# An anonymous guest's reconnect adds 3 s to a failover

**Found by** the model that ran simulator sweeps: `--restore` seed 96000669 stalled a guest for over 5 s.

**Causes.** After a power loss of servers, gateways and controllers, the new leader lost its power too. It led again 0.4 s later.

1. One member registered only 3 s after that fault. Its trace fits a connection that was in its handshake: such a channel sends nothing more,
   so the rebooted host never resets it, and only the silence timeout of 3 s ends it.
2. The new primary then refused the guest's claim with `kWaitingForWriter`, as it does for up to 3 s, because the killed gateway might still connect.

**Fix** of the first: a connection whose hello has left and is unanswered after 1 s is reopened. The next one gets 3 s again, so a slow
controller is still reached. `StallBoundTest.RebootOfAControllerDuringAHandshakeDelaysARegistrationBriefly` took 3.3 s without it.
The seed itself gives another schedule with today's code.

**Open.** The second wait still follows any failover, so one of over 2 s exceeds the bound for a remote anonymous guest whose gateway was killed.
The two waits cannot overlap: a live gateway learns of the new primary only from its commit, and nothing tells this guest from a rival of that gateway's
guest. A local guest, whose process the gateway identifies, resumed after 2.9 s in the same scenario.
`UnforcedGatewayTest.AnonymousGuestOfAKilledGatewayResumesAfterASlowFailover` shows 5.5 s, with a hung disk, a slow log and a lost leader.
An earlier scenario with a crashed primary had stayed within the bound.
