# A permanent read error hid the end of a later one

**Found by** a model that read the store, and reproduced by `StoreDamageTest.TailIsReloadedBeyondAPermanentReadError`.

**Symptom.** Two blocks of a tail were unreadable at opening. The second stayed damaged after its error had ended. A truncated
partner waits for such an entry.

**Cause.** `reload_tail` ended each attempt at the first block that was still unreadable.

**Fix.** It skips that block. An attempt now reads every bad sector, and the pause after it is still ten times its duration.
