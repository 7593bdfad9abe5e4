# A repeated `buddy init` deleted stores and session files

**Found by** the model that tested the operator's tools. With daemons that run from the output directory, adding a
server deleted every store of a relative `data_directory`, and a gateway's session files. Another program's file
`hosts` was deleted too.

**Cause.** `write_deployment` removed all of `hosts/`, and did so before it had read the credentials.

**Fix.** It reads the credentials first, and removes only the keys and the configuration files that start with its
header.

**Attempts and wrong guesses.** The first fix removed the keys by their names in every directory, also another
program's. It now does so only beside a generated `cluster.toml`.

**Test.** The first three tests of `tests/test_operator_files.py`.
