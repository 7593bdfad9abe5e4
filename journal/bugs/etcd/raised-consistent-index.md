# A raised `consistent_index` skipped the entries that replaced uncommitted ones

**Found by** the model that fixed [etcd-skipped-entries-spread.md](etcd-skipped-entries-spread.md), which left it as a limit.

**How it showed.** A leader stores requests that are no appends, and cannot commit them. Damage raises its `consistent_index` past them. The
other two commit appends at those indexes. The member then starts from its disk beside one of them, and lacks those records for good.

**Cause.** The launcher looked for a skipped append in the member's own log. These appends arrive only after the start.

**Fix.** Before a member starts from its disk, the launcher lowers `consistent_index` to the commit index of its write-ahead log. etcd persists
that index lazily, so an intact member applies its last entries again. That changes no value: an append's comparison fails the second time, and
puts and deletions are repeated in order.

**Rejected on paper.** Treating an index above the commit index as damage would refuse most intact disks after a power loss. Raising the commit
index instead makes Raft report entries as matching that the leader never had.

**Cost.** The launcher overwrites 8 bytes of the database. A repeated put gives that member a higher revision than the others, which only
compaction reads.

**Left.** An append that an alarm has rejected would succeed the second time, so the index is never lowered past an alarm's deactivation. Damage
that raises it past an uncommitted deactivation, which only an operator sends, still goes unnoticed.

**Test.** `test_member_applies_the_entries_that_replace_its_uncommitted_ones`, which failed before.
