# A restore forgot that a running member had restarted

**Found by** the model that ran simulator sweeps, from the code. Both members restarted before a restore, and one failed
before they had compared their logs. The other waited, but `buddy vouch` did not list it. The scenario also showed that the
failed member could be removed without `--force`, which lets a disk that may be old continue.

**Cause.** Only a first registration drew a `start_epoch`. A running process that registered with the restored log got 0, as
if it had held its roles all along. [forced-vouch-was-not-advised-after-a-restore.md](forced-vouch-was-not-advised-after-a-restore.md) had corrected one symptom of that.

**Fix.** The leader tells each process its `start_epoch`, and the process repeats it in its registrations. Terms only grow
across a restore, so it stays comparable with the volumes' epochs. The backup's value would not do, because the restart
can be later.

**Tests.** `RestartBeforeRestoreTest`, whose two tests failed without the fix.
