# One event loop of a server satisfied the inventory of a restore

**Found by** the model that tested the changes to restores, from the code.

**How it showed.** A server with two loops joined after the backup. While its second store was still opening,
`control confirm` succeeded, although that store could hold later volumes, clones or configurations.

**Cause.** The check asked for any disk under the server's name. Each loop registers by itself, and the backup knew
neither. A server whose `loops` was raised after the backup had the same hole.

**Fix.** Each loop below the registered `loop_count` needs a disk. The count is only in the leader's memory, which is
enough: the same leader must also have received the reports of every recorded disk.

**Test.** `test_one_loop_of_an_added_server_does_not_satisfy_the_inventory`, which failed without the fix.
