# `resize --reconnect` misses a gateway that is cut off

**Found by** the model that tested the clients. The command succeeded while a gateway had been cut off from the servers for
12 s. The guest's connection stayed open afterwards, so QEMU could not grow its disk until the command was repeated.

**Cause.** The primary sends one unacknowledged `ReconnectNotice`, which is lost with the channel that the gateway has closed.

**Test.** `test_resize_closes_the_connection_of_a_cut_off_gateway`, which is expected to fail.
