# A backup deleted a backing file named `OUTPUT.partial`

**Found by** the model that tested the clients.

**Cause.** The script deletes `OUTPUT.partial` as the remains of an interrupted run. It deleted `OUTPUT.lock` in the same way, and then
reported success for a chain without its base.

**Fix.** It refuses to start if either is a file of the backing chain, at any depth.

**Test.** `test_keeps_a_file_of_the_chain_that_has_the_name_of_a_temporary_file`.
