# An attach failed the writes for which a detach was waiting

**Found by** the model that tested the clients. A callback destroyed a volume with 2,000 outstanding writes. An
unforced attach by the same client failed most of them with `kFenced`.

**Cause.** A new session closes a detaching one and takes over its detach. That assumed that only the detach was
left.

**Fix.** The new session waits until the earlier requests have finished. Their timeouts bound the wait.

**Test.** `ClientLibraryTest.AttachWaitsForTheWritesOfABackgroundDetach`.
