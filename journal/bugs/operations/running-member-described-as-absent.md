# `volume show` waited for an absent member while both ran

**Found by** a model that tested an earlier change.

**Symptom.** Both members had restarted without their last writes. `volume show` listed both as reachable, but advised "the return of
the absent member".

**Cause.** One text served every wait of a truncated member, and its reason omitted a partner that is truncated too.

**Fix.** The remedy names an absent member only if one is not running, and the reason includes that case.

**Test.** `test_forced_vouch_keeps_the_longer_log_of_a_running_buddy`.
