# A callback crashed when it used a volume whose destructor waited for it

**Found by** the model that tested the clients. A read's callback called `write_async`, and the process crashed.

**Cause.** `~Volume` moved the attachment into the posted detach before it waited.

**Fix.** The destructor keeps the attachment until no callback is pending, and releases it afterwards. Requests that
those callbacks start fail with `kFailedPrecondition`.

**Attempts and wrong guesses.** Copying the pointer is not enough: a callback can post a request that runs after the
detach has finished.

**Test.** `ClientLibraryTest.CallbackMayUseTheVolumeWhoseDestructorWaitsForIt`.
