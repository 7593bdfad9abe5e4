# `--sole-survivor` crashed on a learner's disk

The model that introduced learners suspected it from an upstream report. With real members, etcd ended with
`panic: removed all voters`.

**Cause.** `--force-new-cluster` removes every other member, and leaves a learner without a vote.

**Fix.** The launcher already appends an entry to the write-ahead log. It now also appends the member's promotion. etcd
ignores that for a voter, so the launcher need not read the membership.

**Test.** `test_learner_can_become_the_sole_survivor`.
