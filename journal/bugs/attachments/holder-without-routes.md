# An idle holder without routes lost its volume after a dropped connection

**Found by** the model that [reduced the idle pings](../../decisions/idle-connections.md).

**Cause.** The primary's probe is lost on a connection that a firewall has dropped. Only the leader's repeated route made
the holder check that connection before its next idle ping, up to 18 s later.

**Fix.** A client that has had no frame from the leader for 1.5 s pings its idle primaries. The end of its session would come
after 3 s, which is the probe's whole timeout if the firewall drops all connections together.

The holder still lost its volume if only the primary lacked the leader. The waiting client now also asks the leader to repeat the
route. If neither of them reaches the leader while the holder does, the holder depends on the probe alone.

**Cost.** One timer per client, and without a leader up to one ping per second and idle primary.

**Tests.** `LiveHolderTest.IdleHolder*`. The case of a primary without a leader failed with the first fix alone.
