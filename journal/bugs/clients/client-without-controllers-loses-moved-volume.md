# A client without controllers lost its volume to a moved copy

**Found by** the model that checked the clients' record. A gateway reached every server, but no controller. After a move, rebalancing gave the
primary's role to the new copy, and the guest waited until the cut ended.

**Cause.** The client knew only the two original members. The former primary refused its requests, and its complaints went to the server that
had left.

**Fix.** If the primary has refused for 1 s in a later epoch, the client also complains to that server, which takes its role back if it is the
buddy (`VolumeRoute::handle_lost_role`). The [probe before a move](../recovery/move-strands-writer.md) keeps that last known member.

**Rejected.** A refusal that names the new primary needs its address too, and would let any server redirect clients. A probe before each swap would
delay the return of the primaries after an outage, because clients connect to new buddies lazily.

**Cost.** Such a client stalls for a little over 1 s whenever rebalancing repeats the swap.

**Test.** `test_client_without_controllers_follows_a_move`.
