# A fence succeeded although servers of 0.4.0 had not named every candidate

**Found by** the model that tested the fixes of attachments. The controllers ran 0.5.0 and the servers 0.4.0. A `--preempt` token had moved
from a paused gateway to another. `volume fence` succeeded for the paused one, whose guest then took the token back and wrote.

**Cause.** The servers select the volumes that the command inspects. Those of 0.4.0 select only the attachments that name the gateway, and the
command took the absence of the others as proof.

**Fix.** The leader says whether it and every answering server support version 8. If not, the command lists the cell's volumes and inspects each.
A leader of 0.4.0 does not set the flag, so it gets the same treatment. The token then makes the fence fail with its remedy, as it does until
finalization anyway.

**Not built.** The leader could list those volumes itself, but its lists are bounded, and a leader of 0.4.0 would not. Refusing every fence
during an upgrade would have kept a dead host's VMs down.

**Cost.** During an upgrade, a fence sends a request for each volume of the cell, 512 at a time, and fails if that takes over 15 s. It was not
measured on a large cell. A command of 0.4.0 still has the bug.

**Test.** `test_fence_beside_previous_servers_names_a_preemptible_token`.

**A regression of this fix.** The model that tested it found that the fence then always failed if a cell had an import: the leader lists that hidden volume, and no client can look it up. A volume
with an import's name that does not exist now needs no fence (`test_fence_beside_previous_servers_succeeds_with_an_import`). The list cannot decide it, because 0.4.0 does not mark a user's volume of such a name.
