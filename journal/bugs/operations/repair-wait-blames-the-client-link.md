# A read that awaited a repair was reported as a failed client link

**Found by** the model that tested the core.

**Symptom.** With one corrupt block on the primary and the buddy's server down, a read of that block made `volume show` advise only
the repair of the client's link, which was intact.

**Cause.** A client asks for a handover both when it cannot reach the primary and when the primary keeps refusing a request. The leader
sees the same report.

**Fix.** If the primary has recorded damage, the reason and the remedy name that first. The volume stays `unavailable`, although its other
blocks serve: `degraded` would hide a real link failure of a damaged volume.

**Test.** `test_read_that_awaits_a_repair_is_not_reported_as_a_failed_link`.
