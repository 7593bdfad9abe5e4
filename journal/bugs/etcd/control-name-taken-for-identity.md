# A name was taken for the identity of an etcd member or a controller

The model that tested the operator's tools found two symptoms. A shrink from five controllers to three with default
names removed a running etcd member, and ended without a quorum. A replaced host that booted again caused 276 terms in
28 s, and removed its successor from etcd four times.

**Cause.** The launcher removed every member of its name, and `buddy init` shifts default names when an entry is
deleted. A controller took over at once from any leader of its name, assuming that it was its own previous process.

**Fix.** A member at an address that the configuration gives to a peer is that peer, whatever its name. The launcher
waits while the etcd of its previous identity answers with that identity's identifier. A controller that has led applies
the normal timeouts to a later takeover under its name whose nonce is not its own.

Waiting in the first case too was rejected on paper: the renamed member would stay down, and the procedure's next
restart would lose the quorum. A first version checked only just before the removal. If the successor led etcd, the
launcher then waited with the wrong reason, "it cannot reach etcd's leader".

[replaced-host-takes-membership.md](replaced-host-takes-membership.md) and [init-renames-processes.md](../operations/init-renames-processes.md) have the rest of the fix.

**Tests.** `tests/test_duplicate_control_names.py`.
