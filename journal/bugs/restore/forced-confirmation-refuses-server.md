# A forced confirmation kept an added server out

**Found by** the model that tested the operator's tools. After one forced confirmation, a server that the backup lacked
was refused for good, and was told to delete its store.

**Cause.** Its disk [was recorded under its partner's server](forced-confirmation-quarantines-server.md), so it counted
as another server's store.

**Fix.** A placeholder takes the name of the server that registers it.

**Test.** `tests/test_restore.py::test_forced_confirmation_keeps_the_other_volumes_of_an_added_server`.
