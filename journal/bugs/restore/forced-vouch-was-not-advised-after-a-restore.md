# A restore hid the remedy of a pair with an unreadable last write

**Found by** the model that ran simulator sweeps: `--restore` seed 5800096 never converged, and later 91001598. One member was truncated,
and the other's last write was on a permanently bad sector.

**Cause.** `status` advised `buddy vouch --force` in both, but the simulated operator followed that only if a member was lost.

A scenario for them showed a bug in the product. If both members had restarted before a restore, their new registrations had no
`start_epoch`. `status` took them for holders of their roles, and blamed the link between them.

**Fix.** `status` explains a stalled pair by its waiting member, if it has one. The simulated operator also follows the advice if a truncated
member's partner has a damaged tail entry in its store.

**Tests.** `TruncatedCopyTest.ForcedVouchEndsTheWaitForAnUnreadableWrite*`. The one with a restore failed without the fix.
