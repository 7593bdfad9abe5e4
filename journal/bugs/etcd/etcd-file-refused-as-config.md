# An etcd member's file was refused as `--config`

**Found by** the model that tested the operator's tools. The documents allow any file with a `[cluster]` table.

**Cause.** The list of the daemons' tables lacked `etcd`.

**Fix.** It has it.

**Test.** `tests/test_scripted_commands.py::test_daemon_file_works_as_config`.
