# No member could join a sole survivor whose address had changed

The model that tested the operator's tools moved the surviving disk to another address. Each joining etcd exited with
"cannot fetch cluster info from peer urls".

**Cause.** `--force-new-cluster` keeps the stored peer URL. Every other moved member rejoins under a new identity.

**Fix.** After such a start, the launcher's child updates the URL through etcd's API. An entry in the write-ahead log was
rejected on paper: etcd would refuse it if the survivor takes a lost member's address.

If all three members move at once, they still elect no leader, and need `--sole-survivor`. The model that tested the
control plane saw the third member claim that the other two "can elect a leader without this disk". It now names the
procedure if every running member lists itself without its configured peer address. The advice is conditional, because a
previous address may still be reachable.

**Tests.** `test_members_join_a_sole_survivor_at_a_new_address` and
`test_waiting_member_names_the_procedure_after_every_address_has_changed`.
