# An empty disk was refused although volumes waited for a buddy

**Found by** a model that tested the cluster. Two of three servers stopped, and one returned with an empty disk. It was refused, so
the third server's volumes had no buddy until the other one returned.

**Cause.** Admitting a disk and recording its predecessor as lost were one step. The predecessor might hold a last copy, and its loss
would also let a restarted partner continue without a vouch.

**Attempt, undone.** The steps are separate. While a member's request for a buddy finds no disk, the new disk is admitted, and the predecessor stays an
absent disk of the same event loop. The unchanged `check_no_last_copy` later retires whichever of the two is absent. The control log needs
no new record, because a disk is superseded if it is absent while another one of its loop is heard. Either may move to another loop, so
that both can run.

**Rejected without building.** Admitting the disk always: the usual remedy is to put the previous disk back, which takes the new disk's
copies offline, so it should get data only if nothing else can. Recording the predecessor as lost and relying on its return: that
releases its restarted partners.

**Why it was undone.** The model that tested the change combined it with restores. With a backup from before the admission, only the
lost log knew that the predecessor was still needed: `control confirm` accepted the new disk, and two volumes vanished under a healthy
verdict. A backup from after it could not be confirmed without removing the running server. The refusal is the lesser bug.

**Test.** `test_empty_disk_ends_the_stall_of_a_volume_without_a_buddy` is expected to fail.
