# A command exited with 0 although its output was not written

**Found by** the model that tested the operator's tools. `volume list --json` into a full file system succeeded if
the output fitted into the buffer.

**Cause.** The result of the final `fflush` was ignored.

**Fix.** It fails the command.

**Test.** `tests/test_scripted_commands.py::test_failed_output_fails_the_command`.
