# Two guests wrote through a proxy that listened in a container

**Found by** the model that tested the clients. The proxy ran in the gateway's network namespace, and its TCP listener
was in another one.

**Cause.** The gateway took every TCP socket of such a process for one that its own table would list.

**Fix.** It asks each unlisted TCP socket for its namespace, through `pidfd_getfd` and `SO_NETNS_COOKIE`. If it cannot,
the process counts as a proxy. Counting every unlisted socket was rejected, because a client's ended connection is
unlisted too.

**Test.** `test_guests_behind_a_listener_in_another_network_have_one_writer`, which failed without the fix.
