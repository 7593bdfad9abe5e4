# A truncated log overrode the partner's copy of an acknowledged write

**Found by** the model that tested the store. Both members crashed after a write. Its block was corrupt on one, and
briefly unreadable on the other. The volume served the old data, and was `healthy`.

**Cause.** A member gave up a damaged entry that its partner's log lacked, as never acknowledged. That does not follow
if the partner's recovery has dropped its last batch.

**Fix.** It refuses such a partner's log. The volume waits until that member reads the entry, or until
`buddy vouch --force` gives up that write. For a block that is corrupt on both, see [the seal](../storage/damaged-last-batch.md#the-seal).

At first the member read its tail only when it started, so it needed another restart. It now repeats the read while it has no role. A
result is dropped if the promise has changed meanwhile, because a proposal's `start_sequence` depends on the damage.

**Failed attempt.** The prepare first carried the store's own mark, which no vouch clears. With two servers the volume
then waited for good (`test_forced_vouch_releases_a_pair_with_an_unreadable_last_write`). The grant now carries it.

**Test.** `test_truncated_copy_does_not_override_a_partner_with_a_read_error`, which failed without the fix. For the
repeated read, `test_partner_of_a_truncated_copy_serves_when_its_read_error_ends` and `TruncatedCopyTest.ServesWhenThePartnersReadErrorEnds`.
