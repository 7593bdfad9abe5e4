# After an upgrade, another writer fenced an idle local guest

**Found by** the model that tested the clients. After the documented upgrade, a second writer took the volume of a local QEMU that had
been idle since, and the guest got `EIO`. A plain restart [protects that guest](idle-guest-lost-its-volume.md).

**Cause.** A session record before version 3 has the process's identifier, but no origin. Of three checks of a record's process, only
one fell back to the identifier. The others reported an unknown state, so the guest never became an idle holder.

**Fix.** All three use `get_peer_state`. The check by identifier now has three results, as the check by origin has.

**Wrong guess.** Copying the existing fallback is not enough. It answered "running" whenever it did not know, so a process in another pid
namespace would have kept its volume until a reboot. A killed guest with a tag would have kept it too, because the check that releases
an idle holder lacked the fallback.

**Test.** `test_idle_guest_keeps_its_volume_after_an_upgrade`, whose two cases of version 2 failed without the fix.
