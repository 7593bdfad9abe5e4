# `control confirm` with a missing server used an old disk

**Found by** the simulator, and listed by the model that read the project's history. A primary paired with a server that
the backup lacks, and its disk was then rolled back. If the operator confirmed the restore while that server was down,
the old pair served stale data.

**Cause.** No running process and no present disk has any trace of the missing server. The same reports arise in a
cluster that never had it, where the volume must continue. The comparison with an inventory was left to the operator.

**Fix.** The topology does have a trace, because a server is added there. `buddy init` writes its servers to `servers.txt`, and
the confirmation is refused until each has registered, was removed after the restore, or is named with `--lost`. A removal in the
backup does not count, because that server may have rejoined. The command refuses a missing inventory, and one that lacks a
running server. A false `--lost`, or an inventory that lacks only absent servers, still has the old effect.

**Attempts and wrong guesses.** Refusing the command while any view names an unknown disk does not cover this case,
because no present view does. A list in each host's files would be outdated, because adding a server changes only its own host.

**Tests.** `tests/test_restore.py`: `test_old_disk_is_not_used_while_an_added_server_is_missing`, which now expects the refusal
from `control confirm` and reads the later write back, and `test_confirmation_accounts_for_every_server_of_a_current_inventory`.
