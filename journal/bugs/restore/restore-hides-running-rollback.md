# A restore forgot a running rollback

**Found by** the model that tested snapshots. After a restore during a rollback, the snapshot could be deleted, and the
volume kept a mixture of both contents.

**Cause.** A restore dropped the request, because it might have repeated a finished rollback. The primary continued
from its log.

**Fix.** A rollback now runs only under its reservation, so the restore keeps the request. Members also report a
rollback that their log has begun, for the case that only a lost primary had the view.

**Tests.** `InterruptedRollbackTest`.
