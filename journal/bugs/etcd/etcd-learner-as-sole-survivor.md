# `--sole-survivor` crashed on a learner's disk

The model that introduced learners suspected it from an upstream report. With real members, etcd ended with
`panic: removed all voters`.

**Cause.** `--force-new-cluster` removes every other member, and leaves a learner without a vote.

**Fix.** The launcher already appends an entry to the write-ahead log. It now also appends the member's promotion. etcd
ignores that for a voter, so the launcher need not read the membership.

**A second case.** The model that tested the control plane suspected the same panic for a member that stopped before it
had received its own addition. It reproduced on a log whose metadata was edited to a new member identifier.
`--force-new-cluster` adds an absent member by itself, but took the appended promotion for the addition, and etcd then
rejected the promotion of an unknown member. The launcher now appends an addition before the promotion. Its peer URL is a
placeholder, because such a log can still list the previous identity with the real one. The launcher's child replaces it.

**A third case.** The model that fixed the second got the same panic on the disk of a member that had been
removed. etcd never adds a removed identifier again, so the launcher refuses a log with that entry, and names the backup.

**Tests.** `test_learner_can_become_the_sole_survivor`, `test_removed_member_is_refused_as_the_sole_survivor` and
`test_sole_survivor_starts_from_a_log_without_its_own_addition`.
