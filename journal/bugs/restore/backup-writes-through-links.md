# `control backup` replaced links, and wrote through an existing partial file

**Found by** the model that tested the operator's tools. A backup to a symbolic link replaced the link and exited
with 0. An existing `FILE.partial` was overwritten through its links, and gave the backup its mode.

**Cause.** `replace_file` renamed a fixed temporary name, opened with `O_TRUNC`, over the unresolved path.

**Fix.** It resolves the path, and creates a unique temporary file exclusively.

**Test.** `tests/test_operator_files.py::test_backup_ignores_an_existing_partial_file` and
`test_backup_to_standard_output_is_complete_or_fails`.
