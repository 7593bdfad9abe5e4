# A truncated log overrode the partner's copy of an acknowledged write

**Found by** the model that tested the store. Both members crashed after a write. Its block was corrupt on one, and
briefly unreadable on the other. The volume served the old data, and was `healthy`.

**Cause.** A member gave up a damaged entry that its partner's log lacked, as never acknowledged. That does not follow
if the partner's recovery has dropped its last batch.

**Fix.** It refuses such a partner's log. The volume waits until that member restarts and reads the entry, or until
`buddy vouch --force` gives up that write. If the block is corrupt on both, nothing
distinguishes that from a power loss, and the write is still reverted.

**Failed attempt.** The prepare first carried the store's own mark, which no vouch clears. With two servers the volume
then waited for good (`test_forced_vouch_releases_a_pair_with_an_unreadable_last_write`). The grant now carries it.

**Test.** `test_truncated_copy_does_not_override_a_partner_with_a_read_error`, which failed without the fix.
