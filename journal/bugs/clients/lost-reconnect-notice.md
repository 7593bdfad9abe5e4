# `resize --reconnect` misses a gateway that is cut off

**Found by** the model that tested the clients. The command succeeded while a gateway had been cut off from the servers for
12 s. The guest's connection stayed open afterwards, so QEMU could not grow its disk until the command was repeated.

**Cause.** The primary sends one unacknowledged `ReconnectNotice`, which is lost with the channel that the gateway has closed.

**Fix.** The primary first probes each client, for up to 3 s, and in a new epoch waits for the readers' announcements. It then
sends the notices once, and the command fails if a client has not answered. Sending a notice with every attempt was rejected,
because an anonymous guest survives only one broken connection.

**Cost.** The primary cannot tell a crashed client from one that is cut off, so the command also fails for a crashed holder.

**Limits.** The notice is still lost if a channel breaks between the probe's answer and the notice, and a new primary does not
know a reader that has been cut off from it since the failover. A request in the route, stored by the controller, would cover
both. It was not built.

**Test.** `test_resize_closes_the_connection_of_a_cut_off_gateway`.
