# A reload to 0.4.0 during a migration got an intact guest refused

**Found by** the model that tested the front ends, in 2 of 2 runs.

**Cause.** The gateway stores the state of a migration in the guest's used rings, and 0.4.0 never clears it. Every later destination took that for a source that had stopped.

**Fix.** A successor says whether it maintains that state. If it does not, the old process keeps serving a migrating guest until the migration has ended or is cancelled.

**Rejected.** Clearing the state at the handover. The rest of that migration would be unprotected.

**Cost.** Such a reload lasts as long as the migration, and the new process opens no export of that volume meanwhile.

**Test.** `test_guest_migrates_although_its_source_gateway_goes_back_a_release`.
