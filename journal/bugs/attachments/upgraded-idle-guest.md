# After an upgrade, another writer fenced an idle local guest

**Found by** the model that tested the clients. After the documented upgrade, a second writer took the volume of a local QEMU that had
been idle since, and the guest got `EIO`. A plain restart [protects that guest](idle-guest-lost-its-volume.md).

**Cause.** A session record before version 3 has the process's identifier, but no origin. Of three checks of a record's process, only
one fell back to the identifier. The others reported an unknown state, so the guest never became an idle holder.

**Fix.** All three use `get_peer_state`. The check by identifier now has three results, as the check by origin has.

**Wrong guess.** Copying the existing fallback is not enough. It answered "running" whenever it did not know, so a process in another pid
namespace would have kept its volume until a reboot. A killed guest with a tag would have kept it too, because the check that releases
an idle holder lacked the fallback.

**Regression.** The model that tested ownership killed such a guest and started it again at once, and got a read-only export in 15 of 16
runs. A fourth check, in `WriteArbiter::list_writers`, lacked the fallback, so only the check every 0.5 s saw the end. It now uses
`get_peer_state` too (`test_killed_upgraded_guest_is_replaced_at_once`).

**Test.** `test_idle_guest_keeps_its_volume_after_an_upgrade`, whose two cases of version 2 failed without the fix.
